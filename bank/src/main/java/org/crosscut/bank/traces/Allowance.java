package org.crosscut.bank.traces;

import java.util.function.IntSupplier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.control.SiteState;
import org.crosscut.site.node.Voter;

/**
 * How many bytes a bank's traces may send. They count towards the next round's, and must leave that
 * room: all banks together use at most half of its bound. The allowance begins again after each
 * round, and after a day, since stolen money does not wait for a round that nobody asks for.
 *
 * @param accounts how many the ledger knows, which are about as sure to be vertices
 */
record Allowance(Voter<?, ?, ?> voter, TraceBook book, IntSupplier accounts) {
  /**
   * What was sent since a round was over.
   *
   * @param owed the bytes that the next round must count, besides those that it meters
   * @param bytes all since {@code dayMillis}
   */
  record Use(long afterRound, long owed, long bytes, long dayMillis) {
    static final Use NONE = new Use(0, 0, 0, 0);

    Use plus(Fact.Spent spent, long nowMillis) {
      long round = spent.afterRound();
      long before = bytesAt(round, nowMillis);
      return new Use(
          round,
          owedAfter(round) + spent.between(),
          before + spent.bytes(),
          before == 0 ? nowMillis : dayMillis);
    }

    long owedAfter(long round) {
      return round == afterRound ? owed : 0;
    }

    long bytesAt(long round, long nowMillis) {
      return round == afterRound && nowMillis - dayMillis < TraceBook.DAY_MILLIS ? bytes : 0;
    }
  }

  long bytesLeft() {
    return wholeBytes() - book.use().bytesAt(voter.state().newestRoundOver(), book.ageMillis());
  }

  /** The last quarter is for the traces that are under way. */
  boolean admitsAStart() {
    return bytesLeft() > wholeBytes() / 4;
  }

  private long wholeBytes() {
    SiteState state = voter.state();
    long vertices =
        Math.max(accounts.getAsInt(), state.latest().map(c -> c.manifest().vertices()).orElse(0L));
    long share =
        RoundSpec.growingBytes(vertices, RoundSpec.DEFAULT_EPSILON)
                / voter.members().numbers().size()
            + RoundSpec.OVERHEAD_BYTES_A_BANK;
    return share / 2;
  }

  /** It never waits. */
  long owedBytes() {
    return book.use().owedAfter(voter.state().newestRoundOver());
  }
}
