package org.crosscut.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.crosscut.base.Unavailable;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.kafka.Scanner.Stretch;
import org.jspecify.annotations.Nullable;

/**
 * The topic of records that cannot be saved. A record that is there may have been resent, so it
 * stays a dead letter however often it is read. Thread-safe.
 */
final class DeadLetters implements AutoCloseable {
  static final String REASON = "crosscut.reason";
  static final String ORIGIN = "crosscut.origin";
  static final String BANK = "crosscut.bank";

  /** Of a letter before it is compressed. */
  private static final int MOST_BYTES = 30 << 20;

  private static final int BYTES_A_FETCH = 1 << 20;
  private static final Pattern ORIGINS =
      Pattern.compile(".*-(\\d{1,9})@(\\d{1,18})(?:/(.*)/(.*))?");

  private final FeedSettings settings;
  private final History history;
  private final Bank bank;
  private final Topic source;
  private final Reporter reporter;
  private final Topic topic;

  /**
   * By partition, the offset and the {@link #key} of each letter that the bank may not have passed.
   */
  private final Map<Integer, LongSet> written = new ConcurrentHashMap<>();

  /** How far the letters have been read, in the topic that has this id. */
  private final Map<Integer, Long> recalled = new HashMap<>();

  private String recalledId = "";
  private @Nullable Producer<byte[], byte[]> producer;
  private boolean current;
  private boolean told;

  DeadLetters(FeedSettings settings, Topic source, History history, Bank bank, Reporter reporter) {
    this.settings = settings;
    this.history = history;
    this.bank = bank;
    this.source = source;
    this.reporter = reporter;
    topic = new Topic(settings.deadLetters(), settings);
  }

  boolean hasAny(int partition, long offset) {
    return written(partition).contains(offset);
  }

  /** Brokers that lose records give their offsets to others, so a letter is of one very record. */
  boolean has(ConsumerRecord<byte[], byte[]> record) {
    return hasAny(record.partition(), record.offset())
        && written(record.partition()).contains(key(record.offset(), Position.digestOf(record)));
  }

  /** Release 0.5 wrote neither its bank nor its topic's id, so such a letter may be another's. */
  boolean hasUnsigned(ConsumerRecord<byte[], byte[]> record) {
    return hasAny(record.partition(), record.offset())
        && record.offset() < history.trails.of(record.partition()).firstNoted()
        && written(record.partition()).contains(key(record.offset(), Position.contentOf(record)));
  }

  /** Negative, and so no offset. */
  private static long key(long offset, String digest) {
    return (HashCommon.mix(offset) + digest.hashCode()) | Long.MIN_VALUE;
  }

  private void add(int partition, long offset, String digest) {
    written(partition).addAll(LongSet.of(offset, key(offset, digest)));
  }

  private LongSet written(int partition) {
    return written.computeIfAbsent(partition, _ -> LongSets.synchronize(new LongOpenHashSet()));
  }

  /** Forgets letters whose offsets the bank has passed. */
  void passed(List<Item> items) {
    for (Item item : items) {
      long offset = item.record.offset();
      written(item.record.partition()).remove(offset);
      written(item.record.partition()).remove(key(offset, Position.digestOf(item.record)));
    }
  }

  /**
   * Others may have written letters meanwhile.
   *
   * @param wentBack whether the bank has lost offsets since the last time
   */
  synchronized void expire(boolean wentBack) {
    if (wentBack) recalled.clear();
    current = false;
  }

  /** Reads which of the records ahead have letters, unless that is known. */
  synchronized void recall() {
    if (!current) read();
    current = true;
  }

  private void read() {
    try (Scanner scanner = new Scanner(settings, BYTES_A_FETCH)) {
      if (!topic.exists()) return;
      String id = topic.id();
      if (!id.equals(recalledId)) recalled.clear();
      recalledId = id;
      Map<Integer, Long> starts = topic.starts();
      Map<Integer, Long> ends = topic.everywhere(topic.readableEnds());
      Map<TopicPartition, Stretch> unread = new HashMap<>();
      ends.forEach((partition, end) -> {
        long from =
            Math.max(starts.getOrDefault(partition, 0L), recalled.getOrDefault(partition, 0L));
        if (from < end)
          unread.put(topic.partition(partition), new Stretch(new OffsetAndMetadata(from), end));
      });
      List<String> signatures = bank.identities().stream().map(this::signature).toList();
      scanner.scan(unread, letter -> remember(letter, signatures));
      recalled.putAll(ends);
    } catch (AuthorizationException _) {
      // As if they were deleted: after a restore, the trails show that some are missing.
    }
  }

