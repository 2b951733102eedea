package org.crosscut.ledger;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.marks.RowDigest;
import org.crosscut.ledger.store.RowTable;
import org.crosscut.ledger.store.Scratch;

/**
 * The {@link Marks} of the newest rows that feeds have posted. No reply of the log depends on them.
 * One thread at a time calls it. Its part of a checkpoint, and a row's value in the table:
 *
 * <pre>
 * PostedRows = count:varint (clues:bytes rows:varint){count} RowTable
 * Value      = mark:u32* feed:u32          the feed is a hash of its clues; a key has no value
 * </pre>
 */
final class PostedRows {
  /** Feeds may post for ever, but each checkpoint must name all files. */
  private static final int MOST_FILES = 2048;

  private static final int MOST_FEEDS = 4096;

  private final RowTable table;
  private final Map<Integer, Feed> feeds = new LinkedHashMap<>();

  PostedRows(Scratch scratch, int rowsAFile) {
    table = new RowTable(scratch, rowsAFile);
  }

  List<Feed> feeds() {
    return List.copyOf(feeds.values());
  }

  void add(Marks marks, int rows, long position) {
    int feed = count(marks.cluesOfFeed(), rows);
    int rowBytes = Long.BYTES + marks.width();
    ByteWriter tagged = new ByteWriter(rows * (rowBytes + Integer.BYTES));
    for (int row = 0; row < rows; row++) {
      tagged.writeRaw(marks.rows(), row * rowBytes, (row + 1) * rowBytes).writeInt(feed);
    }
    table.add(tagged.toArray(), marks.width() + Integer.BYTES, position);
    table.add(marks.keys(rows), 0, position);
    table.keepFiles(MOST_FILES);
  }

  void forgetBefore(long position) {
    table.forgetUpTo(position - 1);
  }

  /** A search for any thread. Its page's {@code next} is a position, or 0 after the last. */
  Supplier<Twins> twins(LongSet digests, long after) {
    RowTable.Reading reading = table.reading(digests, after);
    return () -> {
      Twins.Page page = new Twins.Page();
      long next =
          reading.read((digest, position, value) -> {
            int width = Math.max(0, value.length - Integer.BYTES);
            int feed = value.length == 0 ? 0 : new ByteReader(value, width, value.length).readInt();
            ByteWriter mark = new ByteWriter().writeRaw(value, 0, width).writeLong(position);
            page.add(digest, idOf(feed), mark.toArray());
          });
      return page.finish(next);
    };
  }

  void checkpoint(Path folder, ByteWriter manifest) throws IOException {
    manifest.writeVarInt(feeds.size());
    feeds.values().forEach(feed -> manifest.writeBytes(feed.clues()).writeVarLong(feed.rows()));
    table.checkpoint(folder, manifest);
  }

  void restore(Path folder, ByteReader manifest) throws IOException {
    for (int left = manifest.readVarInt(); left > 0; left--) {
      count(manifest.readBytes(), manifest.readVarLong());
    }
    table.restore(folder, manifest);
  }

  private int count(byte[] clues, long rows) {
    int hash = (int) RowDigest.ofText(Arrays.toString(clues));
    if (feeds.size() < MOST_FEEDS || feeds.containsKey(hash)) {
      feeds.merge(
          hash,
          new Feed(idOf(hash), clues, rows),
          (old, _) -> new Feed(old.id(), old.clues(), old.rows() + rows));
    }
    return hash;
  }

  /** No load's id has a space. */
  private static String idOf(int feed) {
    return "feed " + Integer.toHexString(feed);
  }
}
