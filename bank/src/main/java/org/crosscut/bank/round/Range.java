package org.crosscut.bank.round;

import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.crosscut.bank.align.Greeting;
import org.crosscut.bank.round.build.Layout;
import org.crosscut.bank.round.build.LedgerSource;
import org.crosscut.bank.round.build.Share;
import org.crosscut.bank.round.build.ShareMemory;
import org.crosscut.bank.round.build.Shares;
import org.crosscut.bank.round.close.Closing;
import org.crosscut.bank.round.names.Naming;
import org.crosscut.bank.round.names.Numbers;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.bank.round.upload.Sparsifying;
import org.crosscut.base.files.SpareMemory;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.spectral.sparsify.Rates;
import org.crosscut.spectral.sparsify.slow.Forework;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * One range's way through a round's three <em>steps</em>: the rates, the sample and the close. Each
 * ends in objects that every range has in its heap, and once the leader has all that they have
 * sent. So if one leaves, the others share its districts, and repeat only the present step.
 */
final class Range implements AutoCloseable {
  private final BankRound round;
  private final Supplier<Optional<Team>> survivors;
  private final Courier untilDeserted;
  private final Shares.@Nullable Folder standing;
  private Team team;
  private int stepsEnded;
  private @Nullable Share share;

  /** Whether the rates begin while a share is folded. */
  private boolean beginsEarly;

  private @Nullable Forework begun;

  /** It outlasts a share, since every team numbers the vertices alike. */
  private final Naming naming;

  Range(
      BankRound round,
      Team team,
      Supplier<Optional<Team>> survivors,
      Courier untilDeserted,
      Shares.@Nullable Folder standing) {
    this.round = round;
    this.team = team;
    this.survivors = survivors;
    this.untilDeserted = untilDeserted;
    this.standing = standing;
    this.naming =
        new Naming(
            round.spec(),
            round.bank(),
            round.brief(),
            round.courier(),
            round.voters(),
            round.progress());
  }

  /**
   * The first two steps.
   *
   * @param alignsFirst frees the alignment's heap before the sampler's, and so waits for the peers
   */
  void upload(boolean alignsFirst) {
    beginsEarly = !alignsFirst;
    Rates rates = step(built -> rates(built, alignsFirst));
    beginsEarly = false;
    var _ =
        step(built -> {
          Sparsifying.upload(built, rates, post(), round.progress());
          return true;
        });
  }

  private Rates rates(Share built, boolean alignsFirst) {
    if (alignsFirst) {
      round.progress().stage("align");
      var _ = naming.map();
      SpareMemory.OF_PROCESS.reclaimHeap();
    }
    Forework its = begun != null && begun.isFor(built.pairs()) ? begun : begin(built.pairs());
    return Sparsifying.rates(built, its, round.brief().greeting(), post(), round.progress());
  }

  private Forework begin(Pairs pairs) {
    if (begun != null) begun.close();
    begun = Sparsifying.begin(pairs, round.brief().greeting(), round.spec(), round.bank());
    return begun;
  }

  /** The work of the last. The result is present at the first range. */
  Optional<BankResult> conclude(Share built) {
    return new Closing(built, post(), round.voters(), round.progress(), round.brief()).run();
  }

  <T> T step(Function<Share, T> work) {
    T result = null;
    for (boolean regrouped = false; ; regrouped = true) {
      try {
        // A range that has ended the step knows that all have done its work.
        if (regrouped && Collectives.max(team, stepsEnded) > stepsEnded) break;
        SpareMemory.OF_PROCESS.reclaimHeap();
        if (share == null) share = build();
        result = work.apply(share);
        if (team.size() > 1) {
          round.courier().flush();
          var _ = team.exchange(new byte[team.size()][0]);
        }
        break;
      } catch (RuntimeException e) {
        team = survivors.get().orElseThrow(() -> e);
        LoggerFactory.getLogger(Range.class).info("a range has left, and {} go on", team.size());
        dropShare();
      }
    }
    stepsEnded++;
    return Objects.requireNonNull(result);
  }

  private Share build() {
    Brief brief = round.brief();
    RoundSpec spec = round.spec();
    Voters voters = round.voters();
    long ids = brief.accounts();
    round
        .progress()
        .expect(ShareMemory.guess(ids, ShareMemory.USUAL_PAIRS_AN_ID * ids).peakBytes());
    Brief.LaidOut laidOut = brief.layout();
    LedgerSource.Bank bank =
        new LedgerSource.Bank(
            spec.numbers(),
            round.bank(),
            brief.accounts(),
            laidOut == null ? 0 : laidOut.numbering(),
            Greeting.keyFor("layout", brief.greeting().key(), spec.round()));
    return Shares.build(
        team,
        new LedgerSource(bank, spec.weights(), voters, voters::namePage),
        laidOut == null ? null : Layout.decode(laidOut.files(), voters::file),
        standing,
        new Listener(),
        round.progress());
  }

  private final class Listener implements Shares.Listener {
    @Override
    public void numbered(int[] vertexOfId, long[] live, int[] pieceStarts, int vertices) {
      naming.hear(new Numbers(vertexOfId, live, pieceStarts, vertices));
    }

    @Override
    public Pairs.Watcher watcher() {
      return beginsEarly ? draft -> begin(draft)::hearOf : Pairs.Watcher.NONE;
    }
  }

  private Post post() {
    // Other sites' answers may need what another range was to send. The naming needs nothing of
    // it.
    Courier courier = team.size() > 1 ? untilDeserted : round.courier();
    return new Post(round.spec(), round.bank(), team, courier, naming::map);
  }

  private void dropShare() {
    if (begun != null) begun.close();
    if (share != null) share.close();
    share = null;
  }

  @Override
  public void close() {
    naming.close();
    dropShare();
  }
}
