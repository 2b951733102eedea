package org.crosscut.bank.align;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.base.Counts;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.base.codec.Packed;
import org.crosscut.base.files.Spill;
import org.crosscut.ledger.Names;

/**
 * Some names, dealt into bins on disk in one pass over their source, so that they can be used a bin
 * at a time. Each has a <em>tag</em>, a number of the caller's. Any thread may read.
 *
 * <pre>
 * Page = Stretch{bins}                  one for each page of the source, in any order
 * Stretch = (tag:i32 length:u16 name)*    little-endian
 * </pre>
 */
public final class NameBins implements AutoCloseable {
  private static final int HEAD = Integer.BYTES + Short.BYTES;

  /**
   * Picks a name's bin, or a negative number for none. Several threads call it. The bytes are only
   * lent.
   */
  public interface Dealer {
    int binOf(int tag, byte[] name, int from, int to);

    /** If not, the bin has its tags with empty names. */
    default boolean keepsNamesIn(int bin) {
      return true;
    }
  }

  /** A bin's names, in the order of their ids. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Bin(Names names, int[] tags) {}

  private final Spill file = new Spill();
  private final NameSource source;
  private final long[] offsetOfPage;

  /** By page, where each bin's stretch begins in it, and then its length. */
  private final int[][] starts;

  /** {@code tagOfId} is negative for a name that is left out. A page of only such is not read. */
  public NameBins(NameSource source, IntUnaryOperator tagOfId, int bins, Dealer dealer) {
    this.source = source;
    this.offsetOfPage = new long[source.pages()];
    this.starts = new int[source.pages()][];
    Pool<Tray> trays = new Pool<>(() -> new Tray(bins, dealer));
    try {
      var _ =
          Parallel.mapFewAtOnce(
              starts.length,
              page ->
                  trays.lend(tray -> {
                    source.forEach(page, tagOfId, tray);
                    starts[page] = new int[bins + 1];
                    offsetOfPage[page] = file.append(tray.takeByBin(starts[page]));
                    return page;
                  }));
    } catch (RuntimeException | Error e) {
      file.close();
      throw e;
    }
  }

  public Bin read(int bin) {
    return readPages(bin, IntStream.range(0, starts.length).toArray());
  }

  /** Only so much of a bin as is sure to have the names with these ids. */
  public Bin readAround(int bin, IntStream ids) {
    return readPages(bin, ids.map(source::pageOf).sorted().distinct().toArray());
  }

  private Bin readPages(int bin, int[] pages) {
    int size = 0;
    for (int page : pages) size = Math.addExact(size, starts[page][bin + 1] - starts[page][bin]);
    byte[] bytes = new byte[size];
    ByteBuffer into = ByteBuffer.wrap(bytes);
    for (int page : pages) {
      into.limit(into.position() + starts[page][bin + 1] - starts[page][bin]);
      file.read(offsetOfPage[page] + starts[page][bin], into);
    }
    int count = 0;
    for (int at = 0; at < size; at += length(bytes, at)) count++;
    int[] tags = new int[count];
    int[] from = new int[count];
    int[] to = new int[count];
    for (int i = 0, at = 0; i < count; at = to[i++]) {
      tags[i] = (int) Packed.INTS.get(bytes, at);
      from[i] = at + HEAD;
      to[i] = at + length(bytes, at);
    }
    return new Bin(new Names(bytes, from, to), tags);
  }

  /** Of the record that begins here, with its head. */
  private static int length(byte[] records, int at) {
    return HEAD + ((int) Packed.INTS.get(records, at + Short.BYTES) >>> Short.SIZE);
  }

  @Override
  public void close() {
    file.close();
  }

  /** One thread's room for a page. */
  private static final class Tray implements NameSource.Visitor {
    private final Dealer dealer;
    private final byte[][] byBin;
    private final int[] sizes;
    private final int[] lengthMask;
    private byte[] joined = {};

    Tray(int bins, Dealer dealer) {
      this.dealer = dealer;
      this.byBin = new byte[bins][0];
      this.sizes = new int[bins];
      this.lengthMask =
          IntStream.range(0, bins).map(b -> dealer.keepsNamesIn(b) ? -1 : 0).toArray();
    }

    @Override
    public void visit(int tag, byte[] name, int from, int end) {
      int bin = dealer.binOf(tag, name, from, end);
      if (bin < 0) return;
      int to = from + (end - from & lengthMask[bin]);
      int size = sizes[bin];
      int needed = size + Long.BYTES + to - from;
      if (needed > byBin[bin].length) byBin[bin] = Arrays.copyOf(byBin[bin], needed + needed / 2);
      byte[] records = byBin[bin];
      Packed.LONGS.set(records, size, (long) (to - from) << Integer.SIZE | tag);
      System.arraycopy(name, from, records, size + HEAD, to - from);
      sizes[bin] = size + HEAD + to - from;
    }

    /** Empties the tray, and fills {@code starts}. The bytes are only lent. */
    ByteBuffer takeByBin(int[] starts) {
      System.arraycopy(sizes, 0, starts, 0, sizes.length);
      int total = Counts.toStartsInPlace(starts);
      if (joined.length < total) joined = new byte[total + total / 8];
      for (int bin = 0; bin < sizes.length; bin++) {
        System.arraycopy(byBin[bin], 0, joined, starts[bin], sizes[bin]);
        sizes[bin] = 0;
      }
      return ByteBuffer.wrap(joined, 0, total);
    }
  }
}
