package org.crosscut.bank.node;

import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.crosscut.base.Unavailable;
import org.crosscut.site.node.Voter;

/**
 * Logs what analysts decide. An entry names the note that it erases, and the log leaves it out if
 * another stands there by then. The call is then judged again.
 */
final class Decisions {

  /** Looks at what stands now, and may refuse. */
  interface Judge {
    /** The entry to log, or none if all is as the caller wants it. */
    Optional<byte[]> entry();
  }

  private final Voter<?, ?, ?> voter;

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

    boolean done = false;
    while (!done) done = judge.entry().map(this::log).orElse(true);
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
