package org.crosscut.bank.node;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.crosscut.bank.node.WatermarkSeal.Mark;
import org.crosscut.base.Unavailable;
import org.crosscut.ledger.Ledger;
import org.crosscut.ledger.Watermark;
import org.crosscut.net.raft.VoterSet;
import org.crosscut.net.socket.Threads;
import org.crosscut.protocol.control.BankEvent;
import org.crosscut.protocol.control.BankState;
import org.crosscut.protocol.control.Witness;
import org.crosscut.site.node.Node;
import org.crosscut.site.node.Tenure;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;

/**
 * Finds out, for each tenure, whether the bank's log has all that it ever acknowledged. A log that
 * was overruled or goes on from a copied or rolled-back folder counts as lacking something, and so
 * does one whose watermark at the hub it cannot read.
 */
final class LedgerMarks {
  private static final Duration GROW_EVERY = Duration.ofSeconds(1);

  private final Ledger ledger;
  private final Origin origin;
  private final WatermarkSeal seal;
  private final CompletableFuture<Site> site = new CompletableFuture<>();
  private volatile @Nullable Inquiry newest;

  private record Site(Voter<BankState, ?, ?> voter, Origins origins) {}

  LedgerMarks(Ledger ledger, Origin origin) {
    this.ledger = ledger;
    this.origin = origin;
    this.seal = new WatermarkSeal(origin.keys());
  }

  void start(Voter<BankState, ?, ?> voter) {
    Node node = voter.node();
    origin.open();
    Origins origins = new Origins(node, origin, voter.log(), () -> settled(voter).isPresent());
    origins.start();
    site.complete(new Site(voter, origins));
    node.own(origin);
    // A folder must not outgrow the hub's watermark before it has been compared with it.
    node.repeat("origin-age", GROW_EVERY, () -> settled(voter).ifPresent(_ -> origin.grow()));
  }

  Witness.Marks of(Tenure<?, ?, ?> tenure) {
    Inquiry inquiry = new Inquiry(tenure);
    newest = inquiry;
    return inquiry;
  }

  Optional<Watermark> open(String sealed) {
    return seal.open(sealed).map(Mark::watermark);
  }

  /** A new or restored log may lack a bank's admission, and would take it for a non-member. */
  void requireKnownMembers() {
    Voter<BankState, ?, ?> voter = site.join().voter;
    if (!voter.log().caughtUp()) voter.log().awaitCurrent();
    BankEvent.Doubted past =
        new BankEvent.Doubted(voter.log().lastOverrule().orElse(null), origin.standing().copy());
    if (!voter.state().register().introduced() || voter.state().isNews(past)) {
      throw new Unavailable(
          "this bank is new or was restored, and has yet to hear from the hub which banks are members; send the batch again shortly");
    }
  }

  private Optional<Inquiry> settled(Voter<?, ?, ?> voter) {
    return Optional.ofNullable(newest)
        .filter(inquiry -> inquiry.settled && voter.tenure().equals(Optional.of(inquiry.tenure)));
  }

  /** One tenure's. Only the decider's thread asks it questions. */
  private final class Inquiry implements Witness.Marks {
    private final Tenure<?, ?, ?> tenure;
    private @Nullable CompletableFuture<Boolean> held;
    private @Nullable CompletableFuture<BankEvent.Doubted> doubted;
    private volatile boolean settled;

    Inquiry(Tenure<?, ?, ?> tenure) {
      this.tenure = tenure;
    }

    @Override
    public String seal(long loss) {
      settled = true;
      return seal.seal(
          new Mark(
              ledger.watermark(), loss, origin.age(), site.join().voter.log().voters().number()));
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
   * No watermark clears a backup: the bank may have gone on saving where the hub could not hear.
   * Several voters show each other an old disk, but one alone has only the hub for that.
   */
  private BankEvent.Doubted doubtDespite(String sealed) {
    Site here = site.join();
    Optional<Long> told = seal.open(sealed).map(Mark::age);
    VoterSet voters = here.voter.log().voters();
    // A watermark from under an earlier set may tell the age of another voter's folder.
    boolean rolledBack =
        voters.counted().size() == 1
            && seal.open(sealed)
                .filter(mark -> mark.voters() >= voters.number() && mark.age() > origin.age())
                .isPresent();
    String copy = here.origins.unvouchedCopy(told).orElse(rolledBack ? sealed : null);
    if (copy == null) {
      // So this tenure's first watermark already outdates all earlier copies.
      origin.grow();
    }
    return new BankEvent.Doubted(here.voter.log().lastOverrule().orElse(null), copy);
  }
}
