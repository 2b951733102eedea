package org.crosscut.ledger.store;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.crosscut.ledger.store.BlockFile.INT;
import static org.crosscut.ledger.store.BlockFile.LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.Packed;

/**
 * A page that is mapped from the disk. It is a {@link BlockFile} of three blocks, version 1, in
 * little-endian order:
 *
 * <pre>
 * Ids = cell:u64*   stems   crc32c:u32*        one for every 256 bytes of the first two together
 * </pre>
 *
 * <p>The small checksums let one record be read, and checked, without the rest.
 */
final class PageFile implements Page {
  static final String EXTENSION = "ids";

  private static final String FORMAT = "crosscut.ids";
  private static final int VERSION = 1;
  private static final int PIECE_BYTES = 256;

  private final Path file;
  private final Arena arena;
  private final BlockFile blocks;
  private final MemorySegment bytes;
  private final int stemsStart;
  private final int stemsEnd;

  /** Reads only the file's footer. */
  static PageFile open(Path file) throws IOException {
    return MappedFile.open(arena -> new PageFile(file, arena));
  }

  private PageFile(Path file, Arena arena) throws IOException {
    this.arena = arena;
    this.file = file;
    blocks = BlockFile.open(FORMAT, VERSION, file, arena);
    bytes = blocks.unchecked(0, 3);
    stemsStart = (int) blocks.unchecked(0, 1).byteSize();
    stemsEnd = (int) blocks.unchecked(0, 2).byteSize();
  }

  static Path write(PageImage page, Scratch scratch) throws IOException {
    byte[] cells = Packed.of(page.cells());
    byte[] both = Packed.join(cells, page.stems());
    int[] checksums = new int[Math.ceilDiv(both.length, PIECE_BYTES)];
    Arrays.setAll(checksums, piece -> checksum(both, piece * PIECE_BYTES));
    byte[][] parts = {cells, page.stems(), Packed.of(checksums)};
    return MappedFile.write(
        scratch.newFile(EXTENSION),
        out -> BlockFile.write(FORMAT, VERSION, parts.length, part -> parts[part], out));
  }

  /** For a process that does not map it. */
  static PageImage read(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      return image(new BlockFile(FORMAT, VERSION, new FileBytes.Read(channel, channel.size())));
    }
  }

  private static PageImage image(BlockFile blocks) {
    return new PageImage(Packed.longs(blocks.block(0)), blocks.block(1));
  }

  Path file() {
    return file;
  }

  MemorySegment mapped() {
    return bytes;
  }

  @Override
  public int size() {
    return stemsStart / Long.BYTES;
  }

  @Override
  public long cell(int place) {
    return bytes.get(LONG, (long) place * Long.BYTES);
  }

  /** A damaged cell still leads to a place within the file. */
  @Override
  public long stemWord(long cell, int offset) {
    return bytes.get(LONG, Math.min(stemStart(cell) + offset, stemsEnd - Long.BYTES));
  }

  @Override
  public byte[] get(int place) {
    int at = place * Long.BYTES;
    long cell = (long) Packed.LONGS.get(checked(at, at + Long.BYTES), at % PIECE_BYTES);
    if (cell == HOLE) return new byte[0];
    int start = stemStart(cell);
    // The length is not yet checked, but it lies in the first of the pieces.
    byte[] pieces =
        checked(start, start + STEM_HEAD + ((int) stemWord(cell, 0) & 0xff) + Long.BYTES);
    return PageImage.record(pieces, start % PIECE_BYTES, cell);
  }

  @Override
  public PageImage image(int records) {
    return image(blocks).without(records, new BitSet());
  }

  @Override
  public Path save(Scratch scratch) {
    return file;
  }

  @Override
  public void close() {
    arena.close();
  }

  @Override
  public void delete() throws IOException {
    close();
    Files.deleteIfExists(file);
  }

  private int stemStart(long cell) {
    return stemsStart + (int) (cell >>> STEM_SHIFT);
  }

  /** A copy of the whole pieces that hold a range. */
  private byte[] checked(int from, int to) {
    int first = from / PIECE_BYTES;
    int end = Math.min(stemsEnd, Math.ceilDiv(to, PIECE_BYTES) * PIECE_BYTES);
    byte[] pieces = new byte[end - first * PIECE_BYTES];
    MemorySegment.copy(bytes, JAVA_BYTE, (long) first * PIECE_BYTES, pieces, 0, pieces.length);
    for (int at = 0, piece = first; at < pieces.length; at += PIECE_BYTES, piece++) {
      if (checksum(pieces, at) != bytes.get(INT, stemsEnd + (long) piece * Integer.BYTES)) {
        throw new FormatException(FORMAT + " is damaged: piece " + piece + " fails its checksum");
      }
    }
    return pieces;
  }

  private static int checksum(byte[] pieces, int from) {
    return BlockFile.checksum(pieces, from, Math.min(pieces.length, from + PIECE_BYTES));
  }
}
