package org.crosscut.kafka;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.crosscut.kafka.Scanner.Stretch;
import org.crosscut.ledger.rows.Change;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.LoneRows.Judged;

/**
 * Brings an update's two images together, if they are near each other in one partition. Where the
 * update changes what names its row, such as the sign, the old row must be deleted. Each partition
 * may have a thread of its own.
 */
final class Images {
  private static final int MOST_OFFSETS_APART = 10_000;

  private record Key(String id, long version) {
    static Key of(Facts facts) {
      return new Key(facts.id(), facts.version());
    }
  }

  /** An id may have several rows, such as a payment and its reversal. */
  private static final class Update {
    final Map<List<String>, Item> deletes = new HashMap<>(2);
    final Set<List<String>> staying = new HashSet<>(2);
    long offset;
  }

  private final FeedSettings settings;
  private final Topic topic;
  private final String bank;

  /** By partition, the updates that may get another image, oldest first. */
  private final Map<Integer, SequencedMap<Key, Update>> open = new ConcurrentHashMap<>();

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
    if (!isImage(item)) return;
    SequencedMap<Key, Update> updates = open.get(item.record.partition());
    if (updates == null) {
      updates = readBefore(item.record, rules);
      open.put(item.record.partition(), updates);
    }
    see(item, unsaved, updates);
  }

  private static boolean isImage(Item item) {
    return item.oldImage != null || item.facts().change() == Change.UPDATE;
  }

  /** The other image may have been passed by an earlier run. */
  private SequencedMap<Key, Update> readBefore(ConsumerRecord<?, ?> first, Rules rules) {
    SequencedMap<Key, Update> updates = new LinkedHashMap<>();
    long from =
        Math.max(
            topic.starts().getOrDefault(first.partition(), 0L),
            first.offset() - MOST_OFFSETS_APART);
    RecordReader reader = new RecordReader(rules.profile(), settings.reading(), bank);
    try (Scanner scanner = new Scanner(settings, Scanner.BYTES_OF_MANY)) {
      scanner.scan(
          Map.of(
              topic.partition(first.partition()),
              new Stretch(new OffsetAndMetadata(from), first.offset())),
          record -> {
            Item item = reader.read(record);
            if (isImage(item)) see(item, List.of(), updates);
          });
    }
    return updates;
  }

  private static void see(Item item, List<Item> unsaved, SequencedMap<Key, Update> updates) {
    Judged image = item.oldImage == null ? item.row : item.oldImage;
    if (image == null || image.facts() == null) return;
    long offset = item.record.offset();
    while (!updates.isEmpty()
        && updates.firstEntry().getValue().offset < offset - MOST_OFFSETS_APART) {
      updates.pollFirstEntry();
    }
    Key key = Key.of(image.facts());
    Update update = updates.remove(key);
    if (update == null) update = new Update();
    if (item.oldImage == null) {
      // Only a commit's rows come in any order. Elsewhere, a later old image is of a later update.
      if (image.isOfCommit()) update.staying.add(image.name());
      if (update.deletes.remove(image.name()) == null) {
        item.renamed = List.copyOf(update.deletes.values());
        update.deletes.clear();
      }
    } else if (!update.staying.contains(image.name())) {
      // Without the record's bytes, since it may be kept.
      Item delete =
          new Item(
              new ConsumerRecord<>(
                  item.record.topic(), item.record.partition(), offset, new byte[0], new byte[0]));
      delete.row = image;
      if (update.staying.isEmpty()) {
        update.deletes.put(image.name(), delete);
      } else {
        Item first =
            unsaved.stream()
                .filter(each ->
                    each.facts().change() == Change.UPDATE && Key.of(each.facts()).equals(key))
                .findFirst()
                .orElse(item);
        first.renamed = Stream.concat(first.renamed.stream(), Stream.of(delete)).toList();
      }
    }
    update.offset = offset;
    if (!update.deletes.isEmpty() || !update.staying.isEmpty()) updates.put(key, update);
  }
}
