package org.crosscut.kafka;

import java.util.concurrent.CompletableFuture;
import org.crosscut.client.Tasks;

/** A feed in a thread of its own. */
record Running(TopicFeed feed, CompletableFuture<?> end) implements AutoCloseable {
  Running(TopicFeed feed) {
    this(
        feed,
        CompletableFuture.runAsync(() -> feed.run(false), Thread.ofPlatform().daemon()::start));
  }

  @Override
  public void close() {
    feed.stop();
    try (feed) {
      Tasks.result(end);
    }
  }
}
