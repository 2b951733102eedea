package org.crosscut.kafka;

import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.crosscut.ledger.rows.Change;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.LoneRows.Judged;
import org.jspecify.annotations.Nullable;

/** A record as it was read: a row, a bad record, or a header or blank that says nothing. */
final class Item {
  final ConsumerRecord<byte[], byte[]> record;

  /** Null unless it is a row. */
  @Nullable Judged row;

  /** If it is the image from before an update: that row, as a delete. */
  @Nullable Judged oldImage;

  /** The deletes that must be saved before it, since an update has given their rows other names. */
  List<Item> renamed = List.of();

  /** Whether it is CSV that names no columns of its own. */
  boolean isBare;

  /** Whether only its saved row can show that its D is a delete, and no debit. */
  boolean mayBeDebit;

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
    oldImage = null;
    renamed = List.of();
    problem = why;
  }

  boolean hasId() {
    return !facts().id().isEmpty();
  }

  /** Whether only its place in the topic puts it after the row that it may correct. */
  boolean dependsOnOrder(boolean allCorrect) {
    return hasId()
        && (facts().version() == Facts.NO_VERSION || mayBeDebit)
        && (allCorrect
            || facts().corrects()
            || !facts().payment()
            || facts().change() == Change.INSERT);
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
