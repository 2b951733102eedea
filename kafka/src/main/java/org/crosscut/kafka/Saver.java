package org.crosscut.kafka;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.crosscut.base.Unavailable;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.kafka.Fetcher.Run;
import org.crosscut.kafka.Position.Landmark;
import org.crosscut.ledger.Load;
import org.crosscut.ledger.Refusal;
import org.crosscut.ledger.Refused;
import org.crosscut.ledger.rows.Misread;
import org.crosscut.ledger.rows.Profile;

/**
 * Saves each partition's records in order, one batch at a time. A bad record is among the dead
 * letters before any batch passes its offset. Each partition may have a thread of its own.
 */
final class Saver {
  private static final int RECORDS_LOOKED_BACK = 1024;
  private static final int MOST_ROWS = 6_000;

  /** The bank names one bad row in each reply, so batches are small where there are some. */
  private static final int ROWS_NEAR_BAD = 256;

  private static final int ROWS_AFTER_A_WAIT = 128;
  private static final int MOST_NOTED_FIELDS = 20;

  /** How far a partition's records were saved. */
  sealed interface Outcome {}

  record Saved() implements Outcome {}

  /** The bank goes on at another offset, or by another profile. */
  record OutOfStep() implements Outcome {}

  /** Up to a record that the {@link Order} does not yet allow. */
  record Waits(Item item) implements Outcome {}

  /** Up to an outage, which need not hold up the other partitions. */
  record Hindered(RuntimeException outage) implements Outcome {}

  private final FeedSettings settings;
  private final Bank bank;
  private final History history;
  private final DeadLetters deadLetters;

  private final Order order;
  private final Tally tally;
  private final Reporter reporter;
  private final Set<String> passedOver = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Integer> mostRows = new ConcurrentHashMap<>();
  private final Set<Integer> hasWaited = ConcurrentHashMap.newKeySet();
  private final Set<Integer> keyedOtherwise = ConcurrentHashMap.newKeySet();
  private final Set<Integer> begun = ConcurrentHashMap.newKeySet();
  private volatile int badInAll;

  Saver(
      FeedSettings settings,
      Bank bank,
      History history,
      DeadLetters deadLetters,
      Order order,
      Tally tally,
      Reporter reporter) {
    this.settings = settings;
    this.bank = bank;
    this.history = history;
    this.deadLetters = deadLetters;
    this.order = order;
    this.tally = tally;
    this.reporter = reporter;
  }

  /** Goes on counting the bad records in a row, which a restart must not forget. */
  void goOnAfter(Position newest) {
    badInAll = newest.badInAll();
  }

  /**
   * @param run begins at its partition's position
   */
  Outcome save(Run run, Rules rules) {
    try {
      return save(run.partition(), run.records(), run.end(), rules);
    } catch (Unavailable | RetriableException | OffsetOutOfRangeException outage) {
      return new Hindered(outage);
    }
  }

  private Outcome save(
      int partition, List<ConsumerRecord<byte[], byte[]>> records, long end, Rules rules) {
    RecordReader reader = readerBy(rules);
    if (!records.isEmpty() && !begun.contains(partition)) {
      learnKeying(readerBy(rules), records);
      begun.add(partition);
    }
    // After a wait, little is read at first, since all that follows the next wait is read again.
    int size = hasWaited.remove(partition) ? ROWS_AFTER_A_WAIT : MOST_ROWS;
    Future<List<Item>> ahead = readAside(reader, records, 0, size);
    for (int to = size; to < records.size(); to += size) {
      size = Math.min(MOST_ROWS, 2 * size);
      List<Item> items = Tasks.result(ahead);
      ahead = readAside(reader, records, to, size);
      Outcome outcome = saveAllowed(partition, items, records.get(to).offset(), rules);
      if (!(outcome instanceof Saved)) return outcome;
    }
    return saveAllowed(partition, Tasks.result(ahead), end, rules);
  }

  private RecordReader readerBy(Rules rules) {
    return new RecordReader(rules, settings.reading(), bank.name(), keyedOtherwise);
  }

