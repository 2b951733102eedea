package org.crosscut.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Reads stretches of partitions, outside any group. */
final class Scanner implements AutoCloseable {
  /** A fetch's size where stretches are long. */
  static final int BYTES_OF_MANY = 256 << 10;

  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /**
   * @param from with a leader epoch, the brokers must show that their log has it up to there
   */
  record Stretch(OffsetAndMetadata from, long to) {}

  private final FeedSettings settings;
  private final int bytesAFetch;
  private @Nullable KafkaConsumer<byte[], byte[]> kept;

  Scanner(FeedSettings settings, int bytesAFetch) {
    this.settings = settings;
    this.bytesAFetch = bytesAFetch;
  }

  void scan(Map<TopicPartition, Stretch> stretches, Consumer<ConsumerRecord<byte[], byte[]>> each) {
    if (stretches.isEmpty()) return;
    if (kept == null) {
      kept =
          settings.reader(
              Map.of(),
              Map.of(
                  "max.partition.fetch.bytes",
                  bytesAFetch,
                  "fetch.min.bytes",
                  1,
                  "fetch.max.wait.ms",
                  1));
    }
    try {
      scan(kept, new HashMap<>(stretches), each);
    } catch (KafkaException e) {
      // A client never believes a lower epoch than it has once seen.
      close();
      throw e;
    }
  }

  private static void scan(
      KafkaConsumer<byte[], byte[]> reader,
      Map<TopicPartition, Stretch> left,
      Consumer<ConsumerRecord<byte[], byte[]>> each) {
    reader.assign(left.keySet());
    reader.resume(left.keySet());
    left.forEach((partition, stretch) -> reader.seek(partition, stretch.from));
    long heardAt = System.nanoTime();
    while (true) {
      var done =
          left.entrySet().stream()
              .filter(one -> reader.position(one.getKey(), PATIENCE) >= one.getValue().to)
              .map(Map.Entry::getKey)
              .toList();
      reader.pause(done);
      done.forEach(left::remove);
      if (left.isEmpty()) return;
      var records = reader.poll(POLL);
      left.forEach((partition, stretch) ->
          records.records(partition).stream()
              .filter(record -> record.offset() < stretch.to)
              .forEach(each));
      if (!records.nextOffsets().isEmpty()) heardAt = System.nanoTime();
      if (System.nanoTime() - heardAt > PATIENCE.toNanos()) {
        throw new TimeoutException("cannot read " + left.keySet());
      }
    }
  }

  @Override
  public void close() {
    if (kept != null) kept.close(CloseOptions.timeout(Duration.ZERO));
    kept = null;
  }
}