  private String signature(String identity) {
    return bank.name() + "/" + identity;
  }

  private void remember(ConsumerRecord<byte[], byte[]> letter, List<String> signatures) {
    Matcher origin = ORIGINS.matcher(header(letter, ORIGIN));
    if (!origin.matches()) return;
    int partition = Integer.parseInt(origin.group(1));
    long offset = Long.parseLong(origin.group(2));
    if (offset < history.of(partition).next()) return;
    if (origin.group(3) == null) {
      add(partition, offset, Position.contentOf(letter));
    } else if (history.topicId.equals(origin.group(3))
        && signatures.contains(header(letter, BANK))) {
      add(partition, offset, origin.group(4));
    }
  }

  private static String header(ConsumerRecord<byte[], byte[]> letter, String name) {
    Header header = letter.headers().lastHeader(name);
    return header == null || header.value() == null ? "" : new String(header.value(), UTF_8);
  }

  /** Writes those that have no letter yet, and returns once all replicas have them. */
  synchronized void send(List<Item> bad) {
    recall();
    List<Item> items = bad.stream().filter(item -> !has(item.record)).toList();
    if (items.isEmpty()) return;
    Item first = items.getFirst();
    try {
      write(items);
    } catch (RetriableException passing) {
      closeProducer();
      throw new Unavailable(
          "%s takes no dead letters now (%s).".formatted(topic.name, passing.getMessage()));
    } catch (KafkaException refused) {
      throw new Failure(
          ("the record %s cannot be saved (%s), nor written to %s (%s). Make that topic and allow"
                  + " writes to it, or name another with --dead-letters.")
              .formatted(first.place(), first.problem, topic.name, refused.getMessage()),
          refused);
    }
    if (!told) {
      told = true;
      reporter.note(
          "Bad records go to %s. The first is %s: %s."
              .formatted(topic.name, first.place(), first.problem));
    }
  }

  private void write(List<Item> items) {
    Producer<byte[], byte[]> to = producer();
    List<Future<RecordMetadata>> sent = new ArrayList<>();
    for (Item item : items) {
      ProducerRecord<byte[], byte[]> letter =
          new ProducerRecord<>(topic.name, item.record.key(), item.record.value());
      item.record.headers().forEach(letter.headers()::add);
      sent.add(to.send(signed(letter, item, "")));
      // With the brokers down, each send would wait for a minute before it fails.
      if (sent.getLast().isDone()) await(sent.getLast(), item, to);
    }
    for (int at = 0; at < items.size(); at++) {
      await(sent.get(at), items.get(at), to);
    }
  }

  private void await(Future<RecordMetadata> sent, Item item, Producer<byte[], byte[]> to) {
    if (has(item.record)) return;
    try {
      Tasks.result(sent);
    } catch (RecordTooLargeException _) {
      var empty = new ProducerRecord<>(topic.name, item.place().getBytes(UTF_8), new byte[0]);
      Tasks.result(
          to.send(
              signed(empty, item, ". It is too large for this topic, so read it at its origin")));
      reporter.note(
          "%s is too large for %s, so its letter has only the reason and origin."
              .formatted(item.place(), topic.name));
    }
    add(item.record.partition(), item.record.offset(), Position.digestOf(item.record));
  }

  private ProducerRecord<byte[], byte[]> signed(
      ProducerRecord<byte[], byte[]> letter, Item item, String remark) {
    letter.headers().add(REASON, (item.problem + remark).getBytes(UTF_8));
    String origin = String.join("/", item.place(), history.topicId, Position.digestOf(item.record));
    letter.headers().add(ORIGIN, origin.getBytes(UTF_8));
    letter.headers().add(BANK, signature(bank.identity()).getBytes(UTF_8));
    return letter;
  }

  /** A topic that exists needs no right to make topics. */
  private Producer<byte[], byte[]> producer() {
    if (!topic.exists()) {
      closeProducer();
      topic.make(
          Optional.of(source.replicas()).filter(replicas -> replicas > 1),
          Map.of("max.message.bytes", String.valueOf(MOST_BYTES)));
    }
    if (producer == null) {
      Map<String, Object> client =
          settings.clientOver(Map.of("max.request.size", MOST_BYTES, "compression.type", "gzip"));
      client.put("acks", "all");
      client.remove("transactional.id");
      producer = new KafkaProducer<>(client, new ByteArraySerializer(), new ByteArraySerializer());
    }
    return producer;
  }

  private void closeProducer() {
    if (producer != null) producer.close(Duration.ZERO);
    producer = null;
  }

  @Override
  public synchronized void close() {
    closeProducer();
    topic.close();
  }
}
