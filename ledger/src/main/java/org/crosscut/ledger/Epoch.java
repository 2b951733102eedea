package org.crosscut.ledger;

import java.math.BigDecimal;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.store.Decimal;

/**
 * A stretch of the log that leaves the {@link Window} whole.
 *
 * <pre>
 * Epoch = first:varint last:varint lastMillis:zigzag transfers:varint amount:Decimal
 *         dated:varint datedMillis:zigzag                    not before version 5
 * </pre>
 *
 * @param lastMillis the latest date of its batches, which says when the next epoch begins
 * @param dated the position that gives it its age: of its last own transfers, if it has any
 * @param datedMillis the date there, and once that has been checked the time by {@link Dates}
 */
record Epoch(
    long first,
    long last,
    long lastMillis,
    long transfers,
    BigDecimal amount,
    long dated,
    long datedMillis) {

  static Epoch of(long position, long dateMillis, long transfers, BigDecimal amount) {
    return new Epoch(position, position, dateMillis, transfers, amount, position, dateMillis);
  }

  Epoch join(Epoch later) {
    Epoch dating = later.transfers > 0 || transfers == 0 ? later : this;
    return new Epoch(
        first,
        later.last,
        Math.max(lastMillis, later.lastMillis),
        transfers + later.transfers,
        amount.add(later.amount),
        dating.dated,
        dating.datedMillis);
  }

  /** As releases before 0.4 joined them, when mirrors too gave an epoch its age. */
  Epoch joinAsBefore(Epoch later) {
    Epoch both = join(later);
    return both.datedAt(both.last, both.lastMillis);
  }

  Epoch datedAt(long position, long millis) {
    return new Epoch(first, last, lastMillis, transfers, amount, position, millis);
  }

  void write(ByteWriter out) {
    out.writeVarLong(first).writeVarLong(last).writeSignedVarLong(lastMillis);
    Decimal.writeValue(out.writeVarLong(transfers), amount);
    out.writeVarLong(dated).writeSignedVarLong(datedMillis);
  }

  static Epoch read(ByteReader in, int version) {
    long first = in.readVarLong();
    long last = in.readVarLong();
    long lastMillis = in.readSignedVarLong();
    return new Epoch(
        first,
        last,
        lastMillis,
        in.readVarLong(),
        Decimal.readValue(in),
        version < 5 ? last : in.readVarLong(),
        version < 5 ? lastMillis : in.readSignedVarLong());
  }
}
