package org.crosscut.protocol.control;

import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * All that one voter knows of the current round's bytes. A site's voters keep telling each other
 * theirs, and banks tell the hub, so a count outlives the node that made it. Thread-safe.
 */
public final class Tally {
  /**
   * What one voter tells another.
   *
   * @param ageMillis how long ago the count began, so that no two clocks need to agree
   * @param mostVertices the least upper bound on the round's vertices that is known, if any is
   * @param leastVertices how many it is sure to have
   */
  public record Count(
      long round,
      long ageMillis,
      Traffic traffic,
      @Nullable Long mostVertices,
      long leastVertices) {}

  private final LongFunction<Traffic> meter;
  private final long process;
  private long round;
  private long over;
  private long beganMillis;
  private Traffic known = Traffic.NONE;
  private @Nullable Long mostVertices;
  private long leastVertices;
  private long ownVertices;
  private @Nullable Long idleMillis;

  /** {@code meter} gives the bytes through this voter's own gateway since a moment. */
  public Tally(LongFunction<Traffic> meter) {
    this(meter, ThreadLocalRandom.current().nextLong());
  }

  Tally(LongFunction<Traffic> meter, long process) {
    this.meter = meter;
    this.process = process;
  }

  /** Names the process whose meter this reads. */
  long process() {
    return process;
  }

  /** What this voter's own gateway has sent in the round, while that is being counted. */
  synchronized long sentHere(long ofRound, int site) {
    return ofRound == round && round > over ? meter.apply(beganMillis).sentBy(site) : 0;
  }

  synchronized void sentAtLeast(long ofRound, int site, long bytes) {
    if (ofRound == round && round > over) known = known.with(Traffic.atLeast(site, bytes));
  }

  /** Takes the count of this site's leader, which has none between rounds. */
  public synchronized void follow(@Nullable Count leaders, long nowMillis) {
    if (leaders == null) idleMillis = nowMillis;
    learn(leaders, nowMillis);
  }

  /** How long ago a leader last told this voter that no round ran, if one has. */
  synchronized Optional<Long> millisSinceIdle(long nowMillis) {
    return Optional.ofNullable(idleMillis).map(then -> Math.max(0, nowMillis - then));
  }

  public synchronized void learn(@Nullable Count heard, long nowMillis) {
    if (heard == null || heard.round < round) {
      return;
    }
    if (heard.round > round) {
      round = heard.round;
      beganMillis = Long.MAX_VALUE;
      known = Traffic.NONE;
      mostVertices = null;
      leastVertices = 0;
      ownVertices = 0;
    }
    // A message that was held up makes the round look younger than it is.
    beganMillis = Math.min(beganMillis, nowMillis - heard.ageMillis);
    known = known.with(heard.traffic);
    if (heard.mostVertices != null) limitVertices(round, heard.mostVertices);
    vouch(round, heard.leastVertices);
  }

  /** Notes that the round has at least so many vertices, which set the bound on its bytes. */
  public synchronized void vouch(long ofRound, long vertices) {
    if (ofRound == round) leastVertices = Math.max(leastVertices, vertices);
  }

  /** The same, of this bank's own accounts. The hub adds those up. */
  public synchronized void vouchOwn(long ofRound, long vertices) {
    if (ofRound == round) ownVertices = Math.max(ownVertices, vertices);
  }

  public synchronized long ownVertices(long ofRound) {
    return ofRound == round ? ownVertices : 0;
  }

  synchronized long leastVertices(long ofRound) {
    if (ofRound != round) return 0;
    return mostVertices == null ? leastVertices : Math.min(leastVertices, mostVertices);
  }

  /** Notes that the round has at most so many vertices, so that one which cannot fit ends soon. */
  public synchronized void limitVertices(long ofRound, long vertices) {
    if (ofRound == round && (mostVertices == null || vertices < mostVertices)) {
      mostVertices = vertices;
    }
  }

  synchronized @Nullable Long mostVertices(long ofRound) {
    return ofRound == round ? mostVertices : null;
  }

  /** Stops counting for this round and those before it. */
  public synchronized void end(long endedRound) {
    over = endedRound;
  }

  /** Null between rounds. */
  public synchronized @Nullable Count count(long nowMillis) {
    return round <= over
        ? null
        : new Count(round, nowMillis - beganMillis, traffic(), mostVertices, leastVertices(round));
  }

  synchronized Traffic traffic() {
    if (round > over) {
      known = known.with(meter.apply(beganMillis));
    }
    return known;
  }
}
