package org.crosscut.bank.round;

import java.util.Optional;
import java.util.function.Supplier;
import org.crosscut.bank.flows.FlowSearch;
import org.crosscut.bank.round.build.ShareMemory;
import org.crosscut.bank.round.build.Shares;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Team;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.flows.Parcels;
import org.jspecify.annotations.Nullable;

/**
 * A bank's round. Its <em>speaker</em> searches for flows, and hands in the result. Its {@link
 * Range}s do all else.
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
    try (Range range = new Range(this, Team.SOLO, Optional::empty, courier, standing)) {
      range.upload(true);
      try (FlowSearch flows = searchFlows()) {
        return range.step(range::conclude).orElseThrow().withFlows(flows.await());
      }
    }
  }

  /** The speaker's seat. It is usually the leader's. */
  public BankResult speak() {
    expectFlows();
    try (FlowSearch flows = searchFlows()) {
      String flowFile = flows.await();
      byte[] result = Parcels.receive(courier, new int[] {Courier.HOME}, RESULT).getFirst();
      return BankResult.decode(result).withFlows(flowFile);
    }
  }

  /**
   * A range's seat. Collective.
   *
   * @param survivors after a failure, a new team of the ranges that remain, if any has left for
   *     good
   * @param untilDeserted the courier, but its waits end when one leaves
   */
  public void runRange(
      Team ranges,
      Supplier<Optional<Team>> survivors,
      Courier untilDeserted,
      Shares.@Nullable Folder standing) {
    try (Range range = new Range(this, ranges, survivors, untilDeserted, standing)) {
      range.upload(false);
      var _ =
          range.step(share -> {
            range
                .conclude(share)
                .ifPresent(result -> Parcels.send(courier, Courier.HOME, RESULT, result.encode()));
            return true;
          });
    }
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
