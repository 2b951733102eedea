package org.crosscut.bank.flows;

import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.flows.FlowList;

/**
 * How many links a bank keeps at each step. These bound its heap and its bytes by its accounts,
 * whatever they have paid.
 *
 * @param accounts its own that have payments, or fewer where bytes are scarce
 */
record Quotas(int accounts) {
  /** A round whose bound allows less than this for an account has its quotas cut in proportion. */
  private static final double AMPLE_BYTES_AN_ACCOUNT = 48;

  /** So many live links are no matter for any heap. */
  private static final int AFFORDABLE_LINKS = 1 << 19;

  static final int FEWEST_PEERS = 8;

  static Quotas of(RoundSpec spec, int active) {
    long all = Math.max(1, (long) active * spec.banks().size());
    double bytes = (double) RoundSpec.growingBytes(all, spec.epsilon()) / all;
    return new Quotas((int) (active * Math.min(1, bytes / AMPLE_BYTES_AN_ACCOUNT)));
  }

  /** To peers, for each list and direction. One costs about five bytes in all. */
  int named(int list) {
    if (list == FlowList.BUSY.ordinal()) return accounts / 16;
    return Math.max(accounts / 16, Math.min(accounts / 10, AFFORDABLE_LINKS));
  }

  /** The peers that it names links to. One costs about a kilobyte, however few those are. */
  int peers() {
    return FEWEST_PEERS + accounts / 1000;
  }

  /** The live links between its own accounts, for each list. */
  int inner() {
    return accounts / 16;
  }

  /** The links that its accounts pay and the hub gets, for all lists together. This is promised. */
  int submitted() {
    return accounts / 50;
  }

  /** The main list's part of those. */
  int main() {
    return accounts / 80;
  }

  /** The links of watched accounts that are followed. */
  int watched() {
    return accounts / 200;
  }

  /** The links that a {@link Tracing} shows to one peer: no more than the hub may get. */
  int answered() {
    return submitted();
  }
}
