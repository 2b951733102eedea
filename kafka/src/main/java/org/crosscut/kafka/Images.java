package org.crosscut.kafka;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.crosscut.kafka.Scanner.Stretch;
import org.crosscut.ledger.rows.Change;

/**
 * Brings an update's two images together, if they are near each other in one partition. Where the
 * update changes what names its row, such as the sign, the old row must be deleted. Each partition
 * may have a thread of its own.
 */
final class Images {
  private final FeedSettings settings;
  private final Topic topic;
  private final String bank;

  /** By partition, the updates that may get another image. */
  private final Map<Integer, Updates> open = new ConcurrentHashMap<>();

  Images(FeedSettings settings, Topic topic, String bank) {
    this.settings = settings;
    this.topic = topic;
    this.bank = bank;
  }

  void forget() {
    open.clear();
  }

  /**
   * Takes a partition's next record. A delete goes into the {@link Item#renamed} of its update, or
   * of its old image if the update has been passed.
   *
   * @param unsaved the records just before it
   */
  void pair(Item item, List<Item> unsaved, Rules rules) {
    if (!isChange(item)) return;
    Updates updates = open.get(item.record.partition());
    if (updates == null) {
      updates = readBefore(item.record, rules);
      open.put(item.record.partition(), updates);
    }
    updates.see(item, unsaved);
  }

  private static boolean isChange(Item item) {
    return item.oldImage != null || item.facts().change() != Change.NONE;
  }

  /**
   * The other image may have been passed by an earlier run, and may itself be the second of two.
   */
  private Updates readBefore(ConsumerRecord<?, ?> first, Rules rules) {
    Updates updates = new Updates();
    long from =
        Math.max(
            topic.starts().getOrDefault(first.partition(), 0L),
            first.offset() - 2 * Recent.MOST_OFFSETS_APART);
    RecordReader reader = new RecordReader(rules, settings.reading(), bank);
    try (Scanner scanner = new Scanner(settings, Scanner.BYTES_OF_MANY)) {
      scanner.scan(
          Map.of(
              topic.partition(first.partition()),
              new Stretch(new OffsetAndMetadata(from), first.offset())),
          record -> {
            Item item = reader.read(record);
            if (isChange(item)) updates.see(item, List.of());
          });
    }
    return updates;
  }
}
