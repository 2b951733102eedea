package org.crosscut.protocol.control;

/** The protocol's time limits, and the promises that set them. */
public final class Timing {
  /** How often a site repeats itself when nothing changes. */
  public static final long HEARTBEAT_MILLIS = 1000;

  /**
   * The same, in a round whose heartbeats have begun to weigh on its bound. The limits below count
   * from the last signal, so none is reached later, but a shorter stall reaches them.
   */
  static final long SPARING_MILLIS = 3000;

  /** How often a bank and a hub that does not publish repeat themselves. */
  static final long STANDBY_MILLIS = 2000;

  /** Silence that marks clusterings stale. The news needs the rest of the promised 10 s. */
  public static final long UNREACHABLE_MILLIS = 6000;

  /** Silence that ends a round: longer than an election, shorter than the promised 15 s. */
  public static final long OUTAGE_MILLIS = 13_000;

  /** A link that has carried no data for this long would have let a live site's signal pass. */
  static final long DRAINED_MILLIS = 4000;

  /** How long a proposed event may stay unapplied before it is proposed again. */
  static final long PROPOSE_AGAIN_MILLIS = 1000;

  /** How long a piece of an outcome may take, on a slow link too, before it is asked for again. */
  static final long FETCH_AGAIN_MILLIS = 2000;

  /** The least time between attempts, so that one fault seen by several sites costs one attempt. */
  static final long ATTEMPT_GAP_MILLIS = 250;

  /** How long sites that are all prepared wait for the last messages that would confirm them. */
  static final long CONFIRMATION_MILLIS = 10_000;

  /** How long a bank that can be heard may take to log a step, or to store an outcome. */
  static final long STORING_MILLIS = 30_000;

  /** By then a bank has either heard of a commit, or marked its reads stale for not hearing. */
  static final long MARKED_MILLIS = UNREACHABLE_MILLIS + 3 * HEARTBEAT_MILLIS;

  /** How long a new leader listens before it gives up on a site, whatever it was told of it. */
  static final long LISTENING_MILLIS = 2000;

  /** How long every site may be starved at once: time for any message to be sent once more. */
  static final long DEADLOCK_MILLIS = 30_000;

  /** How long two sites in touch may list other members, before that is a trouble. */
  static final long DISCORD_MILLIS = 2500;

  static long beatMillis(boolean sparing) {
    return sparing ? SPARING_MILLIS : HEARTBEAT_MILLIS;
  }

  private Timing() {}
}
