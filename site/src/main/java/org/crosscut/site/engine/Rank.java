package org.crosscut.site.engine;

import java.util.Optional;
import java.util.function.Supplier;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Team;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;

/**
 * What a {@link Computation} is given for one attempt.
 *
 * @param team of the ranks with the same part
 * @param survivors after a failure, a new team of the ranges that remain, if any has left for good
 * @param untilDeserted the courier, but its waits end when one leaves, since an answer may need a
 *     message that it was to send
 * @param progress logs each stage's cost here, and at rank 0 also tells the site's leader
 * @param brief from {@link Role#brief}
 * @param roomBytes the heap that it may fill here, on which no message may depend
 */
public record Rank(
    RoundSpec spec,
    Part part,
    Team team,
    Supplier<Optional<Team>> survivors,
    Courier untilDeserted,
    Courier courier,
    Voters voters,
    Progress progress,
    byte[] brief,
    long roomBytes) {
  /** The site's voters, as one service. */
  @FunctionalInterface
  public interface Voters {
    /**
     * The first answer of any of them, beginning with this node if it is one. Any thread may ask.
     *
     * @param turn spreads the calls of other nodes over the voters
     */
    byte[] ask(int turn, String method, byte[] request);
  }
}
