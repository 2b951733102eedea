package org.crosscut.lab.bench;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosscut.base.Aborted;
import org.crosscut.base.Hashing;
import org.crosscut.base.codec.Packed;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.wire.Assignment;
import org.crosscut.protocol.wire.EarlierLabels;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.LabelChanges;
import org.crosscut.protocol.wire.LabelRuns;
import org.crosscut.protocol.wire.PageBundles;
import org.crosscut.protocol.wire.RosterPage;
import org.crosscut.protocol.wire.SplitPage;
import org.crosscut.protocol.wire.Topics;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.protocol.wire.UploadHeader;
import org.crosscut.protocol.wire.UploadTerms;
import org.crosscut.protocol.wire.Watchlist;

/**
 * Answers a hub as the banks of a {@link MadeUpSample} would on a later night, up to their sums.
 * Each message is made when it is asked for, so the uploads take neither memory nor disk.
 */
final class MadeUpBanks implements Courier {
  static final long ROUND = 2;

  /** One account in so many was not in the last clustering. */
  private static final int NEW_ACCOUNTS = 64;

  /** One row in so many has its pairs added after the draw. */
  private static final int ADDED_ROWS = 50;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final MadeUpSample sample;
  private final int k;
  private final int[] blockStarts;
  private final int rosterPages;

  /** By bank and part. */
  private final byte[][][] entries;

  private final CountDownLatch unsent;
  private final Map<From, byte[]> heard = new ConcurrentHashMap<>();
  private final LongAdder cpuNanos = new LongAdder();
  private final LongAdder edges = new LongAdder();
  private final LongAdder bytes = new LongAdder();

  MadeUpBanks(MadeUpSample sample, int k) {
    this.sample = sample;
    this.k = k;
    this.blockStarts = sample.blockStarts();
    this.rosterPages = RosterPage.count(sample.rows());
    this.entries = new byte[MadeUpSample.BANKS][rosterPages + 3 * EdgePage.count(sample.rows())][];
    this.unsent = new CountDownLatch(entries.length * entries[0].length);
  }

  /** What making the messages has cost so far. */
  long cpuNanos() {
    return cpuNanos.sum();
  }

  long edges() {
    return edges.sum();
  }

  long bytes() {
    return bytes.sum();
  }

  @Override
  public void send(int bank, String topic, byte[] body) {
    if (topic.startsWith(Assignment.TOPIC + "/")) {
      int page = Integer.parseInt(topic.substring(Assignment.TOPIC.length() + 1));
      for (byte[] one : PageBundles.decode(body)) {
        heard.put(new From(bank, Topics.piece(Assignment.TOPIC, page++)), one);
      }
    } else {
      heard.put(new From(bank, topic), body);
    }
  }

  @Override
  public byte[] receive(int bank, String topic) {
    long began = THREADS.getCurrentThreadCpuTime();
    int slash = topic.indexOf('/');
    byte[] body =
        slash < 0
            ? whole(bank, topic)
            : piece(bank, topic.substring(0, slash), Integer.parseInt(topic.substring(slash + 1)));
    cpuNanos.add(THREADS.getCurrentThreadCpuTime() - began);
    bytes.add(body.length);
    return body;
  }

  private byte[] whole(int bank, String topic) {
    return switch (topic) {
      case UploadHeader.TOPIC -> sample.header(bank, Map.of()).encode();
      case Upload.TOPIC -> index(bank);
      case EarlierLabels.TOPIC -> EarlierLabels.encodeRound(ROUND - 1);
      case Watchlist.NON_MEMBERS_TOPIC -> Watchlist.encodeHasNonMembers(false);
      default -> throw new IllegalArgumentException("no bank sends " + topic);
    };
  }

  private byte[] piece(int bank, String topic, int number) {
    return switch (topic) {
      case Upload.TOPIC -> part(bank, number);
      case EarlierLabels.TOPIC ->
          bundle(number, page -> EarlierLabels.encodePage(earlier(bank, page), runs(page)));
      case LabelChanges.TOPIC ->
          bundle(number, page -> new LabelChanges(new int[0], new int[0]).encode(k, rows(page)));
      default -> throw new IllegalArgumentException("no bank sends " + topic);
    };
  }

  private byte[] bundle(int first, IntFunction<byte[]> ofPage) {
    int end = Math.min(first + PageBundles.PAGES, EdgePage.count(sample.rows()));
    return PageBundles.encode(IntStream.range(first, end).mapToObj(ofPage).toList());
  }

  private byte[] part(int bank, int number) {
    byte[] body =
        number < rosterPages ? sample.roster(bank, number) : layer(bank, number - rosterPages);
    synchronized (this) {
      // Where a block crosses ranks, both fetch its pages.
      boolean isNew = entries[bank][number] == null;
      entries[bank][number] = Upload.entry(body);
      if (isNew) unsent.countDown();
    }
    return Upload.part(ROUND, bank, 1, number, body);
  }

  /** All early parts come first, then the far ones and then the near. */
  private byte[] layer(int bank, int number) {
    int pages = EdgePage.count(sample.rows());
    EdgePage page = sample.page(bank, number % pages);
    int targets = sample.header(bank, Map.of()).ghostStarts()[MadeUpSample.BANKS];
    if (number >= 2 * pages) return SplitPage.of(page, blockStarts, targets).near();
    byte[] early = SplitPage.early(drawn(page), blockStarts, targets);
    if (number < pages) return early;
    edges.add(page.target().length);
    return SplitPage.after(early, page, blockStarts, targets).far();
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

  private byte[] index(int bank) {
    try {
      unsent.await();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Aborted("interrupted", e);
    }
    UploadHeader header = sample.header(bank, Map.of(UploadHeader.MEASURED, 0.0));
    UploadTerms terms = new UploadTerms(UploadTerms.Pages.SPLIT_EARLY, 0);
    return Upload.index(ROUND, bank, header, Packed.join(entries[bank]), terms);
  }

  private int[] earlier(int bank, int page) {
    int[] labels = planted(bank, page);
    Arrays.setAll(labels, i -> Hashing.mix(bank, page, i) % NEW_ACCOUNTS == 0 ? -1 : labels[i]);
    return labels;
  }

  int[] planted(int bank, int page) {
    int[] labels = new int[rows(page)];
    Arrays.setAll(labels, i -> sample.label(bank, page * EdgePage.ROWS + i));
    return labels;
  }

  /** The labels that the hub has sent for a page. */
  int[] assigned(int bank, int page) {
    int[] labels = new int[rows(page)];
    byte[] coded = heard(bank, Topics.piece(Assignment.TOPIC, page));
    Assignment.decode(heard(bank, Assignment.TOPIC)).decodePage(coded, runs(page), labels, 0);
    return labels;
  }

  private byte[] heard(int bank, String topic) {
    return Objects.requireNonNull(heard.get(new From(bank, topic)));
  }

  private int rows(int page) {
    return Math.min(EdgePage.ROWS, sample.rows() - page * EdgePage.ROWS);
  }

  private int[] runs(int page) {
    return LabelRuns.starts(blockStarts, page * EdgePage.ROWS, page * EdgePage.ROWS + rows(page));
  }
}
