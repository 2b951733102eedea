package org.crosscut.bank.traces;

import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import org.crosscut.base.Unavailable;
import org.crosscut.site.node.Voter;

/**
 * Logs facts, from any voter.
 *
 * @param isUnexamined whether the log goes on from a copy, and has yet to learn what that lacks
 */
record Clerk(Voter<?, ?, ?> voter, BooleanSupplier isUnexamined) {
  /**
   * @throws Unavailable if they may or may not have been logged
   */
  TraceBook.Verdict log(long ageMillis, List<Fact> facts) {
    byte[] entry = new Entry(ageMillis, history(), Instant.now(), facts).encode();
    try {
      return TraceBook.Verdict.values()[voter.log().appendControl(entry).join()[0]];
    } catch (CompletionException e) {
      throw new Unavailable("the bank could not log this; it may yet take effect", e);
    }
  }

  private String history() {
    long loss = voter.state().lossId();
    return voter.log().lastOverrule().orElse("")
        + (loss == 0 ? "" : "/" + loss)
        + (isUnexamined.getAsBoolean() ? "?" : "");
  }
}
