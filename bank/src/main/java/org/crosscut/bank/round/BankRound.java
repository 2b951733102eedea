package org.crosscut.bank.round;

import java.util.Optional;
import org.crosscut.bank.flows.FlowSearch;
import org.crosscut.bank.round.build.Share;
import org.crosscut.bank.round.build.ShareMemory;
import org.crosscut.bank.round.close.Closing;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.bank.round.upload.Sparsifying;
import org.crosscut.base.Progress;
import org.crosscut.base.files.SpareMemory;
import org.crosscut.bsp.Team;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;

/**
 * A bank's round, as each of its ranks runs it: build the share, align, sparsify, upload, refine
 * and score. Pairs lie in temporary files, which the ranks divide, and each rank's heap has a few
 * numbers for every account.
 *
 * <p>What the bank sends follows from the cut and from what it receives, whatever the team's size.
 * So a round can be run again, by any team. A {@code Refusal} on any rank ends the round.
 */
public record BankRound(RoundSpec spec, int bank) {
  /** Collective. The result is present at rank 0. */
  public Optional<BankResult> run(
      Team team, Courier courier, Brief brief, Voters given, Progress progress) {
    spec.checkRunnable();
    if (brief.flows() != null) {
      progress.expect(ShareMemory.guess(brief.accounts(), brief.accounts()).withFlowsBytes());
    }
    SpareMemory.OF_PROCESS.reclaimHeap();
    Voters voters = new MarkedVoters(given);
    try (Opening opening = new Opening(this, team, courier, brief, voters, progress);
        Share share = opening.build()) {
      Post post = opening.align();
      SpareMemory.OF_PROCESS.reclaimHeap();
      Sparsifying.upload(share, post, progress, spec, bank);
      SpareMemory.OF_PROCESS.reclaimHeap();
      try (FlowSearch flows =
          new FlowSearch(spec, bank, team.rank(), brief.flows(), courier, voters, progress)) {
        Optional<BankResult> result = new Closing(share, post, voters, progress, brief).run();
        return result.map(found -> found.withFlows(flows.await()));
      }
    }
  }
}
