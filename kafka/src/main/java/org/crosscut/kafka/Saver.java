package org.crosscut.kafka;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.crosscut.client.Failure;
import org.crosscut.client.Tasks;
import org.crosscut.ledger.Load;
import org.crosscut.ledger.Refusal;
import org.crosscut.ledger.Refused;
import org.crosscut.ledger.rows.Column;
import org.crosscut.ledger.rows.Profile;

/**
 * Saves one partition's records in order, one batch at a time. A bad record is among the dead
 * letters before any batch passes its offset, so a kill may repeat a letter and never loses one.
 */
final class Saver {
  private static final int MOST_ROWS = 6_000;

  /** The bank names one bad row in each reply, so batches are small where there are some. */
  private static final int ROWS_NEAR_BAD = 256;

  private final String stream;
  private final FeedSettings settings;
  private final Bank bank;
  private final Consumer<List<Item>> deadLetters;
  private final Tally tally;

  /** The first row goes alone, since it may fix the currency by which the others are judged. */
  private int mostRows = 1;

  private int badInARow;

  /** The first offset that the bank is not known to have. */
  volatile long next;

  Saver(
      String stream,
      FeedSettings settings,
      Bank bank,
      Consumer<List<Item>> deadLetters,
      Tally tally) {
    this.stream = stream;
    this.settings = settings;
    this.bank = bank;
    this.deadLetters = deadLetters;
    this.tally = tally;
  }

  /**
   * @param records all that there are from {@link #next} up to {@code end}
   * @return false if the bank goes on at another offset, and so the rest was not saved
   */
  boolean save(List<ConsumerRecord<byte[], byte[]>> records, long end, Profile profile) {
    RecordReader reader = new RecordReader(profile, settings.reading().header());
    Future<List<Item>> ahead = readAside(reader, records, 0);
    for (int to = MOST_ROWS; to < records.size(); to += MOST_ROWS) {
      List<Item> items = Tasks.result(ahead);
      ahead = readAside(reader, records, to);
      if (!saveItems(items, records.get(to).offset(), profile)) return false;
    }
    return saveItems(Tasks.result(ahead), end, profile);
  }

  /** The next batch's records are split while the bank saves this one. */
  private static Future<List<Item>> readAside(
      RecordReader reader, List<ConsumerRecord<byte[], byte[]>> records, int from) {
    var some = records.subList(from, Math.min(records.size(), from + MOST_ROWS));
    return CompletableFuture.supplyAsync(
        () -> some.stream().map(reader::read).toList(), Thread::startVirtualThread);
  }

  private boolean saveItems(List<Item> items, long end, Profile profile) {
    for (int done = 0; next < end; ) {
      Batch batch = new Batch(items.subList(done, items.size()), mostRows, profile);
      int after = done + batch.items.size();
      try {
        save(batch, after == items.size() ? end : items.get(after).record.offset());
        done = after;
      } catch (Refused refused) {
        if (refused.refusal().cause().equals(Refusal.OFFSET)) return false;
        blame(batch, refused.refusal());
      }
      if (batch.namesCurrency()) bank.learnCurrency();
    }
    return true;
  }

  private void save(Batch batch, long end) {
    Load.Part offsets = new Load.Part(stream, new Load.Rows(next, end - 1), settings.topic());
    int badAtTheEnd = requireFewBad(batch);
    List<Item> bad = batch.items.stream().filter(item -> item.problem != null).toList();
    if (!bad.isEmpty()) {
      // So no letter is sent for each further bad row, nor by a consumer that has been overtaken.
      bank.check(offsets, batch.csv);
      deadLetters.accept(bad);
    }
    tally.add(
        bank.save(offsets, batch.csv),
        bad.size(),
        batch.items.size() - batch.rows.size() - bad.size());
    next = end;
    badInARow = badAtTheEnd;
    mostRows = Math.min(2 * mostRows, bad.isEmpty() ? MOST_ROWS : ROWS_NEAR_BAD);
  }

  /** Returns how many records in a row are bad at the batch's end. */
  private int requireFewBad(Batch batch) {
    int run = badInARow;
    for (Item item : batch.items) {
      if (item.shape != null) {
        run = 0;
      } else if (item.problem != null && ++run >= settings.mostBadInARow()) {
        throw new Failure(
            ("%,d records in a row cannot be saved, up to %s: %s. Mend the source's profile, or"
                    + " send them all to %s with a higher --stop-after.")
                .formatted(run, item.origin(), item.problem, settings.deadLetters()));
      }
    }
    return run;
  }

  private void blame(Batch batch, Refusal refusal) {
    String why = refusal.detail().replaceFirst("^line \\d+: ", "");
    if (refusal.line() == 0 || batch.rows.isEmpty()) {
      throw new Failure("%s refuses the feed: %s.".formatted(bank.name(), why));
    }
    int row = batch.rowAt(refusal.line());
    if (row < 0 && batch.rows.size() > 1) {
      // The header is at fault, and any of the rows may have brought the field.
      mostRows = batch.rows.size() / 2;
      return;
    }
    Item item = batch.rows.get(Math.max(0, row));
    why = inOptions(why);
    if (refusal.cause().equals(Refusal.OTHER_WAY) && !isOddOneOut(item, refusal)) {
      throw new Failure("the record %s is refused: %s.".formatted(item.origin(), why));
    }
    item.refuse(why);
    mostRows = Math.max(row, Math.min(mostRows, ROWS_NEAR_BAD));
  }

  /** A record that lacks the id which its own source's other rows have stops no feed. */
  private boolean isOddOneOut(Item item, Refusal refusal) {
    return item.shape != null
        && !item.shape.columns.containsKey(Column.TRANSACTION_ID)
        && refusal.way().startsWith("ids")
        && refusal.source().equals(settings.reading().source());
  }

  private static String inOptions(String advice) {
    return advice
        .replaceAll("([Ss]end the header )?Unchecked: add", "use --as-new")
        .replace("Unchecked: skip", "--resume")
        .replaceAll("[Ss]end the header Outsiders: true", "add --outsiders")
        .replaceAll("[Ss]end the header Literal-Ids: true", "add --literal-ids")
        .replaceAll("([Ss]end )?the header Correct: true", "add --correct");
  }
}
