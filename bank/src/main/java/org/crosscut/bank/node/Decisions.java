package org.crosscut.bank.node;

import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.crosscut.base.Levels;
import org.crosscut.base.Unavailable;
import org.crosscut.site.node.Voter;

/**
 * Logs what analysts decide. An entry names the note that it erases, and the log leaves it out if
 * another stands there by then. The call is then judged again.
 */
final class Decisions {
  private static final long PATIENCE_SECONDS = 5;

  /** Looks at what stands now, and may refuse. */
  interface Judge {
    /**
     * The entry to log, or none if all is as the caller wants it.
     *
     * @param guarded whether the site's level allows entries that name what they erase
     */
    Optional<byte[]> entry(boolean guarded);
  }

  private final Voter<?, ?, ?> voter;

  /** Below that level, this is all that keeps two calls apart. */
  private final ReentrantLock turn = new ReentrantLock(true);

  Decisions(Voter<?, ?, ?> voter) {
    this.voter = voter;
  }

  /** What applying an entry answers. */
  static byte[] reply(boolean applied) {
    return new byte[applied ? 0 : 1];
  }

  /** Returns once this voter has applied the decision. */
  void make(Judge judge) {
    voter.log().awaitCurrent();
    if (!voter.level().allows(Levels.GUARDS) && madeInTurn(judge)) return;
    boolean done = false;
    while (!done) done = judge.entry(true).map(this::log).orElse(true);
  }

  /** False if the level has risen meanwhile. */
  private boolean madeInTurn(Judge judge) {
    try {
      if (!turn.tryLock(PATIENCE_SECONDS, TimeUnit.SECONDS)) {
        throw new Unavailable("the bank has yet to log earlier decisions");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("this node is stopping", e);
    }
    try {
      return !voter.level().allows(Levels.GUARDS) && judge.entry(false).map(this::log).orElse(true);
    } finally {
      turn.unlock();
    }
  }

  private boolean log(byte[] entry) {
    byte[] reply;
    try {
      reply = voter.log().appendControl(entry).join();
    } catch (CompletionException e) {
      throw new Unavailable("the bank could not log this; it may yet take effect", e);
    }
    voter.log().awaitCurrent();
    return reply.length == 0;
  }
}
