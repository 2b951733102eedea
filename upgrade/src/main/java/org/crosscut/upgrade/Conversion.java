package org.crosscut.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.writer.CsvWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.Accounts;
import org.crosscut.ledger.Books;
import org.crosscut.ledger.Carryover;
import org.crosscut.ledger.Epoch;
import org.crosscut.ledger.Receipt;
import org.crosscut.ledger.rows.Ids;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.upgrade.OldEntry.Batch;
import org.crosscut.upgrade.OldEntry.Round;
import org.crosscut.upgrade.OldEntry.Transfers;
import org.jspecify.annotations.Nullable;

/**
 * Fills an empty ledger from an old checkpoint and the entries after it. A row has the same effect
 * whichever of the two holds it: accounts are numbered as their canonical ids first appear, and
 * sums only add up. For that, mirrors lose their payers' tags, which are too short for today's.
 */
final class Conversion {
  /** What a negative row adds to a tally since release 0.4. Before, it added -1. */
  private static final long NEGATIVE_ROW = (1L << 36) - 1;

  /** A batch, by its entry and its place there. */
  private record Place(long position, int batch) {}

  private final OldLedger old;
  private final Tail tail;
  private final int self;
  private final Carryover carryover;
  private final Books books;

  /** By the first position of their epoch. What lies before the first has been erased. */
  private final TreeMap<Long, Integer> bins = new TreeMap<>();

  /** For each of the checkpoint's accounts, its number now. */
  private final IntArrayList ofCheckpoint = new IntArrayList();

  private final Set<Place> saved = new HashSet<>();

  /** Says where the sums at a position go, whose accounts are places in a list; or nowhere. */
  private interface Target {
    OldFiles.@Nullable Sums at(long position, IntArrayList numbers);
  }

  Conversion(OldLedger old, Tail tail, int self, Carryover carryover) {
    this.old = old;
    this.tail = tail;
    this.self = self;
    this.carryover = carryover;
    this.books = carryover.books();
  }

  void run() throws IOException {
    replay();
    books.resume(old.window.past());
    for (OldWindow.Epoch epoch : old.window.epochs()) {
      int bin =
          books.resume(
              new Epoch(
                  epoch.first(),
                  epoch.last(),
                  epoch.lastMillis(),
                  epoch.transfers() > 0,
                  epoch.dated(),
                  epoch.datedMillis()));
      books.count(bin, epoch.transfers(), epoch.amount());
      if (epoch.transfers() > 0) carryover.unnamedRows(bin, epoch.transfers());
      bins.put(epoch.first(), bin);
    }
    for (Path page : old.pages)
      ofCheckpoint.addElements(ofCheckpoint.size(), intern(OldFiles.page(page)));
    readSums(this::sumsAt);
    // Voters have dropped different sums that cancel, so the sums cannot say who is in use.
    if (!bins.isEmpty())
      books.accountsOf(bins.lastEntry().getValue()).set(0, books.accounts().size());
    old.keys.forEach(key ->
        carryover.key(
            HexFormat.of().parseHex(key.digest()),
            key.bodyDigest(),
            new Receipt(key.savedAt(), key.owned(), key.mirrored(), 0, 0, 0, 0, false),
            key.position()));
    old.loads.streams().forEach(carryover::stream);
    carryover.peers(old.totals, old.payees);
    carryover.currency(old.currency());
    carryover.watermark(old.watermark);
  }

  /** Brings the old ledger to the end of the tail, and notes the batches that it saved. */
  private void replay() throws IOException {
    Set<String> keys = new HashSet<>();
    tail.forEach(applied -> {
      if (applied.entry() instanceof Transfers(_, List<Batch> batches)) {
        batches.forEach(batch -> keys.add(batch.key()));
      }
    });
    old.keys.fetch(keys);
    tail.forEach(applied -> {
      long position = applied.position();
      if (applied.entry() instanceof Transfers(OldEntry.Stamp stamp, List<Batch> batches)) {
        old.age(position, stamp);
        for (int batch = 0; batch < batches.size(); batch++) {
          if (old.apply(position, stamp, batches.get(batch))) saved.add(new Place(position, batch));
        }
      } else if (applied.cut() > 0 && applied.entry() instanceof Round cut) {
        old.age(position, cut.stamp());
        old.cut(applied.cut(), position, cut);
      }
      if (applied.published() > 0) old.window.published(applied.published());
    });
  }

