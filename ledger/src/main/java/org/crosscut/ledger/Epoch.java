package org.crosscut.ledger;

import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * A day of logging: the batches from one position of the log to another.
 *
 * <pre>
 * Epoch = first:varint last:varint lastMillis:zigzag ownsRows:u8 dated:varint datedMillis:zigzag
 * </pre>
 *
 * @param lastMillis the latest date of its batches, which says when the next epoch begins
 * @param dated the position that gives it its age: of its last owned rows, if it has any
 * @param datedMillis the date there, and once that has been checked the time by {@link Dates}
 */
public record Epoch(
    long first, long last, long lastMillis, boolean ownsRows, long dated, long datedMillis) {

  static Epoch of(long position, long dateMillis) {
    return new Epoch(position, position, dateMillis, false, position, dateMillis);
  }

  Epoch with(long position, long dateMillis) {
    Epoch longer =
        new Epoch(first, position, Math.max(lastMillis, dateMillis), ownsRows, dated, datedMillis);
    return ownsRows ? longer : longer.datedAt(position, dateMillis);
  }

  /** Its last batch, of this date, has owned rows. */
  Epoch owning(long dateMillis) {
    return new Epoch(first, last, lastMillis, true, last, dateMillis);
  }

  Epoch datedAt(long position, long millis) {
    return new Epoch(first, last, lastMillis, ownsRows, position, millis);
  }

  void write(ByteWriter out) {
    out.writeVarLong(first).writeVarLong(last).writeSignedVarLong(lastMillis);
    out.writeBoolean(ownsRows).writeVarLong(dated).writeSignedVarLong(datedMillis);
  }

  static Epoch read(ByteReader in) {
    return new Epoch(
        in.readVarLong(),
        in.readVarLong(),
        in.readSignedVarLong(),
        in.readBoolean(),
        in.readVarLong(),
        in.readSignedVarLong());
  }
}