  /**
   * A tombstone's lone key counts only once a record has shown that such keys are their rows'. If
   * it is the first after a start, the records around it must show that.
   */
  private void learnKeying(RecordReader reader, List<ConsumerRecord<byte[], byte[]>> records) {
    ConsumerRecord<byte[], byte[]> first = records.getFirst();
    keyedOtherwise.add(first.partition());
    if (first.value() != null || !RecordKeys.isLone(first.key())) return;
    records.stream().filter(record -> record.value() != null).limit(1).forEach(reader::read);
    long from = Math.max(0, first.offset() - RECORDS_LOOKED_BACK);
    try (Scanner scanner = new Scanner(settings, Scanner.BYTES_OF_MANY)) {
      // Retention may have deleted the earlier ones.
      for (; from < first.offset(); from = Math.ceilDiv(from + first.offset(), 2)) {
        try {
          scanner.scan(
              Map.of(
                  new TopicPartition(first.topic(), first.partition()),
                  new Scanner.Stretch(new OffsetAndMetadata(from), first.offset())),
              reader::read);
          return;
        } catch (OffsetOutOfRangeException _) {
          // A shorter stretch is tried.
        }
      }
    }
  }

  /** The next batch's records are split while the bank saves this one. */
  private static Future<List<Item>> readAside(
      RecordReader reader, List<ConsumerRecord<byte[], byte[]>> records, int from, int size) {
    var some = records.subList(from, Math.min(records.size(), from + size));
    return CompletableFuture.supplyAsync(
        () -> some.stream().map(reader::read).toList(), Thread::startVirtualThread);
  }

  private Outcome saveAllowed(int partition, List<Item> items, long end, Rules rules) {
    for (int at = 0; at < items.size(); at++) {
      Item item = items.get(at);
      long offset = item.record.offset();
      if (deadLetters.has(item.record)) {
        item.refuse("it is among the dead letters");
      } else if (!item.hasId()
          && !item.isChange()
          && deadLetters.hasUnsigned(item.record)
          && !item.isOtherHeader) {
        item.refuse("release 0.5 wrote a dead letter for it too. Resend only one of the two");
      } else {
        boolean waits = !order.allows(item);
        if (waits || item.question != null) {
          if (!saveItems(partition, items.subList(0, at), offset, rules)) return new OutOfStep();
          if (!waits) throw new Failure(String.valueOf(item.question));
          hasWaited.add(partition);
          return new Waits(item);
        }

        item.passedOver.forEach(this::notePassedOver);
      }
    }
    return saveItems(partition, items, end, rules) ? new Saved() : new OutOfStep();
  }

  private void notePassedOver(String field) {
    if (passedOver.size() < MOST_NOTED_FIELDS && passedOver.add(field)) {
      reporter.note(
          "The field %s is not read. If it is the payment's own, name it in --columns."
              .formatted(Misread.show(field)));
    }
  }

  private boolean saveItems(int partition, List<Item> items, long end, Rules rules) {
    for (int done = 0; history.of(partition).next() < end; ) {
      int rows = mostRows.getOrDefault(partition, ROWS_NEAR_BAD);
      Batch batch = new Batch(items.subList(done, items.size()), rows);
      int after = done + batch.items.size();
      long to = after == items.size() ? end : items.get(after).record.offset();
      List<Item> bad = batch.items.stream().filter(item -> item.problem != null).toList();
      try {
        if (bad.isEmpty()) {
          saveBatch(partition, batch, bad, to, rules);
        } else {
          // In turns, so that the bad records of all partitions make one run.
          synchronized (this) {
            saveBatch(partition, batch, bad, to, rules);
          }
        }
        mostRows.put(partition, Math.min(2 * rows, bad.isEmpty() ? MOST_ROWS : ROWS_NEAR_BAD));
        done = after;
      } catch (Refused refused) {
        if (refused.refusal().cause().equals(Refusal.OFFSET) || !bank.rules().equals(rules))
          return false;
        if (refused.refusal().cause().equals(Refusal.STALE_BASIS))
          throw new Unavailable(bank.name() + "'s voters list different members.");
        mostRows.put(
            partition, Math.max(blame(batch, refused.refusal()), Math.min(rows, ROWS_NEAR_BAD)));
      }
    }
    return true;
  }

