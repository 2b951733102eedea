package org.crosscut.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.crosscut.client.Failure;
import org.crosscut.client.Tasks;
import org.jspecify.annotations.Nullable;

/** The topic of records that cannot be saved. It is made when the first comes. Thread-safe. */
final class DeadLetters implements AutoCloseable {
  static final String REASON = "crosscut.reason";
  static final String ORIGIN = "crosscut.origin";

  /** Only the brokers should limit a letter, which is larger than its record. */
  private static final int MOST_BYTES = 16 << 20;

  private final FeedSettings settings;
  private @Nullable Producer<byte[], byte[]> producer;

  DeadLetters(FeedSettings settings) {
    this.settings = settings;
  }

  /** Returns once all replicas have them. */
  void send(List<Item> items) {
    try {
      List<Future<RecordMetadata>> sent = new ArrayList<>();
      for (Item item : items) {
        sent.add(producer().send(letter(item)));
        // With the brokers down, each send would wait for a minute before it fails.
        if (sent.getLast().isDone()) Tasks.result(sent.getLast());
      }
      sent.forEach(Tasks::result);
    } catch (RetriableException passing) {
      throw passing;
    } catch (KafkaException refused) {
      Item first = items.getFirst();
      throw new Failure(
          ("the record %s cannot be saved (%s), nor written to %s (%s). Make that topic and allow"
                  + " writes to it, or name another with --dead-letters.")
              .formatted(
                  first.origin(), first.problem, settings.deadLetters(), refused.getMessage()),
          refused);
    }
  }

  private ProducerRecord<byte[], byte[]> letter(Item item) {
    ConsumerRecord<byte[], byte[]> record = item.record;
    ProducerRecord<byte[], byte[]> letter =
        new ProducerRecord<>(settings.deadLetters(), record.key(), record.value());
    record.headers().forEach(letter.headers()::add);
    letter.headers().add(REASON, String.valueOf(item.problem).getBytes(UTF_8));
    letter.headers().add(ORIGIN, item.origin().getBytes(UTF_8));
    return letter;
  }

  private synchronized Producer<byte[], byte[]> producer() {
    if (producer == null) {
      try (Topic topic = new Topic(settings.deadLetters(), settings)) {
        topic.makeIfMissing();
      }
      Map<String, Object> client = settings.clientOver(Map.of("max.request.size", MOST_BYTES));
      client.put("acks", "all");
      producer = new KafkaProducer<>(client, new ByteArraySerializer(), new ByteArraySerializer());
    }
    return producer;
  }

  @Override
  public synchronized void close() {
    if (producer != null) producer.close(Duration.ZERO);
  }
}
