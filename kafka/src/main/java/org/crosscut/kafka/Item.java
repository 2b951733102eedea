package org.crosscut.kafka;

import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** A record as it was read: a row, a bad record, or one that says nothing, as a tombstone does. */
final class Item {
  private static final String[] NO_VALUES = {};

  final ConsumerRecord<byte[], byte[]> record;

  /** Null unless it is a row. */
  @Nullable Shape shape;

  /** One for each of the shape's names. */
  String[] values = NO_VALUES;

  /** Null unless it is bad. */
  @Nullable String problem;

  Item(ConsumerRecord<byte[], byte[]> record) {
    this.record = record;
  }

  void refuse(String why) {
    shape = null;
    problem = why;
  }

  /** As Kafka's tools write it: {@code TOPIC-PARTITION@OFFSET}. */
  String origin() {
    return record.topic() + "-" + record.partition() + "@" + record.offset();
  }
}
