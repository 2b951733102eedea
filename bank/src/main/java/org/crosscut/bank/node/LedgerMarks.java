package org.crosscut.bank.node;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.crosscut.bank.node.WatermarkSeal.Context;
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
 * does one whose watermark at another site it cannot read.
 */
final class LedgerMarks {
  private static final Duration GROW_EVERY = Duration.ofSeconds(1);

  /** It takes a folder eleven days to creep past one second's growth. */
  private static final long AGE_A_MILLISECOND = 1000;

  private final Ledger ledger;
  private final Origin origin;
  private final WatermarkSeal seal;
  private final Positions positions;
  private final CompletableFuture<Site> site = new CompletableFuture<>();
  private volatile @Nullable Inquiry newest;

  private record Site(Voter<BankState, ?, ?> voter, Origins origins) {}

  LedgerMarks(Ledger ledger, Origin origin, Positions positions) {
    this.positions = positions;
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
    node.repeat("origin-age", GROW_EVERY, () -> present(voter).ifPresent(Inquiry::raiseAge));
  }

  Witness.Marks of(Tenure<?, ?, ?> tenure) {
    Inquiry inquiry = new Inquiry(tenure);
    newest = inquiry;
    return inquiry;
  }

  /** The watermark that the log was found to lack, if this bank can read it. */
  Optional<Mark> lacked(BankState.Loss loss) {
    return Optional.ofNullable(loss.mark()).flatMap(seal::open);
  }

  /** Whether the log goes on from a copy or an overrule, and has yet to say so. */
  boolean isUnexamined() {
    Voter<BankState, ?, ?> voter = site.join().voter;
    if (!voter.log().caughtUp()) voter.log().awaitCurrent();
    return voter
        .state()
        .isNews(
            new BankEvent.Doubted(
                voter.log().lastOverrule().orElse(null), origin.standing().copy()));
  }

  /** Not for a copy of what a crash left, which the hub's older watermark may clear of doubt. */
  boolean willLogALoss() {
    return isUnexamined() && !origin.standing().isWreck();
  }

  /** The entry that takes positions past the history that this loss gave up. */
  byte[] leapPast(BankState.Loss loss) {
    Optional<Mark> lost = lacked(loss);
    long age = Math.max(origin.age(), lost.map(Mark::age).orElse(0L));
    return Positions.leaping(
        loss.id(),
        Math.max(age, System.currentTimeMillis() * AGE_A_MILLISECOND),
        highestPosition(lost));
  }

  /** A watermark for a sender to keep. Any voter gives them, so its age is the clock's. */
  String receipt(Watermark batch, BankState.@Nullable Loss last) {
    long loss = last == null ? 0 : last.id();
    Context context =
        new Context(0, loss, batch.rows(), batch.position(), ProfileDigest.of(ledger.profiles()));
    long age = System.currentTimeMillis() * AGE_A_MILLISECOND;
    return seal.seal(new Mark(batch, 0, age, 0, context));
  }

  /** What a receipt says, if it is this bank's and the log does not go through it. */
  Optional<Mark> unheld(String receipt) {
    return seal.open(receipt).filter(mark -> !goesThrough(mark.watermark()));
  }

  /** Whether the log's last loss awaits an operator, or has given up that receipt's history. */
  boolean accountsFor(Mark receipt, BankState.@Nullable Loss last) {
    return last != null && (!last.accepted() || predates(receipt, last.id(), positions.last()));
  }

  /** One that names another loss is either older than this one, or of a future that was lost. */
  private static boolean predates(Mark mark, long loss, Positions.Leap leap) {
    Context context = mark.context();
    if (context != null && context.lastLoss() == loss) return false;
    return (context != null && context.lastLoss() == 0) || mark.age() < leap.age();
  }

  private long highestPosition(Optional<Mark> lost) {
    return Math.max(positions.newest(), lost.map(Mark::position).orElse(0L));
  }

  /** A new or restored log may lack a bank's admission, and would take it for a non-member. */
  void requireKnownMembers() {
    if (isUnexamined() || !site.join().voter.state().register().introduced()) {
      throw new Unavailable(
          "this bank is new or was restored, and has yet to hear from the hub which banks are members; send the batch again shortly");
    }
  }

  /** A hub that was rebuilt may lack that admission too, until it has heard all banks. */
  void requireCertainMembers() {
    requireKnownMembers();
    if (site.join().voter.state().register().provisional() != null) {
      throw new Unavailable(
          "this bank was restored, and the hub cannot tell it which banks are members until it has heard from them all; send the batch again once they run, or have been removed");
    }
  }

  private Optional<Inquiry> settled(Voter<?, ?, ?> voter) {
    return present(voter).filter(inquiry -> inquiry.settled);
  }

  private Optional<Inquiry> present(Voter<?, ?, ?> voter) {
    return Optional.ofNullable(newest)
        .filter(inquiry -> voter.tenure().equals(Optional.of(inquiry.tenure)));
  }

