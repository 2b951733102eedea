package org.crosscut.kafka;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.ledger.Terms.Unchecked;
import org.crosscut.ledger.rows.Profile;
import org.jspecify.annotations.Nullable;

/** The options of one command. */
final class Command {
  private final Scene scene;
  final String topic;
  final List<String> notes = new CopyOnWriteArrayList<>();
  Map<String, String> client;
  String bank = "a";
  String group = "";
  String source = "default";
  String profile = "{}";
  @Nullable String header;
  List<String> ignored = List.of();
  Unchecked unchecked = Unchecked.REFUSE;
  int stopAfter = 100;
  String newTopic = "";
  boolean correct;
  boolean acceptLoss;
  boolean acceptProfile;
  String sameTopic = "";

  Command(Scene scene, String topic, int partitions) {
    this.scene = scene;
    client = scene.broker.plain();
    this.topic = topic;
    if (partitions > 0) scene.make(topic, partitions);
  }

  FeedSettings settings() {
    var reading =
        new FeedSettings.Reading(
            source, Profile.parse(profile), header, ignored, correct, unchecked);
    return new FeedSettings(
        client,
        topic,
        topic + group,
        topic + ".dead",
        reading,
        stopAfter,
        new FeedSettings.Consent(newTopic, sameTopic, acceptLoss, acceptProfile));
  }

  TopicFeed feed() {
    return new TopicFeed(
        scene.cluster.client().site(bank),
        settings(),
        new Reporter() {
          @Override
          public void progress(String state) {}

          @Override
          public void note(String fact) {
            notes.add(fact);
          }
        });
  }

  String once() {
    try (TopicFeed feed = feed()) {
      feed.run(true);
      return feed.tally().toString();
    }
  }

  String refused(String cause) {
    String message = String.valueOf(assertThrows(Failure.class, this::once).getMessage());
    assertTrue(message.contains(cause), message);
    return message;
  }

  void send(String... values) {
    scene.send(topic, 0, List.of(values));
  }

  void deleteBefore(long offset) {
    deleteBefore(0, offset);
  }

  void deleteBefore(int partition, long offset) {
    Tasks.result(
        scene
            .admin
            .deleteRecords(
                Map.of(new TopicPartition(topic, partition), RecordsToDelete.beforeOffset(offset)))
            .all());
  }
}
