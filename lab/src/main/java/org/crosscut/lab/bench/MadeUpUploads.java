package org.crosscut.lab.bench;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.Packed;
import org.crosscut.base.files.Spill;
import org.crosscut.protocol.wire.Announcement;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.RosterPage;
import org.crosscut.protocol.wire.SplitPage;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.protocol.wire.UploadHeader;
import org.crosscut.protocol.wire.UploadTerms;

/** The uploads of a {@link MadeUpSample}, in a temporary file. Each has two streams of pages. */
final class MadeUpUploads implements AutoCloseable {
  static final long ROUND = 2;

  /** One row in so many has its pairs added after the draw. */
  private static final int ADDED_ROWS = 50;

  private static final UploadTerms.Pages FORM = UploadTerms.Pages.SPLIT_EARLY;

  private final MadeUpSample sample;
  private final int[] blockStarts;
  private final int rosterPages;
  private final int pages;
  private final Spill file = new Spill();
  private final LongAdder edges = new LongAdder();

  // By bank and part.
  private final Stored[][] stored;
  private final double[][] turn;

  @SuppressWarnings("ArrayRecordComponent")
  private record Stored(long offset, int length, byte[] entry) {}

  MadeUpUploads(MadeUpSample sample) {
    this.sample = sample;
    this.blockStarts = sample.blockStarts();
    this.rosterPages = RosterPage.count(sample.rows());
    this.pages = EdgePage.count(sample.rows());
    this.stored = new Stored[MadeUpSample.BANKS][rosterPages + FORM.parts() * pages];
    this.turn = new double[stored.length][stored[0].length];
    for (int each = 0; each < stored.length; each++) {
      int bank = each;
      Parallel.forEach(rosterPages, page -> store(bank, page, sample.roster(bank, page)));
      Parallel.forEach(pages, page -> storeParts(bank, page));
      queue(bank);
    }
  }

  private void storeParts(int bank, int index) {
    EdgePage page = sample.page(bank, index);
    int targets = sample.header(bank, Map.of()).ghostStarts()[MadeUpSample.BANKS];
    byte[] early = SplitPage.early(drawn(page), blockStarts, targets);
    SplitPage rest = SplitPage.after(early, page, blockStarts, targets);
    edges.add(page.target().length);
    store(bank, rosterPages + index, early);
    store(bank, rosterPages + pages + index, rest.far());
    store(bank, rosterPages + 2 * pages + index, rest.near());
  }

  private static EdgePage drawn(EdgePage page) {
    int[] start = new int[page.rows() + 1];
    IntArrayList target = new IntArrayList(page.target().length);
    for (int i = 0; i < page.rows(); start[++i] = target.size()) {
      int count = i % ADDED_ROWS == 0 ? 0 : page.start()[i + 1] - page.start()[i];
      target.addElements(target.size(), page.target(), page.start()[i], count);
    }
    return new EdgePage(page.firstRow(), start, target.toIntArray(), page.step());
  }

  private void store(int bank, int number, byte[] body) {
    byte[] part = Upload.part(ROUND, bank, 1, number, body);
    stored[bank][number] =
        new Stored(file.append(ByteBuffer.wrap(part)), part.length, Upload.entry(body));
  }

  /** All early parts come first, then the far ones and then the near. The streams take turns. */
  private void queue(int bank) {
    Comparator<Integer> due =
        Comparator.<Integer>comparingInt(i -> i / pages)
            .thenComparingInt(i -> i % pages % secondStream());
    int[] order =
        IntStream.range(0, FORM.parts() * pages)
            .boxed()
            .sorted(due)
            .mapToInt(i -> rosterPages + i)
            .toArray();
    double all = IntStream.of(order).mapToLong(part -> stored[bank][part].length).sum();
    long sent = 0;
    for (int part : order) {
      sent += stored[bank][part].length;
      turn[bank][part] = sent / all;
    }
  }

  private int secondStream() {
    return Math.ceilDiv(pages, 2);
  }

  byte[] announcement(int bank) {
    return new Announcement(sample.header(bank, Map.of()), secondStream() % pages).encode();
  }

  /** The share of a bank's pages, in bytes, that have come with this part. Rosters have none. */
  double turn(int bank, int number) {
    return turn[bank][number];
  }

  byte[] part(int bank, int number) {
    byte[] part = new byte[stored[bank][number].length];
    file.read(stored[bank][number].offset, ByteBuffer.wrap(part));
    return part;
  }

  byte[] index(int bank) {
    byte[][] entries = new byte[stored[bank].length][];
    for (int part = 0; part < entries.length; part++) entries[part] = stored[bank][part].entry;
    UploadHeader header = sample.header(bank, Map.of(UploadHeader.MEASURED, 0.0));
    return Upload.index(ROUND, bank, header, Packed.join(entries), new UploadTerms(FORM, 0));
  }

  long edges() {
    return edges.sum();
  }

  long bytes() {
    return file.size();
  }

  @Override
  public void close() {
    file.close();
  }
}
