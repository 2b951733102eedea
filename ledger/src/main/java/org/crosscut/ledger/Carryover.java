package org.crosscut.ledger;

import java.util.List;

/**
 * The way in for data that an earlier release stored. {@link Ledger#carryOver} gives one for an
 * empty ledger. Restore the {@link Books}' ages before adding keys.
 */
public final class Carryover {
  private final LedgerState state;

  Carryover(LedgerState state) {
    this.state = state;
  }

  public Books books() {
    return state.books;
  }

  /**
   * A key, which keeps its reply for a week of proven time after the newest key's position.
   *
   * @param keyDigest 12 bytes of its SHA-256; each may be given once
   * @param position where its week began
   */
  public void key(byte[] keyDigest, long bodyDigest, Receipt receipt, long position) {
    state.keys.add(keyDigest, new Verdict.Saved(bodyDigest, receipt), position);
  }

  /** Both lists are by bank. */
  public void peers(List<PeerTotals> totals, List<Payees> payees) {
    state.peers.set(totals, payees);
  }

  public void currency(String code) {
    state.adoptCurrency(code);
  }

  public void watermark(Watermark watermark) {
    state.watermark = watermark;
  }

  /** A load whose offsets a feed may send again. */
  public void stream(Load stream) {
    state.loads.addStream(stream);
  }

  /** Says that a bin has owned rows with no names, which no file can be compared with. */
  public void unnamedRows(int bin, long rows) {
    state.ways.add(
        new Ways.Use(
            Bins.UNDATED,
            Way.EARLIER_RELEASE,
            Terms.EARLIER_RELEASE,
            rows,
            0,
            Integer.MAX_VALUE,
            bin,
            0,
            true));
    state.ways.addFeed(Terms.DEFAULT_SOURCE, Way.EARLIER_RELEASE);
  }
}
