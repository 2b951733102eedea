package org.crosscut.bank.round.close;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.crosscut.bank.round.build.Bits;
import org.crosscut.bank.round.build.RowBatch;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.base.files.MemorySpill;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Tables;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.spectral.refine.Refinement;
import org.crosscut.spectral.refine.RowSource;

/**
 * The rows of the own accounts that refinement may look at. One pass of a {@link Sieve} over the
 * share finds them, and copies them to a file of their own, which serves all its turns.
 *
 * <p>Most are {@linkplain Refinement#isSettled settled}, and stay so unless a neighbour leaves
 * their cluster. Those rows <em>sleep</em> until the sweep after that. See journal/the-close.md.
 */
final class OpenRows implements RowSource, AutoCloseable {
  private static final int BATCH_PAIRS = 1 << 15;

  /** Some rows, with the labels that the hub gave them. Their {@link Sieve#entry}s are stored. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Batch(int[] accounts, int[] labels, int[] start, long offset) {}

  private record OfTile(List<Batch> awake, List<Batch> asleep) {}

  private final Pairs pairs;
  private final MemorySpill file = new MemorySpill();
  private final List<Batch> awake = new ArrayList<>();
  private final List<Batch> asleep = new ArrayList<>();
  private final Pool<Reader> readers = new Pool<>(Reader::new);

  /** This rank's vertices whose labels have changed since the sweep began. */
  private final IntArrayList changed = new IntArrayList();

  private final long[] woken;

  // Of this rank's tiles. A ghost is never open, but may be another bank's processor.
  final long[] open;
  final long[] busy;

  OpenRows(Pairs pairs) {
    this.pairs = pairs;
    this.open = Bits.below(pairs.vertices());
    this.busy = Bits.below(pairs.vertices());
    this.woken = Bits.below(pairs.own());
  }

  /** The pass, for labels by vertex. It replaces what an earlier one has found. */
  void find(int[] label, boolean wantsFirmIfBusy) {
    List<OfTile> byTile =
        new ArrayList<>(
            Collections.nCopies(pairs.tiles().count(), new OfTile(List.of(), List.of())));
    Pool<Sieve> sieves = new Pool<>(() -> new Sieve(pairs, wantsFirmIfBusy, open, busy));
    pairs.pass(tile ->
        sieves.use(sieve -> {
          sieve.sift(tile, label);
          byTile.set(
              tile.index(),
              new OfTile(
                  store(sieve, 0, sieve.awake(), label),
                  store(sieve, sieve.awake(), sieve.rows(), label)));
        }));
    awake.clear();
    asleep.clear();
    byTile.forEach(tile -> awake.addAll(tile.awake));
    byTile.forEach(tile -> asleep.addAll(tile.asleep));
  }

  private List<Batch> store(Sieve sieve, int from, int to, int[] label) {
    List<Batch> stored = new ArrayList<>();
    int[] start = sieve.start();
    for (int first = from, end = from; first < to; first = end) {
      while (end < to && start[end] - start[first] < BATCH_PAIRS) end++;
      int[] accounts = Arrays.copyOfRange(sieve.accounts(), first, end);
      int[] starts = Arrays.copyOfRange(start, first, end + 1);
      stored.add(store(accounts, Tables.select(label, accounts), starts, sieve.entries()));
    }
    return stored;
  }

  /** Takes over the starts, which are places in the entries. */
  private Batch store(int[] accounts, int[] labels, int[] start, long[] entries) {
    int first = start[0];
    for (int row = 0; row < start.length; row++) start[row] -= first;
    MemorySegment bytes = slice(entries, first, start[accounts.length]);
    long offset = file.reserve(bytes.byteSize());
    file.write(offset, bytes);
    return new Batch(accounts, labels, start, offset);
  }

  private static MemorySegment slice(long[] entries, long first, long count) {
    return MemorySegment.ofArray(entries).asSlice(Long.BYTES * first, Long.BYTES * count);
  }

  @Override
  public Team team() {
    return pairs.team();
  }

  @Override
  public int parts() {
    return awake.size();
  }

  @Override
  public void read(int part, long[] wanted, Sink sink) {
    Batch batch = awake.get(part);
    int[] chosen = choose(batch, wanted);
    if (chosen.length == 0) return;
    readers.use(reader -> {
      RowBatch rows = reader.read(batch, chosen);
      sink.rows(rows.account, rows.rows, rows.start, rows.target, rows.weight);
    });
  }

