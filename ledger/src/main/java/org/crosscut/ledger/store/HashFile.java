package org.crosscut.ledger.store;

import static org.crosscut.ledger.store.BlockFile.LONG;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.Packed;

/**
 * A mapped hash table whose entries ascend, so that tables merge as streams. A look-up mostly reads
 * one cache line. It is a {@link BlockFile}, version 1, in little-endian order:
 *
 * <pre>
 * Hashes = Line{up to 16,384}*   entries:varint homeLines:varint       each of these is a block
 * Line   = Entry{7} check:u64
 * </pre>
 *
 * <p>An entry lies in its {@linkplain HashRun#home home} line, or else in the first one after it
 * that has room. The last line is never full. A line has its own {@link #check}, since a look-up
 * that damage had made miss would give an account a second number.
 */
final class HashFile implements HashRun {
  static final String EXTENSION = "hashes";

  private static final String FORMAT = "crosscut.hashes";
  private static final int VERSION = 1;
  private static final int LINE_LONGS = 8;
  private static final int LINE_ENTRIES = LINE_LONGS - 1;
  private static final int BLOCK_LINES = 1 << 14;

  /** About one look-up in seven goes on to a second line. */
  private static final double MEAN_LINE_ENTRIES = 5.5;

  private final Path file;
  private final Arena arena;
  private final BlockFile blocks;
  private final MemorySegment lines;
  private final int size;
  private final int homeLines;

  private HashFile(Path file, Arena arena) throws IOException {
    this.file = file;
    this.arena = arena;
    blocks = BlockFile.open(FORMAT, VERSION, file, arena);
    lines = blocks.unchecked(0, blocks.count() - 1);
    ByteReader summary = new ByteReader(blocks.block(blocks.count() - 1));
    size = summary.readVarInt();
    homeLines = summary.readVarInt();
  }

  /** Reads only the file's footer. */
  static HashFile open(Path file) throws IOException {
    return MappedFile.open(arena -> new HashFile(file, arena));
  }

  static HashFile write(int size, LongSupplier ascending, Scratch scratch) throws IOException {
    return open(
        MappedFile.write(scratch.newFile(EXTENSION), out -> writeLines(size, ascending, out)));
  }

  private static void writeLines(int size, LongSupplier ascending, OutputStream out)
      throws IOException {
    int homeLines = (int) (size / MEAN_LINE_ENTRIES) + 1;
    List<BlockFile.Index> index = new ArrayList<>();
    long[] block = new long[BLOCK_LINES * LINE_LONGS];
    long entry = size == 0 ? 0 : ascending.getAsLong();
    boolean more = true;
    for (int line = 0, left = size; more; line++) {
      int start = line % BLOCK_LINES * LINE_LONGS;
      long check = firstCheck(line);
      for (int at = start; at < start + LINE_ENTRIES; at++) {
        block[at] = 0;
        if (left > 0 && HashRun.home(entry, homeLines) <= line) {
          block[at] = entry;
          entry = --left == 0 ? 0 : ascending.getAsLong();
        }
        check = check(check, block[at]);
      }
      block[start + LINE_ENTRIES] = check;
      more = line + 1 < homeLines || block[start + LINE_ENTRIES - 1] != 0;
      if (!more || start + LINE_LONGS == block.length) {
        index.add(writeBlock(Packed.of(Arrays.copyOf(block, start + LINE_LONGS)), out));
      }
    }
    index.add(writeBlock(new ByteWriter().writeVarInt(size).writeVarInt(homeLines).toArray(), out));
    out.write(BlockFile.ending(FORMAT, VERSION, index));
  }

  private static BlockFile.Index writeBlock(byte[] block, OutputStream out) throws IOException {
    out.write(block);
    return BlockFile.Index.of(block, block.length);
  }

  /** Gives the entries in order, from checked blocks, and then {@link Long#MAX_VALUE}. */
  final class Reader implements LongSupplier {
    private long[] block = new long[0];
    private int nextBlock;
    private int at;

