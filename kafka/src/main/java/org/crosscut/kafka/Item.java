package org.crosscut.kafka;

import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.LoneRows.Judged;
import org.jspecify.annotations.Nullable;

/** A record as it was read: a row, a bad record, or a header or blank that says nothing. */
final class Item {
  final ConsumerRecord<byte[], byte[]> record;

  /** Null unless it is a row. */
  @Nullable Judged row;

  /** Whether it is CSV that names no columns of its own. */
  boolean isBare;

  /** Whether it is a header, and not the one in use. */
  boolean isOtherHeader;

  /** Its nested fields that were not read, though their names have a meaning. */
  List<String> passedOver = List.of();

  /** Null unless it is bad. */
  @Nullable String problem;

  /** Why the feed must stop before it, if it must. */
  @Nullable String question;

  Item(ConsumerRecord<byte[], byte[]> record) {
    this.record = record;
  }

  void refuse(String why) {
    row = null;

    problem = why;
  }

  boolean hasId() {
    return !facts().id().isEmpty();
  }

  /** Whether only its time puts it after the plain row that it may correct. */
  boolean dependsOnOrder(boolean allCorrect) {
    return hasId()
        && !isChange()
        && facts().version() == Facts.NO_VERSION
        && (allCorrect || !facts().payment());
  }

  boolean isChange() {
    return row != null && row.change() != null;
  }

  Facts facts() {
    return row == null || row.facts() == null ? Facts.PLAIN : row.facts();
  }

  String currency() {
    return row == null ? "" : row.currency();
  }

  /** As Kafka's tools write it: {@code TOPIC-PARTITION@OFFSET}. */
  String place() {
    return record.topic() + "-" + record.partition() + "@" + record.offset();
  }
}
