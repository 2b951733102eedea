package org.crosscut.kafka;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.crosscut.base.Unavailable;
import org.crosscut.kafka.Scanner.Stretch;
import org.jspecify.annotations.Nullable;

/**
 * Keeps records of several partitions in the order of their timestamps, where that matters. A
 * correction with no version follows the records of its id. A new header follows all records, and
 * the bare rows from its time on follow it. No two records wait for each other, since each waits
 * only for a header, or for a partition that stands at an older record. Thread-safe.
 */
final class Order implements AutoCloseable {
  /** How far it reads ahead, in all partitions together. */
  private static final long MOST_RECORDS =
      Math.min(400_000, Runtime.getRuntime().maxMemory() / 2000);

  private static final int OFFSETS_A_SCAN = 20_000;
  private static final int LEAST_OFFSETS = 200;
  private static final long BYTES_A_STEP = 100 << 20;

  /**
   * @param time the latest of its partition, up to here
   * @param id a hash, since a needless wait does no harm
   */
  private record Seen(long offset, long time, int id) {}

  /** The first records of a partition that the bank is not known to have. */
  private static final class Ahead {
    final Deque<Seen> all = new ArrayDeque<>();
    final Deque<Seen> headers = new ArrayDeque<>();
    final TreeSet<Seen> byId =
        new TreeSet<>(Comparator.comparingInt(Seen::id).thenComparingLong(Seen::offset));
    long readTo;
    long end;

    void add(Item item) {
      long time = Math.max(item.record.timestamp(), latest());
      Seen seen = new Seen(item.record.offset(), time, item.facts().id().hashCode());
      all.add(seen);
      if (item.isOtherHeader) headers.add(seen);
      if (item.hasId()) byId.add(seen);
      readTo = seen.offset + 1;
    }

    long latest() {
      return all.isEmpty() ? Long.MIN_VALUE : all.getLast().time;
    }

    void pass(long next) {
      while (!all.isEmpty() && all.getFirst().offset < next) {
        Seen saved = all.removeFirst();
        byId.remove(saved);
        if (saved.equals(headers.peekFirst())) headers.removeFirst();
      }
      readTo = Math.max(readTo, next);
    }

    boolean holdsUp(Item item, boolean corrects) {
      long time = item.record.timestamp();
      if (readTo < end && latest() < time) return true;
      boolean hasOlder = !all.isEmpty() && all.getFirst().time < time;
      if (item.isOtherHeader) return hasOlder;
      Seen header = item.isBare ? headers.peekFirst() : null;
      if (header != null && header.time <= time && (hasOlder || header.equals(all.getFirst())))
        return true;
      if (!corrects) return false;
      int id = item.facts().id().hashCode();
      Seen same = byId.ceiling(new Seen(0, 0, id));
      return same != null && same.id == id && same.time < time;
    }
  }

  private final FeedSettings settings;
  private final Topic topic;
  private final History history;
  private final String bank;
  private final Scanner scanner;
  private final Map<Integer, Ahead> aheads = new HashMap<>();
  private @Nullable Rules rules;
  private int partitions;
  private boolean current;

  Order(FeedSettings settings, Topic topic, History history, String bank) {
    this.settings = settings;
    this.topic = topic;
    this.history = history;
    this.bank = bank;
    scanner = new Scanner(settings, Scanner.BYTES_OF_MANY);
  }

  /** More records may have come, or have been saved. */
  synchronized void expire(Rules rules) {
    this.rules = rules;
    current = false;
  }

  /** The positions may have gone back, or the rules have changed. */
  synchronized void forget() {
    aheads.clear();
    current = false;
  }

  boolean allows(Item item) {
    boolean corrects = item.dependsOnOrder(settings.reading().correct());
    boolean mayWait = corrects || item.isOtherHeader || item.isBare;
    return !mayWait || !isHeldUp(item, corrects);
  }

  private synchronized boolean isHeldUp(Item item, boolean corrects) {
    if (!current) readAhead();
    current = true;
    if (aheads.size() < partitions && (corrects || item.isOtherHeader)) {
      throw new Unavailable("a partition of " + topic.name + " has no leader.");
    }
    for (var other : aheads.entrySet()) {
      if (other.getKey() == item.record.partition()) continue;
      other.getValue().pass(history.of(other.getKey()).next());
      if (other.getValue().holdsUp(item, corrects)) return true;
    }
    return false;
  }

  private void readAhead() {
    partitions = topic.partitions();
    Map<Integer, Long> ends = partitions == 1 ? Map.of(0, 0L) : topic.readableEnds();
    aheads.entrySet().removeIf(at -> at.getValue().readTo > ends.getOrDefault(at.getKey(), -1L));
    ends.forEach((partition, end) -> ahead(partition).end = end);
    long reach = Math.max(LEAST_OFFSETS, MOST_RECORDS / partitions);
    long stride = Math.max(LEAST_OFFSETS, OFFSETS_A_SCAN / partitions);
    RecordReader reader = new RecordReader(Objects.requireNonNull(rules), settings.reading(), bank);
    for (LongAdder bytes = new LongAdder(); bytes.sum() < BYTES_A_STEP; ) {
      Map<TopicPartition, Stretch> unread = new HashMap<>();
      aheads.forEach((partition, ahead) -> {
        ahead.pass(history.of(partition).next());
        long to = Math.min(ahead.end, ahead.readTo + stride);
        if (ahead.readTo < to && ahead.all.size() < reach) {
          unread.put(
              topic.partition(partition), new Stretch(new OffsetAndMetadata(ahead.readTo), to));
        }
      });
      if (unread.isEmpty()) return;
      scanner.scan(
          unread,
          record -> {
            bytes.add(record.serializedValueSize());
            ahead(record.partition()).add(reader.read(record));
          });
      unread.forEach((each, stretch) -> ahead(each.partition()).readTo = stretch.to());
    }
  }

  private Ahead ahead(int partition) {
    return aheads.computeIfAbsent(partition, _ -> new Ahead());
  }

  @Override
  public synchronized void close() {
    scanner.close();
  }
}
