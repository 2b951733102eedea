package org.crosscut.bank.node;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.crosscut.bank.node.WatermarkSeal.Mark;
import org.crosscut.ledger.Ledger;
import org.crosscut.ledger.Watermark;
import org.crosscut.net.socket.Threads;
import org.crosscut.protocol.control.BankEvent;
import org.crosscut.protocol.control.BankState;
import org.crosscut.protocol.control.Signal;
import org.crosscut.protocol.control.Witness;
import org.crosscut.site.node.Node;
import org.crosscut.site.node.Tenure;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;

/**
 * Finds out, for each tenure, whether the bank's log has all that it ever acknowledged. A log that
 * was overruled or goes on from a copied folder counts as lacking something, and so does one whose
 * watermark at the hub it cannot read.
 */
final class LedgerMarks {
  private final Ledger ledger;
  private final Origin origin;
  private final WatermarkSeal seal;
  private final CompletableFuture<Site> site = new CompletableFuture<>();
  private volatile @Nullable Inquiry newest;
  private volatile boolean ended;

  private record Site(Voter<BankState, ?, ?> voter, Origins origins) {}

  LedgerMarks(Ledger ledger, Origin origin) {
    this.ledger = ledger;
    this.origin = origin;
    this.seal = new WatermarkSeal(origin.keys());
  }

  /** Call it before the node serves clients, so that it has stopped serving them when this ends. */
  void start(Voter<BankState, ?, ?> voter) {
    Node node = voter.node();
    Origins origins = new Origins(node, origin, voter.log(), () -> settled(voter).isPresent());
    origins.start();
    site.complete(new Site(voter, origins));
    if (isAlone(voter)) {
      node.<AutoCloseable>own(() -> signOff(voter));
    }
  }

  Witness.Marks of(Tenure<?, ?, ?> tenure) {
    Inquiry inquiry = new Inquiry(tenure);
    newest = inquiry;
    return inquiry;
  }

  Optional<Watermark> open(String sealed) {
    return seal.open(sealed).map(Mark::watermark);
  }

  private Optional<Inquiry> settled(Voter<?, ?, ?> voter) {
    return Optional.ofNullable(newest)
        .filter(inquiry -> inquiry.settled && voter.tenure().equals(Optional.of(inquiry.tenure)));
  }

  /**
   * A bank's only voter that stops in good order leaves a watermark that is known to be its last.
   */
  private void signOff(Voter<BankState, ?, ?> voter) {
    ended = true;
    int hub = voter.node().config().banks().size();
    settled(voter)
        .ifPresent(last -> last.tenure.signal(hub, new Signal.Mark(last.seal(last.openLoss))));
  }

  /** One tenure's. Only the decider's thread asks it questions. */
  private final class Inquiry implements Witness.Marks {
    private final Tenure<?, ?, ?> tenure;
    private @Nullable CompletableFuture<Boolean> held;
    private @Nullable CompletableFuture<BankEvent.Doubted> doubted;
    private volatile long openLoss;
    private volatile boolean settled;

    Inquiry(Tenure<?, ?, ?> tenure) {
      this.tenure = tenure;
    }

    @Override
    public String seal(long loss) {
      openLoss = loss;
      settled = true;
      long endedRun = ended ? origin.run() : 0;
      return seal.seal(new Mark(ledger.watermark(), loss, origin.standing().vouched(), endedRun));
    }

    @Override
    public Optional<Boolean> holds(String sealed, long knownLoss) {
      held =
          begun(
              held,
              () ->
                  sealed.isEmpty()
                      || seal.open(sealed)
                          .filter(mark -> mark.openLoss() == 0 || mark.openLoss() == knownLoss)
                          .filter(mark -> goesThrough(mark.watermark()))
                          .isPresent());
      return answer(held);
    }

    @Override
    public Optional<BankEvent.Doubted> doubt(String sealed) {
      doubted = begun(doubted, () -> doubtDespite(sealed));
      return answer(doubted);
    }

    private <T> CompletableFuture<T> begun(@Nullable CompletableFuture<T> asked, Supplier<T> work) {
      if (asked != null && !asked.isCompletedExceptionally()) return asked;
      CompletableFuture<T> fresh = CompletableFuture.supplyAsync(work, Threads.POOL);
      var _ = fresh.thenRun(tenure::wake);
      return fresh;
    }
  }

  private static <T> Optional<T> answer(CompletableFuture<T> asked) {
    return asked.state() == Future.State.SUCCESS
        ? Optional.of(asked.resultNow())
        : Optional.empty();
  }

  /** A deposed leader may be shown its successor's watermark, and only be behind. */
  private boolean goesThrough(Watermark mark) {
    if (!ledger.holds(mark)) {
      site.join().voter.log().awaitCurrent();
    }
    return ledger.holds(mark);
  }

  /**
   * A copy is cleared by the last watermark of a later run, with which it is then compared. That of
   * the run that it was copied from says nothing of the next, which may not have reached the hub.
   */
  private BankEvent.Doubted doubtDespite(String sealed) {
    Optional<Mark> mark = seal.open(sealed);
    long endedRun = mark.map(Mark::endedRun).orElse(0L);
    Voter<?, ?, ?> voter = site.join().voter;
    // The only voter's folder was vouched for, and this is not: it is empty, or an old release's.
    boolean replaced =
        isAlone(voter) && mark.filter(Mark::vouched).isPresent() && !origin.standing().vouched();
    Optional<Origin.Copy> copy =
        site.join()
            .origins
            .unvouchedCopy()
            .or(() -> Optional.of(new Origin.Copy(sealed, Long.MAX_VALUE)).filter(_ -> replaced));
    return new BankEvent.Doubted(
        voter.log().lastOverrule().orElse(null),
        copy.filter(found -> endedRun <= found.ofRun()).map(Origin.Copy::id).orElse(null));
  }

  private static boolean isAlone(Voter<?, ?, ?> voter) {
    return voter.node().config().voters().size() == 1;
  }
}
