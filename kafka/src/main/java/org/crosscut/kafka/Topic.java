package org.crosscut.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.crosscut.base.Unavailable;
import org.crosscut.client.Tasks;

/**
 * What the brokers say of a topic now. Offsets leave out partitions with no leader. Thread-safe.
 */
final class Topic implements AutoCloseable {
  /** What brokers before Kafka 2.8 give as every topic's id. */
  static final String NO_ID = Uuid.ZERO_UUID.toString();

  private static final int PATIENCE_MILLIS = 15_000;

  final String name;
  private final Admin admin;

  Topic(String name, FeedSettings settings) {
    this.name = name;
    Map<String, Object> client = settings.clientOver(Map.of("request.timeout.ms", PATIENCE_MILLIS));
    client.putIfAbsent("default.api.timeout.ms", String.valueOf(client.get("request.timeout.ms")));
    admin = Admin.create(client);
  }

  /** A topic that is made anew has another. */
  String id() {
    Uuid id = describe().topicId();
    return id == null ? NO_ID : id.toString();
  }

  /** A digest of its brokers' id. */
  String cluster() {
    return Position.digest(
        String.valueOf(Tasks.result(admin.describeCluster().clusterId())).getBytes(UTF_8));
  }

  int partitions() {
    return describe().partitions().size();
  }

  short replicas() {
    return (short) describe().partitions().getFirst().replicas().size();
  }

  TopicPartition partition(int number) {
    return new TopicPartition(name, number);
  }

  private TopicDescription describe() {
    return Tasks.result(admin.describeTopics(List.of(name)).allTopicNames())
        .values()
        .iterator()
        .next();
  }

  /** By partition, the first offset that it still keeps. */
  Map<Integer, Long> starts() {
    return list(
        OffsetSpec.earliest(), IsolationLevel.READ_UNCOMMITTED, ListOffsetsResultInfo::offset);
  }

  /** By partition, the offset after the last that is acknowledged. */
  Map<Integer, Long> ends() {
    return list(
        OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED, ListOffsetsResultInfo::offset);
  }

  /** The same, or the first offset of a transaction that is open. */
  Map<Integer, Long> readableEnds() {
    return list(OffsetSpec.latest(), IsolationLevel.READ_COMMITTED, ListOffsetsResultInfo::offset);
  }

  /** By partition, the newest leader epoch in its log. */
  Map<Integer, Long> epochs() {
    return list(
        OffsetSpec.latest(),
        IsolationLevel.READ_UNCOMMITTED,
        end -> end.leaderEpoch().orElse(Position.NO_EPOCH));
  }

  /** Returns the offsets, unless some partition's are missing. */
  Map<Integer, Long> everywhere(Map<Integer, Long> offsets) {
    if (offsets.size() < partitions()) {
      throw new Unavailable("a partition of " + name + " has no leader.");
    }
    return offsets;
  }

  private Map<Integer, Long> list(
      OffsetSpec which, IsolationLevel level, ToLongFunction<ListOffsetsResultInfo> part) {
    Map<TopicPartition, OffsetSpec> wanted =
        describe().partitions().stream()
            .filter(each -> each.leader() != null && !each.leader().isEmpty())
            .collect(toMap(each -> partition(each.partition()), _ -> which));
    Map<Integer, Long> answers = new TreeMap<>();
    Tasks.result(admin.listOffsets(wanted, new ListOffsetsOptions(level)).all())
        .forEach((partition, found) -> answers.put(partition.partition(), part.applyAsLong(found)));
    answers.values().removeIf(answer -> answer < 0);
    return answers;
  }

  /** By partition, what a group has committed. The brokers drop that with the topic. */
  Map<Integer, OffsetAndMetadata> commits(String group) {
    Map<Integer, OffsetAndMetadata> commits = new TreeMap<>();
    Tasks.result(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata())
        .forEach((each, commit) -> {
          if (commit != null && each.topic().equals(name)) commits.put(each.partition(), commit);
        });
    return commits;
  }

  /** For a group that has no members. */
  void commit(String group, Map<TopicPartition, OffsetAndMetadata> commits) {
    Tasks.result(admin.alterConsumerGroupOffsets(group, commits).all());
  }

  /** Whether a record may be missing from its middle. That holds if the brokers do not say. */
  boolean mayBeCompacted() {
    try {
      var settings =
          admin.describeConfigs(List.of(new ConfigResource(ConfigResource.Type.TOPIC, name)));
      ConfigEntry policy =
          Tasks.result(settings.all()).values().iterator().next().get("cleanup.policy");
      return policy == null || !"delete".equals(policy.value());
    } catch (AuthorizationException _) {
      return true;
    }
  }

  boolean exists() {
    try {
      describe();
      return true;
    } catch (UnknownTopicOrPartitionException _) {
      return false;
    }
  }

  /**
   * Makes it with these replicas and settings or, where the brokers refuse, with their defaults.
   */
  void make(Optional<Short> replicas, Map<String, String> settings) {
    try {
      NewTopic topic = new NewTopic(name, Optional.empty(), replicas).configs(settings);
      Tasks.result(admin.createTopics(List.of(topic)).all());
    } catch (TopicExistsException _) {
      // Another consumer was quicker.
    } catch (PolicyViolationException | InvalidConfigurationException forbidden) {
      if (settings.isEmpty()) throw forbidden;
      make(Optional.empty(), replicas.isEmpty() ? Map.of() : settings);
    }
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
