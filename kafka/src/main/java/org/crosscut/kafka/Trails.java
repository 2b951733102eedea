package org.crosscut.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntToLongFunction;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.crosscut.client.Reporter;

/**
 * One bank's {@link Trail}s in a topic. The brokers keep them with offsets, so they outlast a
 * restore of the bank. A namesake, a reset or release 0.5 may overwrite the offsets of the
 * consumers' group. So they also go to a group with no members, which is named after the bank's
 * identity.
 */
final class Trails {
  private final String group;
  private final Bank bank;
  private final Topic topic;
  private final String topicId;
  private final Reporter reporter;
  private final Map<Integer, Trail> trails = new ConcurrentHashMap<>();
  private final Set<Integer> uncommitted = ConcurrentHashMap.newKeySet();

  /** What was last taken in, so that a trail which was cut on purpose does not come back. */
  private final Map<Integer, Trail> recalled = new HashMap<>();

  private boolean forbidden;

  Trails(String group, Bank bank, Topic topic, String topicId, Reporter reporter) {
    this.group = group;
    this.bank = bank;
    this.topic = topic;
    this.topicId = topicId;
    this.reporter = reporter;
  }

  /** Takes in the trails that reach further than its own. */
  void recall() {
    Map<Integer, OffsetAndMetadata> shared = topic.commits(group);
    Map<Integer, Trail> found = new HashMap<>();
    for (String identity : bank.identities()) {
      String signature = signature(identity);
      for (var commits : List.of(commitsOf(identity), shared)) {
        commits.forEach((partition, commit) -> {
          if (commit.metadata().startsWith(signature)) {
            found.putIfAbsent(
                partition, Trail.parse(commit.metadata().substring(signature.length())));
          }
        });
      }
    }
    found.forEach((partition, trail) -> {
      if (!trail.equals(recalled.put(partition, trail))) {
        trails.merge(partition, trail, (own, other) -> other.end() > own.end() ? other : own);
      }
    });
    shared.forEach((partition, commit) -> {
      if (commit.metadata().isEmpty())
        trails.putIfAbsent(partition, Trail.unnoted(commit.offset()));
    });
  }

  private String signature(String identity) {
    return identity + "/" + topicId + " ";
  }

  private Map<Integer, OffsetAndMetadata> commitsOf(String identity) {
    try {
      return forbidden ? Map.of() : topic.commits(group + "." + identity);
    } catch (GroupAuthorizationException _) {
      return Map.of();
    }
  }

  Map<Integer, Trail> all() {
    return Map.copyOf(trails);
  }

  Trail of(int partition) {
    return trails.getOrDefault(partition, Trail.NONE);
  }

  /** Any thread may call it. */
  void change(int partition, UnaryOperator<Trail> change) {
    trails.put(partition, change.apply(of(partition)));
    uncommitted.add(partition);
  }

  /** Stores those that have changed, and returns the same for the consumers' group. */
  Map<TopicPartition, OffsetAndMetadata> commit(IntToLongFunction next) {
    Map<TopicPartition, OffsetAndMetadata> commits = new HashMap<>();
    for (int partition : uncommitted) {
      String text = signature(bank.identity()) + of(partition).text();
      commits.put(
          topic.partition(partition), new OffsetAndMetadata(next.applyAsLong(partition), text));
    }
    String own = group + "." + bank.identity();
    try {
      if (!commits.isEmpty() && !forbidden) topic.commit(own, commits);
    } catch (GroupAuthorizationException _) {
      forbidden = true;
      reporter.note(
          ("The brokers forbid the group %s. So only the offsets of %s say how a restored bank must"
                  + " read, and nothing else should change them.")
              .formatted(own, group));
    }
    uncommitted.clear();
    return commits;
  }
}
