package org.crosscut.bank.round.build;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosscut.bank.round.build.Filing.Batch;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Tables;

/**
 * The directed pairs of a rank's shards, summed once and put into temporary files: a row for each
 * payer, between ledger ids. Reading them again costs a tenth of what summing the ledger does.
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

  private static final int GRAIN = 1 << 16;
  private static final int[] NOTHING = {};

  private final Team team;
  private final ShareSource source;
  private final List<RowFile> files = new ArrayList<>();
  private final List<List<Batch>> byShard = new ArrayList<>();
  private final Pool<RowBatch> spares = new Pool<>(RowBatch::new);
  private final Residue residue = new Residue();
  private long[] live;
  private long pairs;

  Payments(Team team, ShareSource source) {
    this.team = team;
    this.source = source;
    this.live = Bits.below(source.accounts());
  }

  /**
   * Reads this rank's shards. Collective.
   *
   * @param block by id, its state, which becomes its {@linkplain Filing#blockOf block}
   * @param payees by id, zero, which becomes how many payees it has
   */
  void read(int[] block, int[] payees) {
    int[] shards = BuiltShare.shardsOf(team);
    while (files.size() * SHARDS_A_FILE < shards.length) {
      files.add(new RowFile());
    }
    Pool<Filing> readers = new Pool<>(() -> new Filing(source, payees, block));
    byShard.addAll(
        Parallel.mapWithWaits(
            shards.length,
            i -> readers.lend(reader -> reader.read(shards[i], files.get(i % files.size())))));
    Parallel.forRange(
        block.length,
        GRAIN,
        (from, to) -> {
          for (int id = from; id < to; id += Long.SIZE) {
            live[id / Long.SIZE] = liveBits(block, payees, id, Math.min(Long.SIZE, to - id));
          }
          toBlocksInPlace(block, from, to);
        });
    live = Collectives.reduce(team, live, (a, b) -> a | b);
    pairs =
        Collectives.sum(
            team, byShard.stream().flatMap(List::stream).mapToLong(b -> b.stored().pairs()).sum());
    readers.all().forEach(reader -> residue.add(reader.residue));
  }

  private static long liveBits(int[] state, int[] payees, int from, int count) {
    Hoist.arrays(state, payees);
    long bits = 0;
    for (int id = from + count - 1; id >= from; id--) {
      bits = 2 * bits + (-(payees[id] | state[id] & Filing.PAID) >>> 31);
    }
    return bits;
  }

  private static void toBlocksInPlace(int[] state, int from, int to) {
    Hoist.arrays(state, state);
    for (int id = from; id < to; id++) state[id] = Filing.blockOf(state[id]);
  }

  Residue residue() {
    return residue;
  }

  Team team() {
    return team;
  }

  ShareSource source() {
    return source;
  }

  /** Those of all ranks. */
  long pairs() {
    return pairs;
  }

  /** Whether an account has a pair at any rank. */
  boolean isLive(int id) {
    return Bits.has(live, id);
  }

  /** What is made of this rank's rows of one third, end to end. The body may use them up. */
  int[] ofThird(int third, Function<RowBatch, int[]> body) {
    return map(batches(0, 1, band -> Filing.thirdOf(band) == third), true, body);
  }

  /** The same for the payers that had no block. */
  int[] ofNewcomers(Function<RowBatch, int[]> body) {
    return map(batches(0, 1, Filing::isOfNewcomers), true, body);
  }

  /** Shows those rows without their weights. */
  void forNewcomers(Consumer<RowBatch> body) {
    var _ = map(batches(0, 1, Filing::isOfNewcomers), false, makingNothing(body));
  }

  /** The same for the rows whose lots are below {@code part}, without their weights. */
  int[] ofSample(double part, Function<RowBatch, int[]> body) {
    return map(
        batches(0, 1, band -> Filing.leastLot(band) < part),
        false,
        rows -> {
          if (Filing.splitsABand(part)) rows.retain(id -> Filing.lot(source.hash(id)) < part);
          return body.apply(rows);
        });
  }

  /** As {@link #ofSample}, for a body that makes nothing. */
  void forSample(double part, Consumer<RowBatch> body) {
    var _ = ofSample(part, makingNothing(body));
  }

  /** Shows all of this rank's rows for the last time. */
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
