package org.crosscut.site.node;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.crosscut.base.Aborted;
import org.crosscut.net.gateway.Ticket;
import org.crosscut.protocol.Courier;

/**
 * The messages that one attempt's ranks have sent to {@link Courier#HOME}, at their leader. They
 * are treated as another site's are, so a {@link Liaison} gives them to the next leader again, and
 * confirms those that it has read.
 */
final class HomeMail implements AutoCloseable {
  private record Letter(Ticket ticket, Supplier<byte[]> body) {}

  private final long round;
  private final SentBodies bodies;
  private final Map<String, CompletableFuture<Letter>> byTopic = new HashMap<>();
  private boolean closed;

  HomeMail(long round, Path folder) {
    this.round = round;
    this.bodies = new SentBodies(folder);
  }

  void send(String topic, byte[] body) {
    Ticket ticket =
        new Ticket(
            null,
            round,
            Courier.HOME,
            body.length,
            sum(new CRC32C(), body),
            sum(new CRC32(), body));
    CompletableFuture<Letter> letter = letter(topic);
    if (!letter.isDone()) letter.complete(new Letter(ticket, bodies.keep(body)));
    if (!locate(topic).namesSameBody(ticket)) {
      throw new Aborted("a seat sent another " + topic + " when it was run again");
    }
  }

  private static long sum(Checksum checksum, byte[] body) {
    checksum.update(body);
    return checksum.getValue();
  }

  /** Waits for the message. */
  Ticket locate(String topic) {
    return await(topic).ticket;
  }

  byte[] receive(String topic) {
    return await(topic).body.get();
  }

  private Letter await(String topic) {
    // An interrupted wait cancels its future, which others share.
    CompletableFuture<Letter> own = new CompletableFuture<>();
    var _ =
        letter(topic)
            .whenComplete((letter, failure) -> {
              if (failure == null) own.complete(letter);
              else own.completeExceptionally(failure);
            });
    return TeamCalls.await(own);
  }

  private synchronized CompletableFuture<Letter> letter(String topic) {
    if (closed) throw ended();
    return byTopic.computeIfAbsent(topic, _ -> new CompletableFuture<>());
  }

  private static Aborted ended() {
    return new Aborted("the attempt has ended");
  }

  @Override
  public synchronized void close() {
    closed = true;
    byTopic.values().forEach(letter -> letter.completeExceptionally(ended()));
    byTopic.clear();
    bodies.close();
  }
}
