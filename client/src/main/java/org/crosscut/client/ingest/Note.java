package org.crosscut.client.ingest;

import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.crosscut.base.Hashing;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;
import org.crosscut.client.ingest.Fingerprint.Sums;
import org.crosscut.ledger.Load;

/**
 * What {@code ingest} leaves at a bank with each {@link Load}.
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
 * @param bankRows how many of the file's rows are for this bank, which numbers only those
 * @param own the ones that this load saves; an earlier load had saved the rest before it began
 */
record Note(KnownFile file, long bankRows, Load.Rows own) {
  private static final String PREFIX = "file2:";
  private static final String FIRST_PREFIX = "file1:";

  /** Empty if another program made the load. */
  static Optional<Note> of(Load load) {
    boolean first = load.note().startsWith(FIRST_PREFIX);
    if (!first && !load.note().startsWith(PREFIX)) {
      return Optional.empty();
    }
    try {
      return Optional.of(read(load, first));
    } catch (FormatException | IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  private static Note read(Load load, boolean first) {
    var in = new ByteReader(Base64.getUrlDecoder().decode(load.note().substring(PREFIX.length())));
    KnownFile file =
        new KnownFile(
            in.readString(),
            in.readLong(),
            in.readLong(),
            new Sums(in.readVarLong(), in.readLong(), in.readLong(), in.readLong(), in.readLong()),
            in.readLong(),
            in.readLong(),
            Arrays.stream(in.readInts()).boxed().toList(),
            readLongs(in),
            in.readLong(),
            new Exporter(in.readLong(), in.readBoolean(), readLongs(in)),
            first ? Days.UNKNOWN : new Days(readLongs(in)));
    return new Note(file, in.readVarLong(), new Load.Rows(in.readVarLong(), in.readVarLong()));
  }

  /** A load with nothing saved yet. Its id does not depend on the file's path or spelling. */
  Load newLoad() {
    Sums sums = file.sums();
    ByteWriter out = new ByteWriter().writeString(file.path()).writeLong(file.loadId());
    out.writeLong(file.spelling());
    out.writeVarLong(sums.rows()).writeLong(sums.transfers()).writeLong(sums.order());
    out.writeLong(sums.others()).writeLong(sums.form());
    out.writeLong(file.firstRow()).writeLong(file.lastRow());
    out.writeInts(file.openings().stream().mapToInt(Integer::intValue).toArray());
    writeLongs(out, file.landmarks());
    Exporter exporter = file.exporter();
    out.writeLong(file.dateForm()).writeLong(exporter.banks()).writeBoolean(exporter.guessed());
    writeLongs(out, exporter.dealings());
    writeLongs(out, file.days().words());
    out.writeVarLong(bankRows).writeVarLong(own.first()).writeVarLong(own.last());
    HexFormat hex = HexFormat.of();
    String id =
        hex.toHexDigits(sums.order())
            + hex.toHexDigits(Hashing.mix(file.loadId(), sums.transfers(), sums.others()));
    return new Load(
        id, PREFIX + Base64.getUrlEncoder().encodeToString(out.toArray()), 0, 0, List.of());
  }

  private static List<Long> readLongs(ByteReader in) {
    return Arrays.stream(in.readLongs()).boxed().toList();
  }

  private static void writeLongs(ByteWriter out, List<Long> values) {
    out.writeLongs(values.stream().mapToLong(Long::longValue).toArray());
  }
}