  /** One tenure's. Only the decider's thread asks it questions. */
  private final class Inquiry implements Witness.Marks {
    private final Tenure<?, ?, ?> tenure;
    private final Map<String, CompletableFuture<Boolean>> held = new HashMap<>();

    /** Ages grow once the tenure is settled, and a witness may speak later. */
    private final long firstAge = origin.age();

    private final Positions.Leap firstLeap = positions.last();

    private @Nullable CompletableFuture<Long> highestAge;
    private @Nullable CompletableFuture<BankEvent.Doubted> doubted;
    private volatile boolean settled;
    private volatile boolean hasSealed;
    private volatile boolean lacksOne;

    Inquiry(Tenure<?, ?, ?> tenure) {
      this.tenure = tenure;
    }

    /** A folder must not outgrow the hub's watermark before it has been compared with it. */
    void raiseAge() {
      if (settled) {
        origin.grow(AGE_A_MILLISECOND);
      } else if (hasSealed) {
        creep();
      }
    }

    private void creep() {
      if (!lacksOne) origin.creep();
    }

    @Override
    public String seal(BankState.@Nullable Loss last) {
      hasSealed = true;
      Site here = site.join();
      Optional<BankState.Loss> open = Optional.ofNullable(last).filter(loss -> !loss.accepted());
      Optional<Mark> lost = open.flatMap(LedgerMarks.this::lacked);
      Watermark now = ledger.watermark();
      Origins.Shared shared = here.origins.shared();
      Context context =
          new Context(
              shared.age(),
              last == null ? 0 : last.id(),
              Math.max(now.rows(), lost.map(Mark::mostRows).orElse(0L)),
              highestPosition(lost),
              lost.map(Mark::context)
                  .map(Context::profiles)
                  .orElseGet(() -> ProfileDigest.of(ledger.profiles())));
      VoterSet present = here.voter.log().voters();
      long voters = present.counted().size() == 1 ? present.number() : shared.voters();
      return seal.seal(
          new Mark(now, open.map(BankState.Loss::id).orElse(0L), origin.age(), voters, context));
    }

    @Override
    public void settle() {
      settled = true;
    }

    @Override
    public Optional<Witness.Told> read(String sealed, BankState.Loss last) {
      Positions.Leap leap = firstLeap.loss() == last.id() ? firstLeap : positions.last();
      return seal.open(sealed)
          .map(mark -> new Witness.Told(mark.mostRows(), predates(mark, last.id(), leap)));
    }

    @Override
    public Optional<Boolean> holds(String sealed, long knownLoss) {
      CompletableFuture<Long> highest = highestAge();
      Supplier<Boolean> comparison =
          () -> {
            boolean holds =
                seal.open(sealed)
                    .filter(mark -> mark.openLoss() == 0 || mark.openLoss() == knownLoss)
                    .filter(mark -> goesThrough(mark.watermark()) && !isRolledBack(mark, highest))
                    .isPresent();
            if (!holds) lacksOne = true;
            // So the first watermark for that site already outdates all earlier copies.
            if (!settled) creep();
            return holds;
          };
      return answer(held.compute(sealed, (_, asked) -> begun(asked, comparison)));
    }

    private CompletableFuture<Long> highestAge() {
      highestAge = begun(highestAge, () -> site.join().origins.highestAgeOfOthers());
      return highestAge;
    }

    /** Whether no voter's folder is as old as the watermark says that most were. */
    private boolean isRolledBack(Mark mark, CompletableFuture<Long> highest) {
      Voter<?, ?, ?> voter = site.join().voter;
      VoterSet voters = voter.log().voters();
      Context context = mark.context();
      long told =
          voters.counted().size() == 1 ? mark.age() : context == null ? 0 : context.sharedAge();
      // A watermark from under an earlier set tells the ages of other voters' folders.
      if (mark.voters() < voters.number() || told <= firstAge || told <= highest.join())
        return false;
      voter.log().awaitCurrent();
      if (!voter.tenure().equals(Optional.of(tenure)))
        throw new Unavailable("it may be a later leader's");
      return true;
    }

    @Override
    public Optional<BankEvent.Doubted> doubt(String sealed) {
      CompletableFuture<Long> highest = highestAge();
      doubted =
          begun(
              doubted,
              () -> {
                BankEvent.Doubted doubt = doubtDespite(sealed);
                if (doubt.copy() == null
                    && seal.open(sealed).filter(mark -> isRolledBack(mark, highest)).isEmpty()) {
                  // So this tenure's first watermark already outdates all earlier copies.
                  origin.grow(AGE_A_MILLISECOND);
                }
                return doubt;
              });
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

  /** No watermark clears a backup: the bank may have gone on saving where nobody could hear. */
  private BankEvent.Doubted doubtDespite(String sealed) {
    Site here = site.join();
    Optional<Long> told = seal.open(sealed).map(Mark::age);
    String copy = here.origins.unvouchedCopy(told).orElse(null);

    return new BankEvent.Doubted(here.voter.log().lastOverrule().orElse(null), copy);
  }
}
