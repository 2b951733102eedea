package org.crosscut.ledger;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.store.Decimal;

/**
 * The rows that this bank has saved with one bank at the other end, and their exact sums. They
 * count from the start of the log, whatever has left the window, so when both feeds are whole, what
 * A owns toward B equals what B has mirrored from A.
 *
 * <pre>
 * List = count:varint (bank:varint ownedRows:varint Decimal mirroredRows:varint Decimal){count}
 * </pre>
 *
 * @param bank the other end; this bank's own number for its inner transfers
 */
public record PeerTotals(
    int bank,
    long ownedRows,
    BigDecimal ownedAmount,
    long mirroredRows,
    BigDecimal mirroredAmount) {

  static PeerTotals zero(int bank) {
    return new PeerTotals(bank, 0, BigDecimal.ZERO, 0, BigDecimal.ZERO);
  }

  public PeerTotals plus(PeerTotals more) {
    return new PeerTotals(
        bank,
        ownedRows + more.ownedRows,
        ownedAmount.add(more.ownedAmount),
        mirroredRows + more.mirroredRows,
        mirroredAmount.add(more.mirroredAmount));
  }

  static void write(List<PeerTotals> peers, ByteWriter out) {
    out.writeVarInt(peers.size());
    for (PeerTotals peer : peers) {
      Decimal.writeValue(out.writeVarInt(peer.bank).writeVarLong(peer.ownedRows), peer.ownedAmount);
      Decimal.writeValue(out.writeVarLong(peer.mirroredRows), peer.mirroredAmount);
    }
  }

  static List<PeerTotals> read(ByteReader in) {
    List<PeerTotals> peers = new ArrayList<>();
    for (int left = in.readVarInt(); left > 0; left--) {
      peers.add(
          new PeerTotals(
              in.readVarInt(),
              in.readVarLong(),
              Decimal.readValue(in),
              in.readVarLong(),
              Decimal.readValue(in)));
    }
    return List.copyOf(peers);
  }
}
