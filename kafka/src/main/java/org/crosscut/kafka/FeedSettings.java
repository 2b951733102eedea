package org.crosscut.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.crosscut.ledger.Terms.Unchecked;
import org.crosscut.ledger.rows.Profile;
import org.jspecify.annotations.Nullable;

/**
 * What to consume, and how.
 *
 * @param client Kafka's own settings, with the brokers' addresses
 * @param deadLetters the topic for records that cannot be saved
 * @param mostBadInARow so many bad records in a row are the feed's fault, and stop it
 */
public record FeedSettings(
    Map<String, String> client,
    String topic,
    String group,
    String deadLetters,
    Reading reading,
    int mostBadInARow,
    Consent consent) {

  /**
   * An operator's answers to a stop. They hold for the start alone.
   *
   * @param newTopic the id of a topic that has taken the name of another, or ""
   * @param sameTopic the id of a topic that was read while it had none, or ""
   * @param loss whether to pass records that can no longer be read
   * @param profile whether to read records again by other rules than at first
   */
  public record Consent(String newTopic, String sameTopic, boolean loss, boolean profile) {}

  /**
   * What the records mean.
   *
   * @param declared goes on top of the profile that the bank keeps for the source
   * @param header of CSV records that have none of their own, as a line of CSV
   * @param ignored nested fields that say nothing of the transfer, whatever their names
   */
  public record Reading(
      String source,
      Profile declared,
      @Nullable String header,
      List<String> ignored,
      boolean correct,
      Unchecked unchecked) {}

  /** A consumer that reads only where it is told to, and is in no group unless one is fixed. */
  KafkaConsumer<byte[], byte[]> reader(Map<String, Object> defaults, Map<String, Object> fixed) {
    Map<String, Object> all = clientOver(defaults);
    if (!fixed.containsKey("group.id")) all.keySet().removeIf(name -> name.startsWith("group."));
    all.put("isolation.level", "read_committed");
    all.put("auto.offset.reset", "none");
    all.put("enable.auto.commit", false);
    all.put("allow.auto.create.topics", false);
    // So many are unpacked at once, whatever their size.
    all.put("max.poll.records", 16);
    all.putAll(fixed);
    return new KafkaConsumer<>(all, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  /** The user's settings for Kafka, over some defaults. */
  Map<String, Object> clientOver(Map<String, Object> defaults) {
    Map<String, Object> all = new HashMap<>(defaults);
    all.put("enable.metrics.push", false);
    all.putAll(client);
    return all;
  }
}
