package org.crosscut.kafka;

import java.util.HashMap;
import java.util.Map;
import org.crosscut.ledger.Terms.Unchecked;
import org.crosscut.ledger.rows.Profile;
import org.jspecify.annotations.Nullable;

/**
 * What to consume, and how.
 *
 * @param client Kafka's own settings, with the brokers' addresses
 * @param deadLetters the topic for records that cannot be saved
 * @param mostBadInARow so many bad records in a row are the feed's fault, and stop it
 * @param newTopic the id of a topic that is known to have taken the name of an earlier one, or ""
 * @param acceptLoss whether to pass, at the start, records that were deleted unsaved
 */
public record FeedSettings(
    Map<String, String> client,
    String topic,
    String group,
    String deadLetters,
    Reading reading,
    int mostBadInARow,
    String newTopic,
    boolean acceptLoss) {

  /**
   * What the records mean.
   *
   * @param declared goes on top of the profile that the bank keeps for the source
   * @param header of CSV records that have none of their own, as a line of CSV
   */
  public record Reading(
      String source,
      Profile declared,
      @Nullable String header,
      boolean correct,
      Unchecked unchecked) {}

  /** The user's settings for Kafka, over some defaults. */
  Map<String, Object> clientOver(Map<String, Object> defaults) {
    Map<String, Object> all = new HashMap<>(defaults);
    all.put("enable.metrics.push", false);
    all.putAll(client);
    return all;
  }
}
