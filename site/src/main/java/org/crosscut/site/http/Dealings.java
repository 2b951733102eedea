package org.crosscut.site.http;

import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;

/** The reply to {@code GET /v1/reconciliation}: one bank's side of its dealings with each bank. */
public record Dealings(String bank, List<Peer> peers) {
  /** Owned rows are paid to the peer; mirrored rows are paid by it. */
  public record Peer(
      String bank,
      long ownedRows,
      BigDecimal ownedAmount,
      long mirroredRows,
      BigDecimal mirroredAmount,
      Payees ownedPayees,
      Payees mirroredPayees) {}

  /**
   * A digest of who was paid, which is the same at both banks if they spell the payees alike.
   *
   * @param rows that it covers: all but those that a release before 0.3 saved
   */
  public record Payees(long rows, String digest) {
    public static Payees of(long rows, long digest) {
      return new Payees(rows, HexFormat.of().toHexDigits(digest));
    }
  }

  /** The dealings with that bank, which are none if it is not listed. */
  public Peer with(String other) {
    return peers.stream()
        .filter(peer -> peer.bank.equals(other))
        .findFirst()
        .orElse(
            new Peer(
                other, 0, BigDecimal.ZERO, 0, BigDecimal.ZERO, Payees.of(0, 0), Payees.of(0, 0)));
  }
}