  private static int[] choose(Batch batch, long[] wanted) {
    return Bits.placesOfMembers(wanted, batch.accounts, batch.accounts.length);
  }

  @Override
  public void share(int[] label, int[] moved) {
    changed.addElements(changed.size(), moved);
    int[] vertices = Collectives.allGather(team(), moved);
    int[] labels = Collectives.allGather(team(), Tables.select(label, moved));
    for (int i = 0; i < vertices.length; i++) {
      label[vertices[i]] = labels[i];
    }
  }

  /** Copies the rows that have lost a neighbour to those that are awake. */
  @Override
  public void beginSweep(int[] label) {
    long[] gone = Bits.below(pairs.vertices());
    changed.forEach(v -> Bits.add(gone, v));
    changed.clear();
    List<int[]> left = Parallel.map(awake.size(), i -> leftBehind(awake.get(i), gone, label));
    long[] waking = Bits.below(pairs.own());
    for (int v : Collectives.allGather(team(), Tables.join(left))) {
      waking[v >>> 6] |= 1L << v & ~woken[v >>> 6];
    }
    Arrays.setAll(woken, word -> woken[word] | waking[word]);
    Parallel.map(asleep.size(), i -> wake(asleep.get(i), waking)).forEach(awake::addAll);
  }

  /** The own neighbours of some of its rows, in the clusters where those rows began. */
  private int[] leftBehind(Batch batch, long[] gone, int[] label) {
    int[] chosen = choose(batch, gone);
    IntArrayList left = new IntArrayList();
    readers.use(reader -> {
      RowBatch rows = reader.read(batch, chosen);
      for (int row = 0; row < chosen.length; row++) {
        for (int e = rows.start[row], was = batch.labels[chosen[row]];
            e < rows.start[row + 1];
            e++) {
          if (rows.target[e] < pairs.own() && label[rows.target[e]] == was) {
            left.add(rows.target[e]);
          }
        }
      }
    });
    return left.toIntArray();
  }

  private List<Batch> wake(Batch batch, long[] waking) {
    int[] chosen = choose(batch, waking);
    if (chosen.length == 0) return List.of();
    return readers.lend(reader -> {
      int[] start = new int[chosen.length + 1];
      long[] entries = reader.gather(batch, chosen, start);
      int[] accounts = Tables.select(batch.accounts, chosen);
      return List.of(store(accounts, Tables.select(batch.labels, chosen), start, entries));
    });
  }

  @Override
  public void close() {
    file.close();
  }

  /** One thread's scratch space. */
  private final class Reader {
    private final RowBatch rows = new RowBatch();
    private long[] entries = {};

    /** The entries of some rows, end to end. It fills their starts. */
    long[] gather(Batch batch, int[] chosen, int[] start) {
      if (chosen.length == 0) return entries;
      int first = batch.start[chosen[0]];
      int count = batch.start[chosen[chosen.length - 1] + 1] - first;
      entries = LongArrays.grow(entries, count, 0);
      file.read(batch.offset + (long) Long.BYTES * first, slice(entries, 0, count));
      for (int row = 0; row < chosen.length; row++) {
        int from = batch.start[chosen[row]];
        int length = batch.start[chosen[row] + 1] - from;
        System.arraycopy(entries, from - first, entries, start[row], length);
        start[row + 1] = start[row] + length;
      }
      return entries;
    }

    RowBatch read(Batch batch, int[] chosen) {
      rows.reserve(chosen.length, 0);
      rows.rows = chosen.length;
      long[] gathered = gather(batch, chosen, rows.start);
      rows.reserve(0, rows.pairs());
      for (int row = 0; row < chosen.length; row++) rows.account[row] = batch.accounts[chosen[row]];
      split(rows.pairs(), gathered, rows.target, rows.weight);
      return rows;
    }

    private static void split(int size, long[] entries, int[] target, float[] weight) {
      Hoist.arrays(entries, target, weight);
      for (int e = 0; e < size; e++) {
        target[e] = (int) (entries[e] >>> Integer.SIZE);
        weight[e] = Float.intBitsToFloat((int) entries[e]);
      }
    }
  }
}
