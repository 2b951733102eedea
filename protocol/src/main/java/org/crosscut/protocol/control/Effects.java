package org.crosscut.protocol.control;

import org.crosscut.protocol.RoundSpec;
import org.jspecify.annotations.Nullable;

/**
 * What a decider may see of its node and ask of it. No method blocks.
 *
 * @param <E> the site's events
 * @param <R> what its computation yields
 */
public interface Effects<E, R> {
  /** Tries to append the event to the site's log. It may be lost, or take effect much later. */
  void propose(E event);

  /** Sends a message that may be lost. */
  void signal(int site, Signal message);

  /** The same, in a call of its own, to a site with which there is to be no session. */
  default void leaveNote(int site, Signal.Members letter) {}

  /**
   * Begins the computation, calling off any other.
   *
   * @param since the number of the oldest attempt at the round whose messages are not void
   * @param accounts a guide to its size
   */
  void start(RoundSpec spec, AttemptId attempt, int since, long accounts);

  /** Calls off any computation, and frees what was kept for its round. */
  void stop();

  Work<R> work(AttemptId attempt);

  /** Whether only a message from another site can move the computation on. */
  default boolean isIdle() {
    return false;
  }

  /** What the computation has taken from other sites, also once it has ended. */
  Basis basis(AttemptId attempt);

  /**
   * The newest version of the site's state that each voter serves, or else marks its reads stale.
   */
  long sharedVersion();

  /** Whether no later leader can exist yet, so that the site's log has nothing that this lacks. */
  boolean isUnrivalled();

  /** The site's, by its log: see {@link org.crosscut.base.Levels}. */
  int level();

  /** This node's count of the round's bytes, which it began before it led. */
  Tally tally();

  /** For operators: the kind of trouble for which a bank now refuses every round, or null. */
  default void noteObjection(int bank, @Nullable String kind) {}

  /** How long ago a round's data last came from the site; {@link Long#MAX_VALUE} if never. */
  long millisSinceData(int site);

  /** Whether this node has a session with the site's leader. */
  boolean isConnected(int site);

  /** The bytes of all computations' messages that this node has ever let go. */
  long takenBytes();

  /**
   * Lets messages leave until {@link #takenBytes} would pass this. One that must wait causes a
   * step.
   */
  void allow(long bytes);

  /** The bytes that the computation has queued for other sites, and that have yet to leave. */
  long unsentBytes();
}
