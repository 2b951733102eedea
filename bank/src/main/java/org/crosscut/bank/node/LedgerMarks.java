package org.crosscut.bank.node;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.crosscut.ledger.Ledger;
import org.crosscut.ledger.Watermark;
import org.crosscut.net.socket.Threads;
import org.crosscut.protocol.control.Witness;
import org.jspecify.annotations.Nullable;

/**
 * One tenure's comparison of the ledger with the one watermark that its witness gives it. Only the
 * decider's thread calls it.
 */
final class LedgerMarks implements Witness.Marks {
  private final Ledger ledger;
  private final WatermarkSeal seal;
  private final Runnable awaitCurrent;
  private final Runnable wake;
  private @Nullable CompletableFuture<Boolean> held;

  LedgerMarks(Ledger ledger, WatermarkSeal seal, Runnable awaitCurrent, Runnable wake) {
    this.ledger = ledger;
    this.seal = seal;
    this.awaitCurrent = awaitCurrent;
    this.wake = wake;
  }

  @Override
  public String seal() {
    return seal.seal(ledger.watermark());
  }

  @Override
  public Optional<Boolean> holds(String sealed) {
    if (held == null || held.isCompletedExceptionally()) {
      held =
          CompletableFuture.supplyAsync(
              () -> seal.open(sealed).map(this::holds).orElse(true), Threads.POOL);
      var _ = held.thenRun(wake);
    }
    return held.state() == Future.State.SUCCESS ? Optional.of(held.resultNow()) : Optional.empty();
  }

  /** A deposed leader may be shown its successor's watermark, and only be behind. */
  private boolean holds(Watermark mark) {
    if (!ledger.holds(mark)) {
      awaitCurrent.run();
    }
    return ledger.holds(mark);
  }
}
