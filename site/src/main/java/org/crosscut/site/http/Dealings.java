package org.crosscut.site.http;

import java.math.BigDecimal;
import java.util.List;

/** The reply to {@code GET /v1/reconciliation}: one bank's side of its dealings with each bank. */
public record Dealings(String bank, List<Peer> peers) {
  /** Owned rows are paid to the peer; mirrored rows are paid by it. */
  public record Peer(
      String bank,
      long ownedRows,
      BigDecimal ownedAmount,
      long mirroredRows,
      BigDecimal mirroredAmount) {}

  /** The dealings with that bank, which are none if it is not listed. */
  public Peer with(String other) {
    return peers.stream()
        .filter(peer -> peer.bank.equals(other))
        .findFirst()
        .orElse(new Peer(other, 0, BigDecimal.ZERO, 0, BigDecimal.ZERO));
  }
}
