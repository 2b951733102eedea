package org.crosscut.ledger;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.NameTable;
import org.jspecify.annotations.Nullable;

/**
 * What a bank keeps under the name of a row with no id: its copies, in lots that one source has put
 * in one bin, the newest first.
 *
 * <pre>
 * Value = Lot (bin:varint Lot)*                     the first lot's bin is that of the name's shelf
 * Lot   = copies:varint [banks:varint] [source:varint [amount:Decimal]]
 * </pre>
 *
 * <p>Only a payment with a non-member has the banks and the amount. A value of release 0.5 ends
 * before the source.
 */
final class Copies {
  /** So many lots fit in a value, whatever their numbers. */
  private static final int SURELY_FIT = 4;

  /**
   * @param banks how many had joined at the time
   * @param source its {@linkplain Sources#numberOf number}, or {@link Sources#UNKNOWN}
   * @param amount as it was saved, since another load may convert it at another rate
   */
  record Lot(int copies, int bin, int banks, int source, @Nullable BigDecimal amount) {
    Lot plus(int more) {
      return new Lot(copies + more, bin, banks, source, amount);
    }

    private boolean isLike(Lot other) {
      return banks == other.banks && source == other.source && Objects.equals(amount, other.amount);
    }
  }

  private final boolean outside;
  private final List<Lot> lots = new ArrayList<>(1);

  Copies(boolean outside) {
    this.outside = outside;
  }

  Copies read(ByteReader in, int firstBin) {
    while (in.remaining() > 0) {
      int bin = lots.isEmpty() ? firstBin : in.readVarInt();
      int copies = in.readVarInt();
      int banks = outside ? in.readVarInt() : 0;
      int source = in.remaining() > 0 ? in.readVarInt() : Sources.UNKNOWN;
      BigDecimal amount = outside && source != Sources.UNKNOWN ? Decimal.readValue(in) : null;
      lots.add(new Lot(copies, bin, banks, source, amount));
    }
    return this;
  }

  ByteWriter write(ByteWriter out) {
    for (int at = 0; at < lots.size(); at++) {
      Lot lot = lots.get(at);
      if (at > 0) out.writeVarInt(lot.bin);
      write(lot, outside, out);
    }
    return out;
  }

  /** By itself, this is the value of a name that has only that lot. */
  static void write(Lot lot, boolean outside, ByteWriter out) {
    out.writeVarInt(lot.copies);
    if (outside) out.writeVarInt(lot.banks);
    out.writeVarInt(lot.source);
    if (lot.amount != null) Decimal.writeValue(out, lot.amount);
  }

  int newestBin() {
    return lots.getFirst().bin;
  }

  int count(Predicate<Lot> wanted) {
    int count = 0;
    for (Lot lot : lots) count += wanted.test(lot) ? lot.copies : 0;
    return count;
  }

  /** Takes out up to so many of the wanted copies, the oldest first, and returns them. */
  List<Lot> take(int most, Predicate<Lot> wanted) {
    List<Lot> taken = new ArrayList<>();
    for (int at = lots.size() - 1, left = most; at >= 0 && left > 0; at--) {
      Lot lot = lots.get(at);
      int some = wanted.test(lot) ? Math.min(left, lot.copies) : 0;
      if (some > 0) taken.add(lot.plus(some - lot.copies));
      lots.set(at, lot.plus(-some));
      left -= some;
    }
    return taken;
  }

  /** Where the value has no more room, the oldest copies count with a newer lot. */
  void add(Lot lot, IntPredicate isErased) {
    lots.removeIf(each -> each.copies == 0);
    boolean joins = !lots.isEmpty() && newestBin() == lot.bin && lots.getFirst().isLike(lot);
    lots.addFirst(joins ? lot.plus(lots.removeFirst().copies) : lot);
    while (lots.size() > SURELY_FIT
        && write(new ByteWriter()).size() > NameTable.MOST_VALUE_BYTES) {
      Lot oldest = lots.removeLast();
      if (isErased.test(oldest.bin)) continue;
      int at = lots.size() - 1;
      while (at > 0 && !lots.get(at).isLike(oldest)) at--;
      lots.set(at, lots.get(at).plus(oldest.copies));
    }
  }
}