  private Load.Part offsets(int partition, Position to) {
    return new Load.Part(
        Streams.ofPartition(history.topicId, partition),
        new Load.Rows(history.of(partition).next(), to.next() - 1),
        to.note(settings.topic()));
  }

  /**
   * A payment with a non-member may have been resent once that bank had joined. With no id, it must
   * not become an edge too when it is read again.
   */
  private Profile onTop(int partition, Batch batch, Rules rules) {
    Profile amounts = Bank.amountsAsIn(rules.profile());
    int members = history.trails.of(partition).banksAt(history.of(partition).next());
    return batch.rows.stream().anyMatch(item -> item.hasId() || item.isChange())
        ? amounts
        : amounts.with(rules.withOnly(members));
  }

  private void saveBatch(int partition, Batch batch, List<Item> bad, long end, Rules rules) {
    Position from = history.of(partition);
    Position to = after(from, batch, end, rules);
    Load.Part offsets = offsets(partition, to);
    Profile onTop = onTop(partition, batch, rules);
    if (!bad.isEmpty()) {
      // So no letter is sent by a consumer that has been overtaken.
      bank.check(offsets, batch, onTop);
      deadLetters.send(bad);
    }
    tally.add(
        bank.save(offsets, batch, onTop, rules),
        bad.size(),
        batch.items.size() - batch.rows.size() - bad.size());
    history.advance(partition, to);
    if (!bad.isEmpty() || !batch.rows.isEmpty()) badInAll = to.badInAll();
    deadLetters.passed(bad);
    long lastLetter = bad.isEmpty() ? -1 : bad.getLast().record.offset();
    history.trails.change(partition, trail -> trail.with(from, to, lastLetter, rules));
  }

  /**
   * @throws Failure if too many records in a row are bad. No profile would mend a tombstone.
   */
  private Position after(Position from, Batch batch, long end, Rules rules) {
    int here = from.badHere();
    int inAll = badInAll;
    for (Item item : batch.items) {
      if (item.row != null) {
        here = 0;
        inAll = 0;
      } else if (item.problem != null && item.record.value() != null) {
        int run = Math.max(++here, ++inAll);
        if (run >= settings.mostBadInARow() && !deadLetters.has(item.record)) {
          throw new Failure(
              ("%,d records in a row cannot be saved, up to %s: %s. Mend the source's profile, or"
                      + " send them all to %s with a higher --stop-after.")
                  .formatted(run, item.place(), item.problem, settings.deadLetters()));
        }
      }
    }
    Landmark last =
        batch.items.isEmpty()
            ? from.last()
            : Landmark.of(history.cluster, batch.items.getLast().record);
    return new Position(end, last, here, inAll, from.eraBy(rules));
  }

  /** Makes a bad record of the row that the bank has refused, and returns its index. */
  private int blame(Batch batch, Refusal refusal) {
    String why = reason(refusal);
    if (refusal.line() == 0 || refusal.cause().equals(Refusal.LEVEL) || batch.rows.isEmpty()) {
      throw new Failure("%s refuses the feed: %s.".formatted(bank.name(), why));
    }
    int row =
        refusal.cause().equals(Refusal.CURRENCY) && !batch.currency.isEmpty()
            ? batch.firstRowWithCurrency()
            : batch.rowAt(refusal.line());
    Item item = batch.rows.get(row);
    if (refusal.cause().equals(Refusal.OTHER_WAY) && !isOddOneOut(item, refusal)) {
      throw new Failure("the record %s is refused: %s.".formatted(item.place(), why));
    }
    item.refuse(why);
    return row;
  }

  /** A record that lacks the id which its own source's other rows have stops no feed. */
  private boolean isOddOneOut(Item item, Refusal refusal) {
    return !item.hasId()
        && !item.isChange()
        && refusal.way().startsWith("ids")
        && refusal.source().equals(settings.reading().source());
  }

  private static String reason(Refusal refusal) {
    return refusal.inOptions().replace("an earlier row has", "a saved transfer has");
  }
}
