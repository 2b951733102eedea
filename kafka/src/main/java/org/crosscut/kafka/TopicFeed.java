package org.crosscut.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.crosscut.base.Unavailable;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.SiteClient;
import org.crosscut.ledger.Load;
import org.crosscut.ledger.rows.Profile;

/**
 * One consumer of a topic. It reads each partition from where the bank says, and waits out any
 * outage of the bank or the brokers once it has started.
 */
public final class TopicFeed implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(500);
  private static final Duration GOODBYE = Duration.ofSeconds(3);

  /** So soon an idle feed notices a bank that was restored, and any feed a new profile. */
  private static final Duration ASK_AGAIN = Duration.ofSeconds(2);

  private final FeedSettings settings;
  private final Reporter reporter;
  private final Bank bank;
  private final Topic topic;
  private final DeadLetters deadLetters;
  private final Tally tally = new Tally();
  private final Map<Integer, Saver> savers = new ConcurrentHashMap<>();

  private volatile String topicId = "";
  private volatile boolean started;
  private volatile boolean stopping;
  private volatile boolean toldOfLetters;
  private Profile profile = Profile.NONE;
  private long askedAtNanos;

  /** Whether the consumer stands, in each of its partitions, where the bank goes on. */
  private boolean inStep;

  public TopicFeed(SiteClient site, FeedSettings settings, Reporter reporter) {
    if (settings.topic().equals(settings.deadLetters())) {
      throw new Failure("dead letters need a topic of their own.");
    }
    this.settings = settings;
    this.reporter = reporter;
    bank = new Bank(site, settings.reading());
    deadLetters = new DeadLetters(settings);
    try {
      topic = new Topic(settings.topic(), settings);
    } catch (KafkaException e) {
      throw new Failure(explain(e), e);
    }
  }

  /**
   * Consumes until it is {@linkplain #stop stopped}.
   *
   * @param once whether to return as soon as the bank has all that the topic has now
   * @throws Failure if it cannot start, or cannot go on without its user's word
   */
  public void run(boolean once) {
    try {
      start();
      Map<Integer, Long> ends = once ? topic.ends() : Map.of(0, Long.MAX_VALUE);
      Consumer<byte[], byte[]> consumer = subscribe();
      try {
        consume(consumer, ends);
      } finally {
        consumer.close(CloseOptions.timeout(GOODBYE));
      }
    } catch (KafkaException | Unavailable e) {
      throw new Failure(explain(e), e);
    }
  }

  /** Has {@link #run} return after the records at hand. Any thread may call it. */
  public void stop() {
    stopping = true;
  }

  public Tally tally() {
    return tally;
  }

  /** By partition, whichever consumer has it. It goes on rising while the bank is down. */
  Map<String, Long> lag() {
    Map<String, Long> lag = new TreeMap<>();
    try {
      if (started) {
        topic
            .ends()
            .forEach((partition, end) ->
                lag.put(partition.toString(), Math.max(0, end - saver(partition).next)));
      }
      return lag;
    } catch (KafkaException _) {
      return Map.of();
    }
  }

  private void start() {
    topicId = topic.id();
    List<Load> known = askBank();
    boolean first = known.stream().noneMatch(load -> load.id().startsWith(streams()));
    if (first
        && known.stream().anyMatch(load -> load.note().equals(settings.topic()))
        && !topicId.equals(settings.newTopic())) {
      throw madeAnew(topicId);
    }
    Map<Integer, Long> ends = topic.ends();
    topic
        .starts()
        .forEach((partition, start) -> {
          Saver saver = saver(partition);
          long from = saver.next;
          if (from > ends.getOrDefault(partition, from)) throw outOfRange(partition, from, start);
          if (from < start
              && (first || settings.acceptLoss())
              && saver.save(List.of(), start, profile)) {
            reporter.note(
                "%s-%d no longer has the offsets %d to %d, so they are left out."
                    .formatted(settings.topic(), partition, from, start - 1));
          }
        });
    started = true;
  }

  private Consumer<byte[], byte[]> subscribe() {
    Map<String, Object> client =
        settings.clientOver(
            Map.of(
                "max.poll.records",
                100_000,
                "max.partition.fetch.bytes",
                4 << 20,
                // A bank logs each batch and keeps its key, so a trickle is gathered first.
                "fetch.min.bytes",
                1 << 20,
                "fetch.max.wait.ms",
                200));
    if (!"consumer".equalsIgnoreCase(settings.client().get("group.protocol"))) {
      // How long a killed consumer's partitions wait. A false alarm doubles nothing.
      client.putIfAbsent("session.timeout.ms", 10_000);
    }
    client.put("group.id", settings.group());
    client.put("isolation.level", "read_committed");
    client.put("auto.offset.reset", "none");
    client.put("enable.auto.commit", false);
    client.put("allow.auto.create.topics", false);
    Consumer<byte[], byte[]> consumer =
        new KafkaConsumer<>(client, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    consumer.subscribe(
        List.of(settings.topic()),
        new ConsumerRebalanceListener() {
          @Override
          public void onPartitionsAssigned(Collection<TopicPartition> added) {
            added.forEach(each -> consumer.seek(each, saver(each.partition()).next));
            inStep = false;
          }

          @Override
          public void onPartitionsRevoked(Collection<TopicPartition> taken) {}
        });
    return consumer;
  }

  private void consume(Consumer<byte[], byte[]> consumer, Map<Integer, Long> ends) {
    boolean waiting = false;
    while (!stopping
        && ends.entrySet().stream().anyMatch(end -> saver(end.getKey()).next < end.getValue())) {
      try {
        step(consumer);
        if (waiting) reporter.note("Going on.");
        waiting = false;
        reporter.progress(tally.toString());
      } catch (Unavailable | RetriableException outage) {
        if (!waiting) reporter.note("Waiting: " + explain(outage));
        waiting = true;
        inStep = false;
        Tasks.sleep(POLL);
      }
    }
  }

  private void step(Consumer<byte[], byte[]> consumer) {
    if (!inStep || System.nanoTime() - askedAtNanos > ASK_AGAIN.toNanos()) {
      followBank(consumer);
    }
    try {
      ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL);
      if (inStep) save(consumer, records);
    } catch (OffsetOutOfRangeException gone) {
      // Another consumer may have saved those offsets since the bank was last asked.
      followBank(consumer);
      gone.offsetOutOfRangePartitions()
          .forEach((each, offset) -> {
            if (saver(each.partition()).next == offset) {
              throw outOfRange(
                  each.partition(), offset, topic.starts().getOrDefault(each.partition(), 0L));
            }
          });
    }
  }

  private void followBank(Consumer<byte[], byte[]> consumer) {
    requireSameTopic();
    askBank();
    for (TopicPartition each : consumer.assignment()) {
      long next = saver(each.partition()).next;
      if (consumer.position(each) != next) consumer.seek(each, next);
    }
    inStep = true;
  }

  private List<Load> askBank() {
    profile = bank.profile();
    List<Load> known = bank.partitions();
    Map<Integer, Long> saved = new HashMap<>();
    savers.keySet().forEach(partition -> saved.put(partition, 0L));
    for (Load load : known) {
      if (load.id().startsWith(streams())) {
        saved.put(Integer.valueOf(load.id().substring(streams().length())), load.next());
      }
    }
    saved.forEach((partition, next) -> saver(partition).next = next);
    askedAtNanos = System.nanoTime();
    return known;
  }

  private void save(Consumer<byte[], byte[]> consumer, ConsumerRecords<byte[], byte[]> records) {
    // The position also passes the markers of transactions, which are no records.
    Map<TopicPartition, OffsetAndMetadata> reached = new HashMap<>();
    for (TopicPartition each : consumer.assignment()) {
      long position = consumer.position(each);
      if (position > saver(each.partition()).next)
        reached.put(each, new OffsetAndMetadata(position));
    }
    if (reached.isEmpty()) return;
    // The client would go on in a namesake, at the same offsets.
    requireSameTopic();
    inStep =
        !Tasks.map(
                List.copyOf(reached.entrySet()),
                end ->
                    saver(end.getKey().partition())
                        .save(records.records(end.getKey()), end.getValue().offset(), profile))
            .contains(false);
    // Only for Kafka's own tools, which then show the lag. Nothing here reads these.
    if (inStep) consumer.commitAsync(reached, (_, _) -> {});
  }

  /** What the ids of this topic's streams begin with. The partition follows. */
  private String streams() {
    return Load.OF_TOPIC + topicId + ":";
  }

  private Saver saver(int partition) {
    return savers.computeIfAbsent(
        partition, _ -> new Saver(streams() + partition, settings, bank, this::sendLetters, tally));
  }

  private void sendLetters(List<Item> items) {
    deadLetters.send(items);
    if (!toldOfLetters) {
      toldOfLetters = true;
      reporter.note(
          "Bad records go to %s. The first is %s: %s."
              .formatted(
                  settings.deadLetters(), items.getFirst().origin(), items.getFirst().problem));
    }
  }

  private void requireSameTopic() {
    String now = topic.id();
    if (!now.equals(topicId)) throw madeAnew(now);
  }

  private Failure madeAnew(String id) {
    return new Failure(
        ("%s is not the topic that %s has read under that name: it was made anew, or is on other"
                + " brokers. Records with no transaction_id that are in both would count twice. To"
                + " read it from its start, add --new-topic=%s")
            .formatted(settings.topic(), bank.name(), id));
  }

  private Failure outOfRange(int partition, long offset, long start) {
    String name = settings.topic() + "-" + partition;
    return new Failure(
        offset < start
            ? ("%s has deleted the offsets %d to %d, which %s has not saved. Load those transfers"
                    + " from a file, and go on with --accept-loss.")
                .formatted(name, offset, start - 1, bank.name())
            : ("%s has lost records that %s has saved, up to offset %d, and will give their offsets"
                    + " to others. Move its producers to a new topic, and consume that.")
                .formatted(name, bank.name(), offset - 1));
  }

  private String explain(RuntimeException failure) {
    Throwable cause = failure;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    return switch (failure) {
      case Unavailable _ -> String.valueOf(failure.getMessage());
      case UnknownTopicOrPartitionException _ -> "there is no topic " + settings.topic() + ".";
      case TimeoutException _ ->
          "no broker answers at %s. If they need TLS or SASL, give that with --kafka-config."
              .formatted(settings.client().get("bootstrap.servers"));
      default ->
          "Kafka: "
              + failure.getMessage()
              + (cause.equals(failure) ? "" : ": " + cause.getMessage());
    };
  }

  @Override
  public void close() {
    deadLetters.close();
    topic.close();
  }
}
