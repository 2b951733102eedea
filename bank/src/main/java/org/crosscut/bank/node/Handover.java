package org.crosscut.bank.node;

import java.util.concurrent.CompletableFuture;
import org.crosscut.base.Room;
import org.crosscut.net.gateway.AttemptCourier;
import org.crosscut.net.socket.Threads;
import org.crosscut.net.store.FileStore;
import org.crosscut.protocol.control.Custody;
import org.crosscut.protocol.control.Participant;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.site.node.OutcomeKeeper;
import org.crosscut.site.node.Tenure;

/**
 * Stores the hub's outcome at a bank. That happens as it arrives, beside the hub's own storing and
 * commit, so it is usually done when the news of the commit comes.
 */
final class Handover extends OutcomeKeeper implements Participant.Outcomes {
  private final Tenure<?, ?, ?> tenure;

  private CompletableFuture<?> awaited = CompletableFuture.allOf();

  Handover(FileStore files, Tenure<?, ?, ?> tenure) {
    super(files, tenure);
    this.tenure = tenure;
  }

  @Override
  public synchronized void expect() {
    AttemptCourier courier = tenure.courier();
    awaited =
        CompletableFuture.supplyAsync(() -> receive(courier), Threads.POOL).thenAccept(this::put);
  }

  /** If the heap has no room for it, the bank must fetch it later. */
  private byte[] receive(AttemptCourier courier) {
    int hub = courier.hub();
    // A stay in the room must be short, so it begins only once the message is here.
    courier.locate(hub, Outcome.TOPIC);
    return Room.bounded(() -> courier.receive(hub, Outcome.TOPIC));
  }

  @Override
  public synchronized Custody custody(String outcome) {
    Custody custody = super.custody(outcome);
    return custody == Custody.ABSENT && !awaited.isDone() ? Custody.AWAITED : custody;
  }
}
