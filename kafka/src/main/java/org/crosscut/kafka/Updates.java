package org.crosscut.kafka;

import static java.util.Objects.requireNonNullElseGet;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.crosscut.ledger.rows.Change;
import org.crosscut.ledger.rows.Column;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.LoneRows.Judged;
import org.crosscut.ledger.rows.RowVersions;
import org.jspecify.annotations.Nullable;

/**
 * The latest images of one partition's updates. An id may have several rows, such as a payment and
 * its refund, and their images may come in any order. So a row is deleted only while its name has
 * had more old images than new: then it is gone, or the image that brings it back is still to come.
 */
final class Updates {
  private static final int MOST_VERSIONS = 64;

  private record Key(String id, long version) {}

  /** What the images of one name have shown. */
  private static final class Name {
    /** New images less old ones. */
    int balance;

    /** Whether it seems to have begun with a new image, in place of another name. */
    boolean tookOver;

    /** Whether its latest image is a new one that no old one accounts for. */
    boolean unpaired;

    long offset;
    List<String> parts = List.of();
    @Nullable List<String> content;
    @Nullable Item delete;

    void seeNew(Judged image) {
      unpaired = delete == null;
      // After a whole update, it is a row like any other.
      balance = unpaired ? balance + 1 : 0;
      tookOver &= unpaired;
      delete = null;
      content = contentOf(image);
      parts = image.name();
    }

    void seeOld(Judged image, ConsumerRecord<?, ?> record) {
      boolean isLate = content != null && !content.equals(contentOf(image));
      balance = Math.max(balance - 1, isLate ? 0 : -1);
      tookOver &= balance > 0 || !isLate;
      unpaired = false;
      if (balance < (tookOver ? 1 : 0)) delete = deleteOf(image, record);
    }

    private static List<String> contentOf(Judged image) {
      return EnumSet.range(Column.FROM_BANK, Column.BOOKING_DATE).stream()
          .map(column -> image.valueOf(column.name()))
          .toList();
    }
  }

  /** An id's names are in the order of their latest images. */
  private final Recent<Key, SequencedMap<List<String>, Name>> open = new Recent<>();

  private final Recent<String, RowVersions<List<String>, Item>> versionsById = new Recent<>();
  private final Overwrites overwrites = new Overwrites();

  /** Without the record's bytes, since it may be kept. */
  private static Item deleteOf(Judged image, ConsumerRecord<?, ?> record) {
    Item delete =
        new Item(
            new ConsumerRecord<>(
                record.topic(), record.partition(), record.offset(), new byte[0], new byte[0]));
    delete.row = image;
    return delete;
  }

  /** See {@link Images#pair}. */
  void see(Item item, List<Item> unsaved) {
    Judged image = item.oldImage == null ? item.row : item.oldImage;
    if (image == null || image.facts() == null) return;
    Facts facts = image.facts();
    if (facts.change() != Change.UPDATE && facts.change() != Change.OLD_IMAGE) {
      if (facts.change() != Change.DELETE) forget(item, image, facts);
      overwrites.see(item);
      return;
    }
    pairInOneVersion(item, image, facts, unsaved);
    if (facts.version() != Facts.NO_VERSION && item.problem == null)
      pairAcrossVersions(item, image, facts, unsaved);
  }

  /** A row that starts anew has nothing to do with its name's earlier images. */
  private void forget(Item item, Judged row, Facts facts) {
    var names = open.get(new Key(facts.id(), facts.version()), item.record.offset());
    if (names != null) names.remove(row.name());
  }

  private void pairAcrossVersions(Item item, Judged image, Facts facts, List<Item> unsaved) {
    long offset = item.record.offset();
    RowVersions<List<String>, Item> versions =
        requireNonNullElseGet(versionsById.get(facts.id(), offset), RowVersions::new);
    versionsById.put(facts.id(), offset, versions);
    if (item.oldImage == null) {
      versions.addNew(image.name(), facts.version(), Name.contentOf(image));
    } else {
      versions.addOld(
          image.name(), facts.version(), Name.contentOf(image), deleteOf(image, item.record));
    }
    List<Item> deletes = versions.takeRenamed();
    versions.keepHighest(MOST_VERSIONS);
    if (deletes.isEmpty()) return;
    Item first =
        unsaved.reversed().stream()
            .filter(each -> item.oldImage != null && each.facts().id().equals(facts.id()))
            .findFirst()
            .filter(each -> each.facts().version() > facts.version())
            .orElse(item);
    first.renamed = Stream.concat(deletes.stream(), first.renamed.stream()).toList();
  }

  private void pairInOneVersion(Item item, Judged image, Facts facts, List<Item> unsaved) {
    long offset = item.record.offset();
    Key key = new Key(facts.id(), facts.version());
    SequencedMap<List<String>, Name> names =
        requireNonNullElseGet(open.get(key, offset), () -> new LinkedHashMap<>(2));
    open.put(key, offset, names);
    names.values().removeIf(each -> !Recent.isNear(each.offset, offset));
    Name name = names.getOrDefault(image.name(), new Name());
    names.putLast(image.name(), name);
    name.offset = offset;
    if (item.oldImage == null) {
      name.seeNew(image);
    } else {
      name.seeOld(image, item.record);
    }
    List<Name> gone = names.values().stream().filter(each -> each.delete != null).toList();
    List<Name> heirs = names.values().stream().filter(each -> each.unpaired).toList();
    if (gone.isEmpty() || heirs.isEmpty()) return;
    Name heir = heirs.getLast();
    List<Item> deletes = new ArrayList<>();
    for (Name each : gone) {
      if (each.delete != null) deletes.add(each.delete);
      each.delete = null;
    }
    // One commit changes no row twice.
    boolean isOneCommit = image.isInAnyOrder() && key.version != Facts.NO_VERSION;
    heir.unpaired = isOneCommit;
    heir.tookOver = !isOneCommit && heir.balance > 0;
    if (image.isInAnyOrder()
        && heir.balance == 0
        && gone.stream().anyMatch(each -> each.balance == 0)) {
      open.remove(key);
      item.refuse(
          "its id's images may be of two rows, or of one whose sign or payer changed and changed"
              + " back. Send each row that stands as an update, and any other as a delete");
      return;
    }
    // A bank refuses the new name while the old one stands.
    Item first =
        item.oldImage == null
            ? item
            : unsaved.reversed().stream()
                .filter(each -> each.facts().id().equals(key.id))
                .limit(isOneCommit ? Long.MAX_VALUE : 1)
                .filter(each -> each.record.offset() == heir.offset)
                .findFirst()
                .orElse(item);
    if (first.oldImage != null) {
      // No update follows, so a row that may be the heir itself must stay.
      deletes.removeIf(
          each -> each.row != null && surePartsOf(each.row.name()).equals(surePartsOf(heir.parts)));
    }
    deletes.addAll(first.renamed);
    first.renamed = deletes;
  }

  private static List<String> surePartsOf(List<String> name) {
    return name.subList(0, name.size() - 1);
  }
}
