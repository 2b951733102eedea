package org.crosscut.bank.node;

import java.util.concurrent.CompletableFuture;
import org.crosscut.base.Room;
import org.crosscut.base.files.ContentName;
import org.crosscut.net.gateway.AttemptCourier;
import org.crosscut.net.socket.Threads;
import org.crosscut.net.store.FileStore;
import org.crosscut.protocol.control.Custody;
import org.crosscut.protocol.control.Participant;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.site.node.Node;
import org.crosscut.site.node.Tenure;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the hub's outcome at a bank. That happens as it arrives, beside the hub's own storing and
 * commit, so it is usually done when the news of the commit comes.
 */
final class Handover implements Participant.Outcomes {
  private static final Logger LOG = LoggerFactory.getLogger(Handover.class);
  private static final long RETRY_MILLIS = 1000;

  private final FileStore files;
  private final Tenure<?, ?, ?> tenure;
  private final int hub;
  private CompletableFuture<?> awaited = CompletableFuture.allOf();
  private @Nullable Put put;

  /** One try at storing. */
  private static final class Put {
    final String name;
    final byte[] content;
    volatile long endedMillis;
    final CompletableFuture<String> result;

    Put(FileStore files, byte[] content) {
      this.name = ContentName.of(content);
      this.content = content;
      result =
          CompletableFuture.supplyAsync(() -> files.put(content), Threads.POOL)
              .whenComplete((_, _) -> endedMillis = Node.monotonicMillis());
    }
  }

  Handover(FileStore files, Tenure<?, ?, ?> tenure, int hub) {
    this.files = files;
    this.tenure = tenure;
    this.hub = hub;
  }

  @Override
  public synchronized void expect() {
    AttemptCourier courier = tenure.courier();
    awaited =
        CompletableFuture.supplyAsync(() -> receive(courier), Threads.POOL).thenAccept(this::put);
  }

  /** If the heap has no room for it, the bank must fetch it later. */
  private byte[] receive(AttemptCourier courier) {
    // A stay in the room must be short, so it begins only once the message is here.
    courier.locate(hub, Outcome.TOPIC);
    try (Room.Tenant tenant = Room.enter(Room.Claim.SERVICE, (_, _) -> {})) {
      return tenant.run(() -> courier.receive(hub, Outcome.TOPIC));
    }
  }

  @Override
  public void store(byte[] outcome) {
    LOG.info("fetched an outcome that this bank had missed");
    put(outcome);
  }

  private synchronized void put(byte[] outcome) {
    put = new Put(files, outcome);
    var _ =
        put.result.whenComplete((_, failure) -> {
          if (failure != null) LOG.warn("the outcome is not yet stored: {}", failure.getMessage());
          tenure.wake();
        });
  }

  @Override
  public synchronized Custody custody(String outcome) {
    Put last = put;
    if (last == null || !last.name.equals(outcome)) {
      return awaited.isDone() ? Custody.ABSENT : Custody.AWAITED;
    }
    if (!last.result.isDone()) {
      return Custody.STORING;
    }
    boolean stored = !last.result.isCompletedExceptionally();
    if (!stored && Node.monotonicMillis() - last.endedMillis > RETRY_MILLIS) {
      put(last.content);
    }
    return stored ? Custody.STORED : Custody.STORING;
  }

  @Override
  public synchronized void forget() {
    put = null;
  }
}
