package org.crosscut.lab.bench;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosscut.base.Aborted;
import org.crosscut.base.Hashing;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.wire.Assignment;
import org.crosscut.protocol.wire.EarlierLabels;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.LabelChanges;
import org.crosscut.protocol.wire.LabelRuns;
import org.crosscut.protocol.wire.PageBundles;
import org.crosscut.protocol.wire.Topics;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.protocol.wire.UploadHeader;
import org.crosscut.protocol.wire.Watchlist;

/**
 * Answers a hub as the banks of a {@link MadeUpSample} would on a later night, up to their sums.
 */
final class MadeUpBanks implements Courier {
  /** One account in so many was not in the last clustering. */
  private static final int NEW_ACCOUNTS = 64;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final MadeUpSample sample;
  private final MadeUpUploads uploads;
  private final HubBench.Pace pace;
  private final int k;
  private final int[] blockStarts;
  private final long beganNanos = System.nanoTime();
  private final Map<From, byte[]> heard = new ConcurrentHashMap<>();
  private final LongAdder cpuNanos = new LongAdder();

  /** Their uploads begin now. */
  MadeUpBanks(MadeUpSample sample, MadeUpUploads uploads, HubBench.Pace pace, int k) {
    this.sample = sample;
    this.uploads = uploads;
    this.pace = pace;
    this.k = k;
    this.blockStarts = sample.blockStarts();
  }

  /** What making the messages has cost so far. */
  long cpuNanos() {
    return cpuNanos.sum();
  }

  /** Waits until so much of a bank's pages has come. The last bank is the latest. */
  void await(int bank, double share) {
    double late = share == 0 ? 0 : pace.staggerSeconds() * bank / (MadeUpSample.BANKS - 1);
    long due = beganNanos + (long) ((late + share * pace.uploadSeconds()) * 1e9);
    try {
      TimeUnit.NANOSECONDS.sleep(due - System.nanoTime());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Aborted("interrupted", e);
    }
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
    return body;
  }

  private byte[] whole(int bank, String topic) {
    return switch (topic) {
      case UploadHeader.TOPIC -> uploads.announcement(bank);
      case Upload.TOPIC -> index(bank);
      case EarlierLabels.TOPIC -> EarlierLabels.encodeRound(MadeUpUploads.ROUND - 1);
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
    await(bank, uploads.turn(bank, number));
    return uploads.part(bank, number);
  }

  private byte[] index(int bank) {
    await(bank, 1);
    return uploads.index(bank);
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