    @Override
    public long getAsLong() {
      while (true) {
        if (at == block.length) {
          if (nextBlock == blocks.count() - 1) {
            return Long.MAX_VALUE;
          }
          block = Packed.longs(blocks.block(nextBlock++));
          at = 0;
        }
        long entry = block[at++];
        if (entry != 0 && at % LINE_LONGS != 0) {
          return entry;
        }
      }
    }
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public long touch(long[] hashes, int[] places, int count) {
    MemorySegment all = lines;
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum +=
          all.get(
              LONG, (long) HashRun.home(hashes[places[i]], homeLines) * LINE_LONGS * Long.BYTES);
    }
    return sum;
  }

  /** Two lines are nearly always enough. Where an entry lies is a coin toss, so no branch asks. */
  @Override
  public void guess(long[] hashes, int[] places, int count, int[] numbers) {
    int[] further = new int[count];
    int left = 0;
    for (int i = 0; i < count; i++) {
      int place = places[i];
      long hash = hashes[place];
      int line = HashRun.home(hash, homeLines);
      int number = guess(hash, line);
      numbers[place] = number;
      further[left] = place;
      long last = slot(line, LINE_ENTRIES - 1);
      long isPassed = (hash >> NUMBER_BITS) - (last >> NUMBER_BITS);
      left += (int) ((number & (last | -last) & ~isPassed) >>> (Long.SIZE - 1));
    }
    for (int i = 0; i < left; i++) {
      long hash = hashes[further[i]];
      numbers[further[i]] = guess(hash, Math.min(HashRun.home(hash, homeLines) + 1, homeLines - 1));
    }
  }

  private int guess(long hash, int line) {
    long sought = (hash & ~NUMBER_MASK) ^ Long.MIN_VALUE;
    long nearest = Long.MAX_VALUE;
    for (int at = 0; at < LINE_ENTRIES; at++) nearest = Math.min(nearest, slot(line, at) ^ sought);
    long difference = nearest ^ Long.MIN_VALUE;
    return ((int) difference - 1) | (int) (-(difference >>> NUMBER_BITS) >> (Long.SIZE - 1));
  }

  @Override
  public int find(long hash, IntPredicate test) {
    for (int line = HashRun.home(hash, homeLines); ; line++) {
      long check = firstCheck(line);
      long entry = 0;
      int candidates = 0;
      for (int at = 0; at < LINE_ENTRIES; at++) {
        entry = slot(line, at);
        check = check(check, entry);
        candidates |= HashRun.numberIf(hash, entry) < 0 ? 0 : 1 << at;
      }
      if (check != slot(line, LINE_ENTRIES)) {
        throw new FormatException(FORMAT + " is damaged: line " + line + " fails its check");
      }
      for (; candidates != 0; candidates &= candidates - 1) {
        int number = HashRun.numberIf(hash, slot(line, Integer.numberOfTrailingZeros(candidates)));
        if (test.test(number)) {
          return number;
        }
      }
      if (!goesOn(hash, entry)) {
        return -1;
      }
    }
  }

  Path path() {
    return file;
  }

  MemorySegment mapped() {
    return lines;
  }

  long fileBytes() {
    return lines.byteSize();
  }

  /** A later read throws {@link IllegalStateException}. */
  void close() {
    arena.close();
  }

  void delete() throws IOException {
    close();
    Files.deleteIfExists(file);
  }

  private long slot(int line, int at) {
    return lines.get(LONG, ((long) line * LINE_LONGS + at) * Long.BYTES);
  }

  private static boolean goesOn(long hash, long lastOfLine) {
    return lastOfLine != 0 && lastOfLine <= (hash | NUMBER_MASK);
  }

  /** Not 0, so that a line of zeros fails, and its own for each line, so that a stray one does. */
  private static long firstCheck(int line) {
    return line + 1L;
  }

  /** One-to-one in either argument, so a change to any single entry shows. */
  private static long check(long before, long entry) {
    return Long.rotateLeft((before ^ entry) * 0x9e3779b97f4a7c15L, 29);
  }
}
