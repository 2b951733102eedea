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
  static final double GUESS = 3;

  /** Less of a gain is not worth another try. */
  private static final double LEAST_GAIN = 1.2;

  /**
   * A rank's share of the work comes in whole pieces, such as a slice of names or a part of the
   * label table. With the longest ids they take about this much, however large the team is.
   */
  private static final long UNDIVIDED_BYTES = 128 << 20;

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

  /** What to tell an operator to provide. More ranks alone may not help one that was outgrown. */
  public Needs toProvide(Needs estimate) {
    Needs advised = advised(estimate);
    long undividedBytes = evidence.isEmpty() ? 0 : UNDIVIDED_BYTES;
    return new Needs(
        advised.usefulRanks(),
        advised.mostRanks(),
        ranks -> advised.heapBytes(ranks) + undividedBytes);
  }

  /** What a team should have, if the site can provide it. */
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
