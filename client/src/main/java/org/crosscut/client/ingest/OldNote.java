package org.crosscut.client.ingest;

import java.util.List;
import java.util.Optional;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.client.ingest.OldFingerprint.Sums;
import org.crosscut.ledger.Load;

/**
 * What release 0.3 left at a bank with a load, as far as it is still needed.
 *
 * <pre>
 * Note = "file2:" base64url(path:string loadId:u64 spelling:u64 Sums firstRow:u64 lastRow:u64
 *                           openings:ints landmarks:longs dateForm:u64 Exporter days:longs
 *                           bankRows:varint first:varint last:varint)
 * Sums = rows:varint transfers:u64 order:u64 others:u64 form:u64
 * Exporter = banks:u64 guessed:u8 dealings:longs
 * </pre>
 *
 * <p>A note that begins "file1:" has no days.
 *
 * @param spelling the start of its batches' keys
 * @param dateForm a digest of how its first row writes its date; 0 if it has none
 * @param bankRows how many of the file's rows are for this bank, which numbers only those
 * @param own the ones that this load saves; an earlier load had saved the rest before it began
 */
record OldNote(
    Load load,
    String path,
    long loadId,
    long spelling,
    Sums sums,
    long firstRow,
    long lastRow,
    long dateForm,
    Days days,
    long bankRows,
    Load.Rows own) {

  /** Empty if another program or release made the load. */
  static Optional<OldNote> of(Load load) {
    return Note.decode(load, "file2:", in -> read(load, in, true))
        .or(() -> Note.decode(load, "file1:", in -> read(load, in, false)));
  }

  List<Load.Rows> missing() {
    return load.missing(own);
  }

  private static OldNote read(Load load, ByteReader in, boolean hasDays) {
    String path = in.readString();
    long loadId = in.readLong();
    long spelling = in.readLong();
    Sums sums = new Sums(in.readVarLong(), in.readLong(), in.readLong(), in.readLong());
    in.skip(Long.BYTES);
    long firstRow = in.readLong();
    long lastRow = in.readLong();
    in.readInts();
    in.readLongs();
    long dateForm = in.readLong();
    in.skip(Long.BYTES + 1);
    in.readLongs();
    Days days = new Days(hasDays ? in.readLongs() : new long[0]);
    long bankRows = in.readVarLong();
    Load.Rows own = new Load.Rows(in.readVarLong(), in.readVarLong());
    return new OldNote(
        load, path, loadId, spelling, sums, firstRow, lastRow, dateForm, days, bankRows, own);
  }
}
