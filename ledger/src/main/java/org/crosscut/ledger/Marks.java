package org.crosscut.ledger;

import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;
import org.crosscut.ledger.marks.Clue;
import org.crosscut.ledger.marks.ReferenceKey;

/**
 * What a batch's sender wants to know its rows by, and the terms on which it found them new. The
 * bank finds a row by its digest, as one of some {@link Twins}, and does not read its mark.
 *
 * <pre>
 * Marks = basis:string reliesOn:varint width:u8 (digest:u64 mark:u8{width})* key:u64*
 * </pre>
 *
 * <p>Each row has a digest and a mark, and may have further digests with none, its keys. A batch
 * that comes without marks may get some from the bank's {@code FeedMarker}. Their basis is then
 * {@code "feed " base64(Clues)}.
 *
 * @param basis the {@link Holdings#basis} that the rows were compared with
 * @param reliesOn the position of the oldest load for whose sake the sender left rows out, or 0.
 *     The bank remembers it, and later ones with marks, while this load is in the graph.
 * @param rows the digests, marks and keys
 */
public record Marks(String basis, long reliesOn, int width, byte[] rows) {
  private static final String OF_FEED = "feed ";

  static Marks ofFeed(List<Clue> clues, byte[] rows) {
    ByteWriter out = new ByteWriter();
    Clue.write(clues, out);
    String basis = OF_FEED + Base64.getEncoder().encodeToString(out.toArray());
    return new Marks(basis, 0, Integer.BYTES * clues.size(), rows);
  }

  boolean areOfFeed() {
    return basis.startsWith(OF_FEED);
  }

  byte[] cluesOfFeed() {
    return Base64.getDecoder().decode(basis.substring(OF_FEED.length()));
  }

  /** The digests and marks of a batch of so many rows. */
  byte[] withoutKeys(int count) {
    int end = count * (Long.BYTES + width);
    return end == rows.length ? rows : Arrays.copyOf(rows, end);
  }

  byte[] keys(int count) {
    return Arrays.copyOfRange(rows, count * (Long.BYTES + width), rows.length);
  }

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
      long keyBytes = marks.rows.length - part.rows().count() * (Long.BYTES + marks.width);
      if (marks.areOfFeed()) {
        throw new BadBatch("no bank gives such a basis");
      }
      if (keyBytes < 0
          || keyBytes % Long.BYTES != 0
          || keyBytes / Long.BYTES > ReferenceKey.FIELDS * part.rows().count()) {
        throw new BadBatch("the batch must have one mark for each of its rows");
      }
    } catch (FormatException e) {
      throw new BadBatch("the batch's marks cannot be read: " + e.getMessage());
    }
  }
}
