package org.crosscut.bank.round.build;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosscut.bank.round.build.Filing.Batch;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.graph.Tables;
import org.crosscut.ledger.Snapshot;

/**
 * The directed pairs of a bank, summed once and put into temporary files: a row for each payer,
 * between ledger ids. Reading them again costs a tenth of what summing the ledger does.
 *
 * <p>Rows are filed in {@linkplain Filing bands}, so a vote of a third of the payers, or a sample,
 * reads only its own.
 */
final class Payments implements AutoCloseable {

  /**
   * Each file is freed as soon as its pairs have gone into the share. Shards take the files in
   * turn, or all readers would wait whenever one fetched a fresh block of memory.
   */
  private static final int SHARDS_A_FILE = 32;

  private static final int[] NOTHING = {};

  private final ShareSource source;
  private final Holders holders;
  private final List<RowFile> files = new ArrayList<>();
  private final List<List<Batch>> byShard = new ArrayList<>();
  private final Pool<RowBatch> spares = new Pool<>(RowBatch::new);
  private final Residue residue = new Residue();
  private final long[] isPaid;
  private long pairs;

  Payments(ShareSource source, Holders holders) {
    this.source = source;
    this.holders = holders;
    this.isPaid = Bits.below(source.accounts());
  }

  /** {@code payees} is zero by id, which becomes how many payees the account has. */
  void read(int[] payees) {
    while (files.size() * SHARDS_A_FILE < Snapshot.SHARDS) {
      files.add(new RowFile());
    }
    Pool<Filing> readers = new Pool<>(() -> new Filing(source, holders, payees, isPaid));
    byShard.addAll(
        Parallel.mapWithWaits(
            Snapshot.SHARDS,
            shard -> readers.lend(reader -> reader.read(shard, files.get(shard % files.size())))));
    pairs = byShard.stream().flatMap(List::stream).mapToLong(b -> b.stored().pairs()).sum();
    readers.all().forEach(reader -> residue.add(reader.residue));
  }

  Residue residue() {
    return residue;
  }

  Holders holders() {
    return holders;
  }

  long pairs() {
    return pairs;
  }

  boolean isPaid(int id) {
    return Bits.has(isPaid, id);
  }

  /** What is made of the rows of one third, end to end. The body may use them up. */
  int[] ofThird(int third, Function<RowBatch, int[]> body) {
    return map(batches(0, 1, band -> Filing.thirdOf(band) == third), true, body);
  }

  /** The same for the rows whose lots are below {@code part}, without their weights. */
  int[] ofSample(double part, Function<RowBatch, int[]> body) {
    return map(
        batches(0, 1, band -> Filing.leastLot(band) < part),
        false,
        rows -> {
          if (Filing.splitsABand(part)) rows.retain(id -> Filing.lot(holders.hash(id)) < part);
          return body.apply(rows);
        });
  }

  /** As {@link #ofSample}, for a body that makes nothing. */
  void forSample(double part, Consumer<RowBatch> body) {
    var _ = ofSample(part, makingNothing(body));
  }

  /** Shows all rows for the last time. */
  void drain(Consumer<RowBatch> body) {
    for (int file = 0; file < files.size(); file++) {
      var _ = map(batches(file, files.size(), _ -> true), true, makingNothing(body));
      files.get(file).close();
    }
  }

  private static Function<RowBatch, int[]> makingNothing(Consumer<RowBatch> body) {
    return rows -> {
      body.accept(rows);
      return NOTHING;
    };
  }

  private List<RowFile.Stored> batches(int firstShard, int step, IntPredicate bands) {
    return IntStream.iterate(firstShard, i -> i < byShard.size(), i -> i + step)
        .mapToObj(byShard::get)
        .flatMap(List::stream)
        .filter(batch -> bands.test(batch.band()))
        .map(Batch::stored)
        .toList();
  }

  private int[] map(List<RowFile.Stored> batches, boolean weighs, Function<RowBatch, int[]> body) {
    return Tables.join(
        Parallel.map(
            batches.size(),
            i ->
                spares.lend(rows -> {
                  if (weighs) batches.get(i).read(rows);
                  else batches.get(i).readUnweighted(rows);
                  return body.apply(rows);
                })));
  }

  @Override
  public void close() {
    files.forEach(RowFile::close);
  }
}
