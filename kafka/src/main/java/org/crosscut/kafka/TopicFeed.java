package org.crosscut.kafka;

import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.crosscut.base.Unavailable;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.SiteClient;
import org.jspecify.annotations.Nullable;

/**
 * One consumer of a topic. It reads each partition from where the bank says, and waits out any
 * outage of the bank or the brokers.
 */
public final class TopicFeed implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofMillis(500);

  private final FeedSettings settings;
  private final Reporter reporter;
  private final Bank bank;
  private final Topic topic;
  private final Tally tally = new Tally();

  private volatile @Nullable Pump started;
  private volatile boolean stopping;

  /** By partition, the offset that the bank must reach for {@link #run} to end. */
  private Map<Integer, Long> ends = Map.of(0, Long.MAX_VALUE);

  public TopicFeed(SiteClient site, FeedSettings settings, Reporter reporter) {
    if (settings.topic().equals(settings.deadLetters())) {
      throw new Failure("dead letters need a topic of their own.");
    }
    this.settings = settings;
    this.reporter = reporter;
    bank = new Bank(site, settings.reading());
    try {
      topic = new Topic(settings.topic(), settings);
    } catch (KafkaException e) {
      throw new Failure(explain(e), e);
    }
  }

  /**
   * Consumes until it is {@linkplain #stop stopped}.
   *
   * @param once whether to return as soon as the bank has all that the topic has now. Such a run
   *     waits for its start only as long as other commands do.
   * @throws Failure if it cannot start, or cannot go on without its user's word
   */
  public void run(boolean once) {
    try {
      try {
        consume(once);
      } finally {
        Pump pump = started;
        if (pump != null) pump.close();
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
    Pump pump = started;
    try {
      if (pump != null) {
        topic
            .ends()
            .forEach((partition, end) ->
                lag.put(partition.toString(), Math.max(0, end - pump.next(partition))));
      }
      return lag;
    } catch (KafkaException _) {
      return Map.of();
    }
  }

  private void consume(boolean once) {
    long began = System.nanoTime();
    boolean waiting = false;
    while (!stopping) {
      try {
        Pump pump = Objects.requireNonNullElseGet(started, () -> start(once));
        if (ends.entrySet().stream().allMatch(end -> pump.next(end.getKey()) >= end.getValue()))
          return;
        pump.step();
        if (waiting) reporter.note("Going on.");
        waiting = false;
        reporter.progress(tally.toString());
      } catch (Unavailable | RetriableException | OffsetOutOfRangeException outage) {
        boolean late = once && System.nanoTime() - began > SiteClient.PATIENCE.toNanos();
        if (started == null && (late || outage instanceof UnknownTopicOrPartitionException))
          throw outage;
        if (!waiting) reporter.note("Waiting: " + explain(outage));
        waiting = true;
        Tasks.sleep(PAUSE);
      }
    }
  }

  private Pump start(boolean once) {
    Pump pump = new Pump(settings, bank, topic, tally, reporter);
    try {
      pump.begin();
      if (once) findEnds();
    } catch (RuntimeException e) {
      pump.close();
      throw e;
    }
    started = pump;
    return pump;
  }

  private void findEnds() {
    ends = topic.everywhere(topic.ends());
    topic
        .readableEnds()
        .forEach((partition, readable) -> {
          if (readable < ends.getOrDefault(partition, 0L)) {
            reporter.note(
                "%s has an open transaction at offset %d. The records after it wait for its end."
                    .formatted(topic.partition(partition), readable));
          }
        });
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
    topic.close();
  }
}
