package org.crosscut.ledger.store;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * Any number of short values under digests that may repeat, for a reader who seeks very many at
 * once. Files are never merged. Each has a stretch of the log, in blocks by the digests' first
 * byte, so that one who asks block by block reads the table once. Its part of a checkpoint, and a
 * file:
 *
 * <pre>
 * RowTable = forgotten:varint count:varint (fileName:string lastPosition:varint){count}
 *            lastPosition:varint newestRows:varint (Block:bytes){256}
 * File     = BlockFile("crosscut.rows", 1, Block{256})
 * Block    = (digest:u64 position:varint value:bytes)*
 * </pre>
 *
 * <p>One thread at a time calls it.
 */
public final class RowTable {
  public static final int BLOCKS = 256;

  static final String EXTENSION = "rows";

  private static final String FORMAT = "crosscut.rows";

  /** A reading ends with the file in which it has found so many rows, or read so many bytes. */
  private static final int ROWS_A_READING = 1 << 17;

  private static final int BYTES_A_READING = 1 << 27;

  /** Hears of a row. */
  public interface Finder {
    void found(long digest, long position, byte[] value);
  }

  /** A search among the rows that were added before it was made, for any thread. */
  public interface Reading {
    /** Returns the position after which to go on, or 0 if it has found all. */
    long read(Finder finder);
  }

  private record Saved(Path file, long lastPosition) {}

  private final Scratch scratch;
  private final int rowsAFile;
  private final List<Saved> files = new ArrayList<>();
  private final ByteWriter[] newest = new ByteWriter[BLOCKS];
  private int newestRows;
  private long nextSaveRows;
  private long lastPosition;
  private long forgotten;

  public RowTable(Scratch scratch, int rowsAFile) {
    this.scratch = scratch;
    this.rowsAFile = rowsAFile;
    clear();
  }

  public static int block(long digest) {
    return (int) (digest >>> (Long.SIZE - Byte.SIZE));
  }

  /**
   * Adds rows of {@code digest:u64 value:u8{width}}. {@code position} is in the log, and never
   * lower than the last. Files end between positions, so a reading can go on at another voter.
   */
  public void add(byte[] rows, int width, long position) {
    if (position > lastPosition && newestRows >= nextSaveRows) {
      nextSaveRows += rowsAFile;
      Tidier.attempt("save the marks of rows", this::save);
    }
    lastPosition = position;
    for (ByteReader in = new ByteReader(rows); in.remaining() > 0; in.skip(width)) {
      long digest = in.readLong();
      ByteWriter block = newest[block(digest)].writeLong(digest).writeVarLong(position);
      block.writeVarInt(width).writeRaw(rows, in.position(), in.position() + width);
      newestRows++;
    }
  }

  /** Hides the rows up to a position, and frees the files that have no others. */
  public void forgetUpTo(long position) {
    forgotten = Math.max(forgotten, position);
    while (!files.isEmpty() && files.getFirst().lastPosition <= forgotten) {
      Path file = files.removeFirst().file;
      Tidier.attempt("delete the marks of rows", () -> Files.deleteIfExists(file));
    }
    if (lastPosition <= forgotten) {
      clear();
    }
  }

  /** Forgets the oldest rows, so that there are no more files than this. */
  public void keepFiles(int most) {
    if (files.size() > most) {
      forgetUpTo(files.get(files.size() - most - 1).lastPosition);
    }
  }

  /** Of the rows after a position. It may skip what is forgotten meanwhile. */
  public Reading reading(LongSet digests, long after) {
    long floor = Math.max(after, forgotten);
    List<Saved> older = files.stream().filter(saved -> saved.lastPosition > floor).toList();
    BitSet blocks = new BitSet();
    digests.forEach(digest -> blocks.set(block(digest)));
    List<byte[]> last = blocks.stream().mapToObj(block -> newest[block].toArray()).toList();
    return finder -> {
      Scan scan = new Scan(digests, floor, finder);
      for (Saved saved : older) {
        try (Arena arena = Arena.ofConfined()) {
          BlockFile file = scratch.checked(() -> open(saved.file, arena));
          blocks.stream().forEach(block -> scan.read(scratch.checked(() -> file.block(block))));
        } catch (NoSuchFileException _) {
          // Forgotten.
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        if (scan.rows >= Math.min(rowsAFile, ROWS_A_READING) || scan.bytes >= BYTES_A_READING) {
          return saved.lastPosition;
        }
      }
      last.forEach(scan::read);
      return 0;
    };
  }

  public void checkpoint(Path folder, ByteWriter manifest) throws IOException {
    manifest.writeVarLong(forgotten).writeVarInt(files.size());
    for (Saved saved : files) {
      manifest.writeString(Scratch.share(saved.file, folder)).writeVarLong(saved.lastPosition);
    }
    manifest.writeVarLong(lastPosition).writeVarInt(newestRows);
    Arrays.stream(newest).forEach(block -> manifest.writeBytes(block.toArray()));
  }

  /** Fills a new table from a checkpoint, and checks its files. */
  public void restore(Path folder, ByteReader manifest) throws IOException {
    forgotten = manifest.readVarLong();
    for (int left = manifest.readVarInt(); left > 0; left--) {
      files.add(new Saved(scratch.adopt(folder, manifest.readString()), manifest.readVarLong()));
      verify(files.getLast().file);
    }
    lastPosition = manifest.readVarLong();
    newestRows = manifest.readVarInt();
    for (ByteWriter block : newest) {
      byte[] rows = manifest.readBytes();
      block.writeRaw(rows, 0, rows.length);
    }
  }

  static void verify(Path file) throws IOException {
    BlockFile.verify(FORMAT, 1, file);
  }

  /** After a failure the rows stay in the heap, and are tried again with the next file's. */
  private void save() throws IOException {
    Path file = scratch.newFile(EXTENSION);
    try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file), 1 << 16)) {
      BlockFile.write(FORMAT, 1, BLOCKS, block -> newest[block].toArray(), out);
    } catch (IOException e) {
      Files.deleteIfExists(file);
      throw e;
    }
    files.add(new Saved(file, lastPosition));
    clear();
  }

  private void clear() {
    Arrays.setAll(newest, _ -> new ByteWriter());
    newestRows = 0;
    nextSaveRows = rowsAFile;
  }

  private static BlockFile open(Path file, Arena arena) throws IOException {
    return BlockFile.open(FORMAT, 1, file, arena);
  }

  private static final class Scan {
    final LongSet digests;
    final long floor;
    final Finder finder;
    long rows;
    long bytes;

    Scan(LongSet digests, long floor, Finder finder) {
      this.digests = digests;
      this.floor = floor;
      this.finder = finder;
    }

    void read(byte[] block) {
      bytes += block.length;
      for (ByteReader in = new ByteReader(block); in.remaining() > 0; ) {
        long digest = in.readLong();
        long position = in.readVarLong();
        if (position > floor && digests.contains(digest)) {
          finder.found(digest, position, in.readBytes());
          rows++;
        } else {
          in.skip(in.readVarInt());
        }
      }
    }
  }
}
