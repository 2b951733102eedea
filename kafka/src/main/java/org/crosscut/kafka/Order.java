package org.crosscut.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Keeps a correction behind the row that it corrects. Both have one key, and so one partition,
 * unless partitions were added between them. That was before some partition's first record. So a
 * correction waits for all that is older than any first record before it. Thread-safe.
 */
final class Order {
  private final Topic topic;
  private final History history;
  private final Map<Integer, Long> firstTimes = new HashMap<>();
  private final TreeSet<Long> barriers = new TreeSet<>();
  private final Map<Long, Map<Integer, Long>> offsets = new HashMap<>();
  private boolean current;

  Order(Topic topic, History history) {
    this.topic = topic;
    this.history = history;
  }

  /** Records have been fetched, and with them a partition may have begun. */
  synchronized void expire() {
    current = false;
  }

  /** No two records wait for each other, since each waits only for older ones. */
  synchronized boolean allows(ConsumerRecord<?, ?> correction) {
    if (!current && firstTimes.size() < topic.partitions()) {
      topic.firstTimes().forEach(firstTimes::putIfAbsent);
      barriers.addAll(firstTimes.values());
    }
    current = true;
    Long barrier = barriers.floor(correction.timestamp());
    return barrier == null
        || offsets
            .computeIfAbsent(barrier, time -> topic.everywhere(topic.offsetsAt(time)))
            .entrySet()
            .stream()
            .allMatch(older ->
                older.getKey() == correction.partition()
                    || history.of(older.getKey()).next() >= older.getValue());
  }
}
