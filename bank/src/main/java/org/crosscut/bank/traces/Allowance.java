package org.crosscut.bank.traces;

import java.util.function.IntSupplier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.control.SiteState;
import org.crosscut.site.node.Voter;

/**
 * How many bytes a bank's traces may send. They count towards the next round's, and must leave that
 * room: all banks together use at most half of its bound. So the allowance begins again only after
 * a round, whether that is published or refused.
 *
 * @param accounts how many the ledger knows, which are about as sure to be vertices
 */
record Allowance(Voter<?, ?, ?> voter, TraceBook book, IntSupplier accounts) {
  /**
   * What was sent since a round was over.
   *
   * @param owed the bytes that the next round must count, besides those that it meters
   * @param bytes all, those during that round included
   */
  record Use(long afterRound, long owed, long bytes) {
    static final Use NONE = new Use(0, 0, 0);

    Use plus(Fact.Spent spent) {
      long round = spent.afterRound();
      return new Use(round, owedAfter(round) + spent.between(), bytesAfter(round) + spent.bytes());
    }

    long owedAfter(long round) {
      return round == afterRound ? owed : 0;
    }

    long bytesAfter(long round) {
      return round == afterRound ? bytes : 0;
    }
  }

  long bytesLeft() {
    return wholeBytes() - book.use().bytesAfter(voter.state().newestRoundOver());
  }

  /** The last quarter is for the traces that are under way. */
  boolean admitsAStart() {
    return bytesLeft() > wholeBytes() / 4;
  }

  private long wholeBytes() {
    SiteState state = voter.state();
    long vertices =
        Math.max(accounts.getAsInt(), state.latest().map(c -> c.manifest().vertices()).orElse(0L));
    // The bound shrinks as epsilon grows, and the next round may have the default or the last
    // one's.
    double epsilon =
        Math.max(
            RoundSpec.DEFAULT_EPSILON, state.latest().map(c -> c.manifest().epsilon()).orElse(0.0));
    long share =
        RoundSpec.growingBytes(vertices, epsilon) / voter.members().numbers().size()
            + RoundSpec.OVERHEAD_BYTES_A_BANK;
    return share / 2;
  }

  /** It never waits. */
  long owedBytes() {
    return book.use().owedAfter(voter.state().newestRoundOver());
  }
}
