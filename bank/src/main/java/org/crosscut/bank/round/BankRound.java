package org.crosscut.bank.round;

import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.crosscut.bank.flows.FlowSearch;
import org.crosscut.bank.round.build.ShareMemory;
import org.crosscut.bank.round.build.Shares;
import org.crosscut.bank.round.names.Naming;
import org.crosscut.base.Aborted;
import org.crosscut.base.Aside;
import org.crosscut.base.Parallel;
import org.crosscut.base.Progress;
import org.crosscut.base.Thrown;
import org.crosscut.bsp.Team;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.jspecify.annotations.Nullable;

/**
 * A bank's round. Its <em>speaker</em> does all that needs hashes of names, and searches for flows.
 * One or two {@link Range}s do all that needs pairs. They meet at a {@link Shelf}.
 *
 * <p>What the bank sends follows from the cut, the brief and what it receives, however it is
 * seated. So any part can be run again, anywhere. A {@code Refusal} at any seat ends the round.
 */
public record BankRound(
    RoundSpec spec, int bank, Brief brief, Courier courier, Voters voters, Progress progress) {
  private static final String RESULT = "result";

  public BankRound {
    spec.checkRunnable();
    voters = new MarkedVoters(voters);
  }

  /**
   * Does all of it in this process. The search for flows waits for the upload, whose heap and cores
   * it then has.
   */
  public BankResult runAlone(Shares.@Nullable Folder standing) {
    expectFlows();
    HeapShelf shelf = new HeapShelf();
    AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    try (var _ = new Aside<>("speaker", () -> nameOrEnd(shelf, failure));
        Range range = new Range(this, Team.SOLO, () -> false, shelf, standing)) {
      range.upload();
      try (FlowSearch flows = searchFlows()) {
        return range.step(range::conclude).orElseThrow().withFlows(flows.await());
      }
    } catch (Aborted e) {
      Thrown.rethrow(failure.get());
      throw e;
    }
  }

  private boolean nameOrEnd(HeapShelf shelf, AtomicReference<@Nullable Throwable> failure) {
    try {
      naming(shelf).run(progress);
    } catch (RuntimeException | Error e) {
      failure.set(e);
      shelf.end("the speaker has failed");
    }
    return true;
  }

  /** The speaker's seat. It is usually the leader's, whose clients are left a core. */
  public BankResult speak() {
    expectFlows();
    Shelf shelf = new PostedShelf(courier);
    AtomicReference<@Nullable String> flowFile = new AtomicReference<>();
    Parallel.withAtMost(
        Parallel.threads() - 1,
        () -> {
          // The ranges need the names long before the hub needs the flows.
          Runnable aligning = naming(shelf).begin(progress);
          try (FlowSearch flows = searchFlows()) {
            aligning.run();
            flowFile.set(flows.await());
          }
        });
    return BankResult.decode(shelf.bytes(RESULT)).withFlows(flowFile.get());
  }

  /**
   * A range's seat. Collective.
   *
   * @param isDeserted whether the team has failed because the other range has left for good
   */
  public void runRange(Team ranges, BooleanSupplier isDeserted, Shares.@Nullable Folder standing) {
    Shelf shelf = new PostedShelf(courier);
    try (Range range = new Range(this, ranges, isDeserted, shelf, standing)) {
      range.upload();
      var _ =
          range.step(share -> {
            range.conclude(share).ifPresent(result -> shelf.put(RESULT, result.encode()));
            return true;
          });
    }
  }

  private Naming naming(Shelf shelf) {
    return new Naming(spec, bank, brief, courier, voters, shelf);
  }

  private FlowSearch searchFlows() {
    return new FlowSearch(spec, bank, 0, brief.flows(), courier, voters, progress);
  }

  private void expectFlows() {
    if (brief.flows() != null) {
      progress.expect(ShareMemory.guess(brief.accounts(), brief.accounts()).withFlowsBytes());
    }
  }
}
