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

  /** A round's files have never been less than this share of their estimate. */
  private static final double LEAST_DISK_SHARE = 0.6;

  private static final double STEP = 0.9;

  /** Times the room of a rank that did not expect to outgrow it, and had not reached its peak. */
  static final double GUESS = 3;

  /** Less of a gain is not worth another try. */
  private static final double LEAST_GAIN = 1.2;

  /** Over what a rank expects, which is the live data of a usual graph of its size. */
  private static final double MARGIN = 1.15;

  // As multiples of the estimate, which says how a rank's need changes with the team's size.
  private double least;
  private double advised = 1;

  private String evidence = "";

  /**
   * Notes that a rank ended so. Each time rules out more, so tries are few.
   *
   * @param estimatedBytes for a rank of its team
   */
  public void outgrew(Ending ending, long estimatedBytes) {
    double outgrown = (double) ending.outgrownBytes() / estimatedBytes;
    double expected = MARGIN * ending.expectedBytes() / estimatedBytes;
    least = LEAST_GAIN * Math.max(least, outgrown);
    advised = Math.max(least, expected > outgrown ? expected : Math.max(advised, GUESS * outgrown));
    evidence = ". That is an estimate: " + ending.reason();
  }

  /** The end of a refusal's reason. Empty if no team was outgrown. */
  public String evidence() {
    return evidence;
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
    double factor = Math.max(share * advised, least);
    double ofDisk = Math.max(share, LEAST_DISK_SHARE);
    return new Needs(
        estimate.usefulRanks(),
        estimate.mostRanks(),
        ranks -> Math.round(factor * estimate.heapBytes(ranks)),
        estimate.hasSpeaker(),
        (ranks, room) -> (long) (ofDisk * estimate.disk().bytes(ranks, (long) (room / ofDisk))));
  }
}
