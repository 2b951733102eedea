package org.crosscut.bank.round.build;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.crosscut.base.Hashing;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Tables;
import org.crosscut.ledger.Shards;

/**
 * The directed pairs of a rank's shards, summed once and put into temporary files: a row for each
 * payer, between ledger ids. Reading them again costs a tenth of what summing the ledger does.
 *
 * <p>Each payer has a <em>lot</em> between 0 and 1, drawn from its name. Rows are filed by thirds
 * of that range, so a vote of one third, or a sample of the lowest lots, reads only its own.
 */
final class Payments implements AutoCloseable {
  static final int THIRDS = 3;

  private static final int BATCH_PAIRS = 3 << 14;

  /** Each file is freed as soon as its pairs have gone into the share. */
  private static final int SHARDS_A_FILE = 32;

  private static final int[] NOTHING = {};

  private record Batch(int third, RowFile.Stored stored) {}

  private final Team team;
  private final ShareSource source;
  private final List<RowFile> files = new ArrayList<>();
  private final List<List<Batch>> byShard = new ArrayList<>();
  private final Pool<RowBatch> spares = new Pool<>(RowBatch::new);
  private long[] live;
  private long pairs;

  Payments(Team team, ShareSource source) {
    this.team = team;
    this.source = source;
    this.live = Bits.below(source.accounts());
  }

  /** Reads this rank's shards, and notes by id how many payees each payer has. Collective. */
  Residue read(int[] payees) {
    int[] shards = BuiltShare.shardsOf(team);
    while (files.size() * SHARDS_A_FILE < shards.length) {
      files.add(new RowFile());
    }
    boolean hasStrangers = source.order().length < source.accounts();
    Pool<Reader> readers = new Pool<>(() -> new Reader(hasStrangers, payees));
    byShard.addAll(
        Parallel.map(
            shards.length,
            i -> readers.lend(reader -> reader.read(shards[i], files.get(i / SHARDS_A_FILE)))));
    for (Reader reader : readers.all()) {
      for (int word = 0; word < live.length; word++) {
        live[word] |= reader.seen[word];
      }
    }
    live = Collectives.reduce(team, live, (a, b) -> a | b);
    pairs =
        Collectives.sum(
            team, byShard.stream().flatMap(List::stream).mapToLong(b -> b.stored.pairs()).sum());
    Residue all = new Residue();
    readers.all().forEach(reader -> all.add(reader.residue));
    return all;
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
    return map(batches(0, byShard.size(), third, third + 1), true, body);
  }

  /** The same for the rows whose lots are below {@code part}, without their weights. */
  int[] ofSample(double part, Function<RowBatch, int[]> body) {
    return map(
        batches(0, byShard.size(), 0, (int) Math.ceil(Math.min(1, part) * THIRDS)),
        false,
        rows -> {
          if (part < 1) rows.retain(id -> lot(id) < part);
          return body.apply(rows);
        });
  }

  /** As {@link #ofSample}, for a body that makes nothing. */
  void forSample(double part, Consumer<RowBatch> body) {
    var _ = ofSample(part, makingNothing(body));
  }

  /** Shows all of this rank's rows for the last time. */
  void drain(Consumer<RowBatch> body) {
    for (int first = 0; first < byShard.size(); first += SHARDS_A_FILE) {
      int end = Math.min(byShard.size(), first + SHARDS_A_FILE);
      var _ = map(batches(first, end, 0, THIRDS), true, makingNothing(body));
      files.get(first / SHARDS_A_FILE).close();
    }
  }

  private static Function<RowBatch, int[]> makingNothing(Consumer<RowBatch> body) {
    return rows -> {
      body.accept(rows);
      return NOTHING;
    };
  }

  private List<RowFile.Stored> batches(int firstShard, int endShard, int firstThird, int endThird) {
    return byShard.subList(firstShard, endShard).stream()
        .flatMap(List::stream)
        .filter(batch -> batch.third >= firstThird && batch.third < endThird)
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

  private double lot(int id) {
    return Hashing.unit(Hashing.mix(0, source.hash(id)));
  }

  @Override
  public void close() {
    files.forEach(RowFile::close);
  }

  /** One thread's way from shards to batches. */
  private final class Reader implements Shards.PairVisitor {
    private final Residue residue = new Residue();
    private final long[] seen = Bits.below(source.accounts());
    private final RowBatch rows = new RowBatch();
    private final RowBatch ofThird = new RowBatch();
    private final boolean hasStrangers;
    private final int[] payees;
    private final List<Batch> batches = new ArrayList<>();
    private RowFile file = files.getFirst();
    private int lastPayer = -1;
    private int size;

    Reader(boolean hasStrangers, int[] payees) {
      this.payees = payees;
      this.hasStrangers = hasStrangers;
    }

    List<Batch> read(int shard, RowFile into) {
      file = into;
      batches.clear();
      source.read(shard, this);
      flush();
      return List.copyOf(batches);
    }

    @Override
    public void paid(int payer, int payee, float weight) {
      if (hasStrangers && source.holder(payee) < 0) return;
      if (payer != lastPayer) beginRow(payer);
      if (size == rows.target.length) rows.reserve(0, size + 1024);
      rows.target[size] = payee;
      rows.weight[size++] = weight;
    }

    @Override
    public void cancelled(int payee, long count) {
      residue.addCancelled(payee, count);
    }

    private void beginRow(int payer) {
      if (size >= BATCH_PAIRS) flush();
      rows.reserve(rows.rows + 1, 0);
      rows.account[rows.rows] = payer;
      rows.start[rows.rows++] = size;
      lastPayer = payer;
    }

    private void flush() {
      rows.start[rows.rows] = size;
      Bits.addAll(seen, rows.account, rows.rows);
      Bits.addAll(seen, rows.target, size);
      residue.addChecksums(rows);
      byte[] thirds = new byte[rows.rows];
      for (int row = 0; row < thirds.length; row++) {
        thirds[row] = (byte) (THIRDS * lot(rows.account[row]));
        payees[rows.account[row]] = rows.start[row + 1] - rows.start[row];
      }
      for (int third = 0; third < THIRDS; third++) {
        int wanted = third;
        ofThird.select(rows, Indices.where(thirds.length, row -> thirds[row] == wanted));
        if (ofThird.rows > 0) batches.add(new Batch(third, file.append(ofThird)));
      }
      rows.rows = 0;
      size = 0;
    }
  }
}
