package org.crosscut.net.raft;

/**
 * Whether a voter's state is current. It becomes so by applying all that a confirmed leader has
 * committed, and stops being so after a silence in which much could have been missed.
 */
final class Contact {
  private final long timeoutNanos;
  private long heardNanos;
  private boolean doubted;
  private boolean caughtUp;

  /** Counts lapses, so that a barrier which began before one does not end it. */
  private long lapses;

  Contact(LogConfig config) {
    timeoutNanos = config.contactTimeout().toNanos();
    heardNanos = System.nanoTime() - timeoutNanos - 1;
  }

  /** A leader has spoken, or this voter leads. */
  synchronized void heard() {
    if (silent()) lapse();
    heardNanos = System.nanoTime();
    doubted = false;
  }

  /** A call to the leader failed. Later requests had better wait for news than fail too. */
  synchronized void doubtLeader() {
    doubted = true;
  }

  synchronized boolean leaderSeemsAlive() {
    return !doubted && !silent();
  }

  synchronized boolean caughtUp() {
    return caughtUp && !silent();
  }

  synchronized void lapse() {
    caughtUp = false;
    lapses++;
  }

  /** Call before a read barrier, and run the result if that succeeds. */
  synchronized Runnable beginCatchingUp() {
    long lapsesBefore = lapses;
    return () -> finishCatchingUp(lapsesBefore);
  }

  private synchronized void finishCatchingUp(long lapsesBefore) {
    caughtUp |= lapses == lapsesBefore;
  }

  private boolean silent() {
    return System.nanoTime() - heardNanos > timeoutNanos;
  }
}
