package org.crosscut.bank.standing;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.crosscut.base.Halt;
import org.crosscut.base.Hashing;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.Packed;
import org.crosscut.graph.pairs.OrderedWriter;

/**
 * One thread's writer and reader of tiles' files. A file's length is in its {@link Head}, whose
 * random stamp is in every check, so that no page of another preparation or place passes.
 *
 * <pre>
 * File = Page*
 * Page = bytes:i32 check:i32 Sheet*        little-endian; check = CRC32C ^ hash(stamp, tile, offset)
 * </pre>
 */
final class TileFile {
  private static final int PAGE_BYTES = 1 << 18;
  private static final int HEAD_BYTES = 2 * Integer.BYTES;

  /** Larger files go to the disk at once, so that no sync of the log waits for gigabytes. */
  private static final long MOST_UNSYNCED_BYTES = 1 << 22;

  /** What a tile holds: the pairs with a positive sum whose lower end it has, or both. */
  record Size(long bytes, long pairs, long inside) {}

  private final long stamp;
  private final Path folder;
  private final Sheet sheet = new Sheet();
  private final byte[] page = new byte[PAGE_BYTES + Sheet.MOST_BYTES + HEAD_BYTES];

  TileFile(Path folder, long stamp) {
    this.folder = folder;
    this.stamp = stamp;
  }

  static String name(int tile) {
    return "tile-" + tile;
  }

  private Path path(int tile) {
    return folder.resolve(name(tile));
  }

  private int check(int tile, long offset, int bytes) {
    CRC32C sum = new CRC32C();
    sum.update(page, HEAD_BYTES, bytes);
    return (int) (sum.getValue() ^ Hashing.mix(stamp, tile, offset));
  }

  /** The tile has the vertices from {@code from} to before {@code to}, and no key twice. */
  Size write(int tile, int from, int to, Bags.Sorted sums) {
    long[] words = new long[Sheet.MOST_SUMS];
    long pairs = 0;
    long inside = 0;
    long last = -1;
    try (FileChannel out = FileChannel.open(path(tile), CREATE_NEW, WRITE)) {
      for (int first = 0, at = HEAD_BYTES; first < sums.size; first += sheet.size) {
        int end = Math.min(sums.size, first + Sheet.MOST_SUMS);
        if (sums.keys[end] >> 1 == sums.keys[end - 1] >> 1) end--;
        sheet.size = end - first;
        System.arraycopy(sums.keys, first, sheet.keys, 0, sheet.size);
        System.arraycopy(sums.seconds, first, words, 0, sheet.size);
        for (int i = 0; i < sheet.size; i++) {
          long order = sheet.keys[i] >> 1;
          if (SumWords.units(words[i]) <= 0 || order == last) continue;
          last = order;
          int far = OrderedWriter.farOf(order);
          pairs += far >= from ? 1 : 0;
          inside += far >= from && far < to ? 1 : 0;
        }
        at = sheet.write(words, page, at);
        if (at >= PAGE_BYTES || end == sums.size) {
          writePage(out, tile, at - HEAD_BYTES);
          at = HEAD_BYTES;
        }
      }
      if (out.position() > MOST_UNSYNCED_BYTES) out.force(false);
      return new Size(out.position(), pairs, inside);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void writePage(FileChannel out, int tile, int bytes) throws IOException {
    Halt.check();
    Packed.INTS.set(page, 0, bytes);
    Packed.INTS.set(page, Integer.BYTES, check(tile, out.position(), bytes));
    ByteBuffer rest = ByteBuffer.wrap(page, 0, HEAD_BYTES + bytes);
    while (rest.hasRemaining()) out.write(rest);
  }

  /** Shows the sheets of a file that should have so many bytes. Each is only lent. */
  void read(int tile, long length, Consumer<Sheet> reader) {
    try (FileChannel in = FileChannel.open(path(tile))) {
      for (long offset = 0; offset < length; ) {
        fill(in, tile, 0, HEAD_BYTES);
        int bytes = (int) Packed.INTS.get(page, 0);
        if (bytes <= 0 || bytes > page.length - HEAD_BYTES - Long.BYTES) throw damaged(tile);
        fill(in, tile, HEAD_BYTES, bytes);
        if ((int) Packed.INTS.get(page, Integer.BYTES) != check(tile, offset, bytes)) {
          throw damaged(tile);
        }
        for (int at = HEAD_BYTES; at < HEAD_BYTES + bytes; ) {
          at = sheet.read(page, at);
          reader.accept(sheet);
        }
        offset += HEAD_BYTES + bytes;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void fill(FileChannel in, int tile, int from, int bytes) throws IOException {
    for (ByteBuffer rest = ByteBuffer.wrap(page, from, bytes); rest.hasRemaining(); ) {
      if (in.read(rest) < 0) throw damaged(tile);
    }
  }

  private FormatException damaged(int tile) {
    return new FormatException(path(tile) + " is damaged, or of another preparation");
  }
}
