package org.crosscut.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** Fetches a topic's records, as many at a time as the heap has room for. */
final class Fetcher implements AutoCloseable {
  /** Kafka's own limits count compressed bytes, so records are taken from it a few at a time. */
  private static final long MOST_BYTES = Math.min(48 << 20, Runtime.getRuntime().maxMemory() / 16);

  private static final int BYTES_OF_A_RECORD = 300;
  private static final int BYTES_OF_A_HEADER = 150;

  /** All records of a partition before {@code end}, which also passes transactions' markers. */
  record Run(int partition, List<ConsumerRecord<byte[], byte[]>> records, long end) {
    Run before(long limit) {
      return end <= limit
          ? this
          : new Run(
              partition, records.stream().takeWhile(each -> each.offset() < limit).toList(), limit);
    }
  }

  private final FeedSettings settings;
  private final Topic topic;
  private @Nullable Consumer<byte[], byte[]> kept;

  /** Where that stands. A seek would drop what it has fetched ahead. */
  private Map<Integer, Long> positions = new HashMap<>();

  Fetcher(FeedSettings settings, Topic topic) {
    this.settings = settings;
    this.topic = topic;
  }

  /**
   * @param from by partition, the first offset that is wanted
   */
  List<Run> fetch(Map<Integer, Long> from, Duration wait) {
    Consumer<byte[], byte[]> reader = reader();
    if (!from.keySet().equals(positions.keySet())) {
      reader.assign(from.keySet().stream().map(topic::partition).toList());
    }
    from.forEach((partition, offset) -> {
      if (!offset.equals(positions.get(partition))) reader.seek(topic.partition(partition), offset);
    });
    positions.clear();
    Map<Integer, Run> runs = new TreeMap<>();
    for (long bytes = 0; bytes < MOST_BYTES; ) {
      ConsumerRecords<byte[], byte[]> some = reader.poll(runs.isEmpty() ? wait : Duration.ZERO);
      if (some.nextOffsets().isEmpty()) break;
      some.nextOffsets()
          .forEach((each, next) -> {
            Run run = runs.get(each.partition());
            List<ConsumerRecord<byte[], byte[]>> records =
                run == null ? new ArrayList<>() : run.records;
            records.addAll(some.records(each));
            runs.put(each.partition(), new Run(each.partition(), records, next.offset()));
          });
      bytes += BYTES_OF_A_RECORD;
      for (ConsumerRecord<byte[], byte[]> record : some) {
        bytes += sizeOf(record);
      }
    }
    positions = new HashMap<>(from);
    runs.forEach((partition, run) -> positions.put(partition, run.end));
    return List.copyOf(runs.values());
  }

  private static long sizeOf(ConsumerRecord<byte[], byte[]> record) {
    long bytes =
        (long) BYTES_OF_A_RECORD + record.serializedKeySize() + record.serializedValueSize();
    for (Header header : record.headers()) {
      bytes +=
          BYTES_OF_A_HEADER
              + header.key().length()
              + (header.value() == null ? 0 : header.value().length);
    }
    return bytes;
  }

  private Consumer<byte[], byte[]> reader() {
    if (kept == null) {
      kept =
          settings.reader(
              Map.of(
                  "fetch.max.bytes",
                  16 << 20,
                  "max.partition.fetch.bytes",
                  4 << 20,
                  // A bank logs each batch and keeps its key, so a trickle is gathered first.
                  "fetch.min.bytes",
                  1 << 20,
                  "fetch.max.wait.ms",
                  200),
              Map.of());
    }
    return kept;
  }

  /** It may be used again, and then has forgotten all that it knew of the brokers. */
  @Override
  public void close() {
    if (kept != null) kept.close(CloseOptions.timeout(Duration.ZERO));
    kept = null;
    positions.clear();
  }
}
