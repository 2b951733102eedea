package org.crosscut.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.crosscut.client.Reporter;

/**
 * One consumer's place in its group, which shares out the partitions. Other members may save at
 * another bank, or nowhere, so it also takes any partition that stands still at its own. Two
 * readers of one partition double nothing.
 */
final class Group implements AutoCloseable {
  private static final Duration GOODBYE = Duration.ofSeconds(3);
  private static final Duration NEGLECT = Duration.ofSeconds(8);

  private record Stall(long next, long sinceNanos) {}

  private final String name;
  private final Topic topic;
  private final History history;
  private final Reporter reporter;

  /** It fetches nothing. */
  private final Consumer<byte[], byte[]> member;

  private final Map<Integer, Stall> stalls = new HashMap<>();
  private final Set<Integer> adopted = new HashSet<>();
  private final Map<TopicPartition, OffsetAndMetadata> latest = new HashMap<>();
  private final Set<TopicPartition> uncommitted = new HashSet<>();

  private boolean joining;

  Group(FeedSettings settings, Topic topic, History history, Reporter reporter) {
    this.topic = topic;
    this.history = history;
    this.reporter = reporter;
    name = settings.group();
    boolean classic = !"consumer".equalsIgnoreCase(settings.client().get("group.protocol"));
    // How long a killed consumer keeps its partitions.
    Map<String, Object> defaults = classic ? Map.of("session.timeout.ms", 10_000) : Map.of();
    member = settings.reader(defaults, Map.of("group.id", name));
  }

  /** The partitions to read now. */
  Set<Integer> share(Duration wait) {
    if (!joining) join();
    member.poll(wait);
    Set<Integer> share = new TreeSet<>(adopted);
    member.assignment().forEach(each -> share.add(each.partition()));
    return share;
  }

  private void join() {
    joining = true;
    member.subscribe(
        List.of(topic.name),
        new ConsumerRebalanceListener() {
          @Override
          public void onPartitionsAssigned(Collection<TopicPartition> added) {
            added.forEach(each -> member.seek(each, 0));
            member.pause(added);
            adopted.clear();
          }

          @Override
          public void onPartitionsRevoked(Collection<TopicPartition> taken) {}
        });
  }

  /** Takes the partitions that have records waiting, and that nobody saves. */
  void adoptNeglected() {
    Set<Integer> share = share(Duration.ZERO);
    long now = System.nanoTime();
    Set<Integer> neglected = new TreeSet<>();
    topic
        .readableEnds()
        .forEach((partition, end) -> {
          long next = history.of(partition).next();
          Stall stall = stalls.get(partition);
          if (next >= end || share.contains(partition)) {
            stalls.remove(partition);
          } else if (stall == null || stall.next != next) {
            stalls.put(partition, new Stall(next, now));
          } else if (now - stall.sinceNanos > NEGLECT.toNanos()) {
            neglected.add(partition);
          }
        });
    if (adopted.addAll(neglected)) {
      reporter.note(
          "No other member of %s saves the partitions %s at this bank, so this one reads them too."
              .formatted(name, neglected));
    }
  }

  /** Another consumer has saved some of that partition after all. */
  void leaveToOthers(int partition) {
    adopted.remove(partition);
  }

  /** The offsets themselves are for Kafka's own tools, which then show the lag. */
  void commit(Map<TopicPartition, OffsetAndMetadata> news) {
    latest.putAll(news);
    uncommitted.addAll(news.keySet());
    Map<TopicPartition, OffsetAndMetadata> commits = new HashMap<>(latest);
    commits.keySet().retainAll(uncommitted);
    uncommitted.clear();
    if (commits.isEmpty()) return;
    member.commitAsync(
        commits,
        (_, failure) -> {
          if (failure != null) uncommitted.addAll(commits.keySet());
        });
  }

  @Override
  public void close() {
    try {
      commit(Map.of());
    } finally {
      member.close(CloseOptions.timeout(GOODBYE));
    }
  }
}
