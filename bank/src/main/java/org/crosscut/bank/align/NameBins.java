package org.crosscut.bank.align;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.base.Counts;
import org.crosscut.base.Parallel;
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
    Queue<Tray> idle = new ConcurrentLinkedQueue<>();
    try {
      var _ =
          Parallel.mapFewAtOnce(
              starts.length,
              page -> {
                Tray tray = Objects.requireNonNullElseGet(idle.poll(), Tray::new);
                starts[page] = new int[bins + 1];
                if (hasAny(page, tagOfId)) {
                  source.forEach(
                      page,
                      (id, name, from, to) -> {
                        int tag = tagOfId.applyAsInt(id);
                        int bin = tag < 0 ? -1 : dealer.binOf(tag, name, from, to);
                        if (bin >= 0) tray.add(bin, tag, name, from, to);
                      });
                  offsetOfPage[page] = file.append(tray.takeByBin(starts[page]));
                }
                return idle.add(tray);
              });
    } catch (RuntimeException | Error e) {
      file.close();
      throw e;
    }
  }

  private boolean hasAny(int page, IntUnaryOperator tagOfId) {
    for (int id = source.firstId(page), end = source.firstId(page + 1); id < end; id++) {
      if (tagOfId.applyAsInt(id) >= 0) return true;
    }
    return false;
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
  private static final class Tray {
    private final IntArrayList bins = new IntArrayList();
    private byte[] records = {};
    private byte[] sorted = {};
    private int size;

    void add(int bin, int tag, byte[] name, int from, int to) {
      if (size + Long.BYTES + to - from > records.length) {
        records = Arrays.copyOf(records, 2 * (size + Long.BYTES + to - from));
      }
      Packed.LONGS.set(
          records, size, (long) (to - from) << Integer.SIZE | Integer.toUnsignedLong(tag));
      System.arraycopy(name, from, records, size + HEAD, to - from);
      size += HEAD + to - from;
      bins.add(bin);
    }

    /** Empties the tray, and fills {@code starts}. The bytes are only lent. */
    ByteBuffer takeByBin(int[] starts) {
      int[] bin = bins.elements();
      for (int i = 0, at = 0; at < size; at += length(records, at)) {
        starts[bin[i++]] += length(records, at);
      }
      int total = Counts.toStartsInPlace(starts);
      int[] next = starts.clone();
      if (sorted.length < total) sorted = new byte[records.length];
      for (int i = 0, at = 0; at < size; i++) {
        int length = length(records, at);
        System.arraycopy(records, at, sorted, next[bin[i]], length);
        next[bin[i]] += length;
        at += length;
      }
      size = 0;
      bins.clear();
      return ByteBuffer.wrap(sorted, 0, total);
    }
  }
}
