package org.crosscut.ledger;

import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;

/**
 * What a batch's sender wants to know its rows by, and the terms on which it found them new. The
 * bank finds a row by its digest, as one of some {@link Twins}, and does not read its mark.
 *
 * <pre>
 * Marks = basis:string reliesOn:varint width:u8 (digest:u64 mark:u8{width})*    one for each row
 * </pre>
 *
 * @param basis the {@link Holdings#basis} that the rows were compared with
 * @param reliesOn the position of the oldest load for whose sake the sender left rows out, or 0.
 *     The bank remembers it, and later ones with marks, while this load is in the graph.
 * @param rows the digests and marks
 */
public record Marks(String basis, long reliesOn, int width, byte[] rows) {
  public byte[] encode() {
    ByteWriter out = new ByteWriter(rows.length + 128).writeString(basis).writeVarLong(reliesOn);
    return out.writeByte(width).writeRaw(rows, 0, rows.length).toArray();
  }

  static Marks decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new Marks(in.readString(), in.readVarLong(), in.readByte(), in.readRaw(in.remaining()));
  }

  /** Refuses bytes that are not the marks of all rows of that part of a load. */
  static void check(byte[] bytes, Load.Part part) {
    try {
      Marks marks = decode(bytes);
      if (marks.rows.length != part.rows().count() * (Long.BYTES + marks.width)) {
        throw new BadBatch("the batch must have one mark for each of its rows");
      }
    } catch (FormatException e) {
      throw new BadBatch("the batch's marks cannot be read: " + e.getMessage());
    }
  }
}
