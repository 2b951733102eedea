package org.crosscut.kafka;

import static java.util.stream.Collectors.toMap;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.crosscut.client.Tasks;

/** What the brokers say of a topic now. Thread-safe. */
final class Topic implements AutoCloseable {
  private static final int PATIENCE_MILLIS = 15_000;

  private final String name;
  private final Admin admin;

  Topic(String name, FeedSettings settings) {
    this.name = name;
    Map<String, Object> client = settings.clientOver(Map.of("request.timeout.ms", PATIENCE_MILLIS));
    client.putIfAbsent("default.api.timeout.ms", String.valueOf(client.get("request.timeout.ms")));
    admin = Admin.create(client);
  }

  /** A topic that is made anew has another. */
  String id() {
    return describe().topicId().toString();
  }

  private TopicDescription describe() {
    return Tasks.result(admin.describeTopics(List.of(name)).allTopicNames())
        .values()
        .iterator()
        .next();
  }

  /** By partition, the first offset that it still keeps. */
  Map<Integer, Long> starts() {
    return offsets(OffsetSpec.earliest());
  }

  /** By partition, the offset after the last that is committed. */
  Map<Integer, Long> ends() {
    return offsets(OffsetSpec.latest());
  }

  private Map<Integer, Long> offsets(OffsetSpec which) {
    Map<TopicPartition, OffsetSpec> wanted =
        describe().partitions().stream()
            .collect(toMap(each -> new TopicPartition(name, each.partition()), _ -> which));
    Map<Integer, Long> offsets = new TreeMap<>();
    var committed = new ListOffsetsOptions(IsolationLevel.READ_COMMITTED);
    Tasks.result(admin.listOffsets(wanted, committed).all())
        .forEach((partition, found) -> offsets.put(partition.partition(), found.offset()));
    return offsets;
  }

  /** Makes it with the brokers' defaults. One that exists needs no right to make topics. */
  void makeIfMissing() {
    try {
      describe();
    } catch (UnknownTopicOrPartitionException _) {
      try {
        NewTopic topic = new NewTopic(name, Optional.empty(), Optional.empty());
        Tasks.result(admin.createTopics(List.of(topic)).all());
      } catch (TopicExistsException _) {
        // Another consumer was quicker.
      }
    }
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
