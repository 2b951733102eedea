package org.crosscut.site.team;

import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;

/**
 * What one round's teams have shown of its need for memory. An estimate only ranks the teams, since
 * it may be wrong either way. A team is ruled out once one as roomy has been outgrown.
 */
public final class Appetite {
  /** A round that is estimated at over eight times any team's room is not worth its traffic. */
  private static final double LEAST_SHARE = 1 / 8.0;

  private static final double STEP = 0.9;

  /** A rank that was stopped had not reached its peak, so this much more is asked for. */
  private static final double GUESS = 3;

  /** Less of a gain is not worth another try. */
  private static final double LEAST_GAIN = 1.2;

  private double leastTeamBytes;
  private String evidence = "";

  /** Notes that a rank of such a team ended so. Each time rules out more, so tries are few. */
  public void outgrew(Ending ending, int ranks) {
    leastTeamBytes = LEAST_GAIN * Math.max(leastTeamBytes, (double) ending.outgrownBytes() * ranks);
    evidence = ". That is an estimate: " + ending.reason();
  }

  /** The end of a refusal's reason. Empty if no team was outgrown. */
  public String evidence() {
    return evidence;
  }

  /** What to tell an operator to provide. */
  public Needs advised(Needs estimate) {
    return share(estimate, 1);
  }

  /** The most that a site can provide of what is {@link #advised}, if that may be enough. */
  public Optional<Needs> worthTrying(Needs estimate, Predicate<Needs> canProvide) {
    return DoubleStream.iterate(1, share -> share >= LEAST_SHARE, share -> share * STEP)
        .mapToObj(share -> share(estimate, share))
        .filter(canProvide)
        .findFirst();
  }

  private Needs share(Needs estimate, double share) {
    double least = leastTeamBytes;
    return new Needs(
        estimate.usefulRanks(),
        estimate.mostRanks(),
        ranks -> {
          double advised = Math.max(estimate.heapBytes(ranks), GUESS / LEAST_GAIN * least / ranks);
          return (long) Math.max(share * advised, least / ranks);
        });
  }
}
