package org.crosscut.hub.round;

import java.util.Optional;
import java.util.stream.IntStream;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.TrialCourier;
import org.crosscut.protocol.wire.GroupNumbers;
import org.crosscut.spectral.Solution;
import org.crosscut.spectral.multilevel.ShareVotes;

/**
 * Chooses a partition on accounts. Mixed groups cost a fine partition more than one that fuses its
 * communities, so the hub cannot tell from its own graph which is right. The banks refine its
 * choice and then its rival, and the hub compares their sums over raw edges.
 */
final class Trials {
  private final RoundSpec spec;
  private final Solving.Solved solved;
  private final Team team;
  private final Turns turns;

  /**
   * What the banks made of one partition. Only rank 0 knows the last three.
   *
   * @param weak the refined clusters that are no better than chance on raw edges
   * @param cutShort whether the bound on traffic ended the turns
   * @param inDoubt whether a rival lost that {@linkplain Finalists#mayPartFused may be right}
   */
  record Tried(Solution solution, long weak, boolean cutShort, boolean inDoubt) {
    Tried(Solution solution) {
      this(solution, 0, false, false);
    }
  }

  private record Report(ShareVotes votes, boolean cutShort) {
    Tried of(Solution solution, boolean inDoubt) {
      return new Tried(solution, votes.weakClusters(), cutShort, inDoubt);
    }
  }

  Trials(RoundSpec spec, Solving.Solved solved) {
    this.spec = spec;
    this.solved = solved;
    this.team = solved.merged().graph().team();
    this.turns = new Turns(spec, solved.uploads(), solved.sizes().total());
  }

  /** The banks have the first solution's labels, and keep those of the one returned. Collective. */
  Tried run(Solution first, Courier courier) {
    Optional<Report> ofFirst = refine(courier);
    if (!announce(
        courier, ofFirst.isPresent() && first.rival().isPresent() && turns.affordTrial())) {
      return ofFirst.map(report -> report.of(first, false)).orElse(new Tried(first));
    }
    Solution rival = first.rival().orElseThrow();
    Courier second = TrialCourier.of(courier, 1);
    new LabelPost(solved.merged(), rival.label(), spec.k() + first.islands())
        .send(second, solved.sizes().owned(), spec.k());
    Optional<Report> ofRival = refine(second);
    if (team.rank() > 0) {
      return new Tried(announce(second, false) ? rival : first);
    }
    Report kept = ofFirst.orElseThrow();
    Report tried = ofRival.orElseThrow();
    return announce(second, Finalists.beats(tried.votes, kept.votes))
        ? tried.of(rival, false)
        : kept.of(first, Finalists.mayPartFused(tried.votes, kept.votes));
  }

  /** Present at rank 0, which paces the banks. */
  private Optional<Report> refine(Courier courier) {
    if (team.rank() > 0) {
      return Optional.empty();
    }
    boolean cutShort = !turns.pace(courier);
    return Optional.of(new Report(turns.receiveVotes(courier), cutShort));
  }

  /** Tells the banks and the other ranks what rank 0 has decided. */
  private boolean announce(Courier courier, boolean decision) {
    int[] answer = {decision ? 1 : 0};
    if (team.rank() == 0) {
      byte[] body = GroupNumbers.encode(answer);
      IntStream.range(0, spec.hub())
          .forEach(bank -> courier.send(bank, GroupNumbers.CHOICE_TOPIC, body));
    }
    return Collectives.broadcast(team, answer)[0] > 0;
  }
}