  /** After {@link #run}: keeps aside the owned rows that it has had to erase before their time. */
  void keepAside(ErasedRows aside, List<String> banks, long nowMillis) throws IOException {
    List<OldWindow.Epoch> early = old.window.erasedEarly(nowMillis);
    if (early.stream().allMatch(epoch -> epoch.transfers() == 0)) return;
    LongPredicate isErased =
        position ->
            early.stream().anyMatch(epoch -> position >= epoch.first() && position <= epoch.last());
    List<OldKeys.Key> keys = new ArrayList<>();
    old.keys.forEach(key -> {
      if (isErased.test(key.savedAt())) keys.add(key);
    });
    aside.keep(
        csv ->
            readSums((position, numbers) ->
                isErased.test(position) ? rowsTo(csv, banks, numbers) : null),
        keys);
  }

  private OldFiles.Sums rowsTo(CsvWriter csv, List<String> banks, IntArrayList numbers) {
    Accounts accounts = books.accounts();
    return new OldFiles.Sums() {
      @Override
      public void owned(int payer, int payee, Decimal sum, long tally) {
        csv.writeRecord(
            banks.get(self),
            new String(accounts.name(numbers.getInt(payer)), UTF_8),
            banks.get(accounts.bank(numbers.getInt(payee))),
            new String(accounts.name(numbers.getInt(payee)), UTF_8),
            sum.toBigDecimal().toPlainString());
      }

      @Override
      public void mirrored(int payerBank, int payee, Decimal sum, long tally) {
        // It has no payer's id to write, and adds no weight.
      }
    };
  }

  /** Those of the checkpoint, and then the rows of the tail. */
  private void readSums(Target target) throws IOException {
    for (Map.Entry<Long, List<Path>> epoch : old.segments.entrySet()) {
      OldFiles.Sums sums = target.at(epoch.getKey(), ofCheckpoint);
      if (sums == null) continue;
      for (Path segment : epoch.getValue()) OldFiles.segment(segment, sums);
    }
    tail.forEach(applied -> {
      if (!(applied.entry() instanceof Transfers(_, List<Batch> batches))) return;
      for (int batch = 0; batch < batches.size(); batch++) {
        if (saved.contains(new Place(applied.position(), batch))) {
          readRows(applied.position(), batches.get(batch), target);
        }
      }
    });
  }

  private void readRows(long position, Batch batch, Target target) {
    List<byte[]> records = new ArrayList<>();
    Decimal amount = new Decimal();
    for (ByteReader in = new ByteReader(batch.rows()); in.remaining() > 0; amount.read(in)) {
      byte[] payer = in.readRaw(in.readByte());
      if (payer[0] == self) records.add(payer);
      records.add(in.readRaw(in.readByte()));
    }
    // Erased rows have left their accounts behind, also in the checkpoints that cover them.
    IntArrayList numbers = IntArrayList.wrap(intern(records));
    OldFiles.Sums sums = target.at(position, numbers);
    if (sums == null) return;
    ByteReader in = new ByteReader(batch.rows());
    for (int next = 0; in.remaining() > 0; ) {
      int payerBank = in.readRaw(in.readByte())[0];
      in.skip(in.readByte());
      amount.read(in);
      long tally = amount.signum() < 0 && batch.version() > 2 ? NEGATIVE_ROW : amount.signum();
      if (payerBank == self) {
        sums.owned(next, next + 1, amount, tally);
        next += 2;
      } else {
        sums.mirrored(payerBank, next++, amount, tally);
      }
    }
  }

  /** Takes the sums of the epoch with that position, unless it is erased. */
  private OldFiles.@Nullable Sums sumsAt(long position, IntArrayList numbers) {
    if (bins.floorKey(position) == null) return null;
    int bin = bins.headMap(position, true).lastEntry().getValue();
    return new OldFiles.Sums() {
      @Override
      public void owned(int payer, int payee, Decimal sum, long tally) {
        books.addOwnedSum(bin, numbers.getInt(payer), numbers.getInt(payee), sum, tally);
      }

      @Override
      public void mirrored(int payerBank, int payee, Decimal sum, long tally) {
        books.addMirrorSum(bin, payerBank, Books.UNKNOWN_PAYER, numbers.getInt(payee), sum, tally);
      }
    };
  }

  /** Each record is a bank's number and an id. Releases before 0.4 kept some as they were sent. */
  private int[] intern(List<byte[]> records) {
    ByteWriter all = new ByteWriter();
    int[] ranges = new int[2 * records.size()];
    int next = 0;
    for (byte[] record : records) {
      ranges[next++] = all.size();
      byte[] id = Ids.CANONICAL.respelled(record, 1, record.length);
      if (id == null) {
        all.writeRaw(record, 0, record.length);
      } else {
        all.writeByte(record[0]).writeRaw(id, 0, id.length);
      }
      ranges[next++] = all.size();
    }
    return books.intern(all.toArray(), ranges, records.size());
  }
}
