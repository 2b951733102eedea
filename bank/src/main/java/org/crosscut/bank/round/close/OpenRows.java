package org.crosscut.bank.round.close;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.crosscut.bank.round.build.Bits;
import org.crosscut.bank.round.build.RowBatch;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.base.files.MemorySpill;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Tables;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.refine.Refinement;
import org.crosscut.spectral.refine.RowSource;
import org.jspecify.annotations.Nullable;

/**
 * The rows of the own accounts that refinement may look at. One pass of a {@link Sieve} over the
 * share finds them, and copies them to a file of their own, which serves all its turns.
 *
 * <p>Most are {@linkplain Refinement#isSettled settled}, and stay so until enough of their
 * neighbours leave their cluster. Those rows <em>sleep</em> in the share. Another pass fetches the
 * ones that have become unsettled, once they are worth it. See journal/bank-close.md.
 */
final class OpenRows implements RowSource, AutoCloseable {
  private static final int BATCH_PAIRS = 1 << 15;

  /** A pass is made for any row in a share of so many pairs, and else for a row in each so many. */
  private static final int FEW_PAIRS = 1 << 23;

  private static final int PAIRS_A_ROW = 1 << 14;

  /** Some rows, with the labels that the hub gave them. Their {@link Sieve#entry}s are stored. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Batch(int[] accounts, int[] labels, int[] start, long offset) {}

  private final Pairs pairs;
  private final @Nullable Survey[] surveys;
  private final List<List<Batch>> byTile;
  private final MemorySpill file = new MemorySpill();
  private final List<Batch> awake = new ArrayList<>();
  private final Pool<Reader> readers = new Pool<>(Reader::new);

  /** This rank's vertices whose labels have changed since the sweep began. */
  private final IntArrayList changed = new IntArrayList();

  /** This range's own vertices that have been awake or unsettled. */
  private final long[] woken;

  /** Those of them whose rows have not been fetched. */
  private final long[] due;

  /** The kinds of entries that the surveys lack. */
  private int unweighed = Tile.ALL;

  // Of this rank's tiles. A ghost is never open, but may be another bank's processor.
  final long[] open;
  final long[] busy;

  /** Does what it can without labels, which is a pass. */
  OpenRows(Pairs pairs) {
    this.pairs = pairs;
    this.open = Bits.below(pairs.vertices());
    this.busy = Bits.below(pairs.vertices());
    this.woken = Bits.below(pairs.own());
    this.surveys = new Survey[pairs.tiles().count()];
    this.due = Bits.below(pairs.own());
    this.byTile = new ArrayList<>(Collections.nCopies(surveys.length, List.of()));
    Pool<Sieve> sieves = new Pool<>(() -> new Sieve(pairs, false, open, busy));
    try {
      pairs.pass(tile -> {
        Survey survey = Survey.of(tile, pairs.count() > FEW_PAIRS && !tile.isOfGhosts());
        if (tile.isOfGhosts()) sieves.use(sieve -> sift(sieve, tile, survey));
        else surveys[tile.index()] = survey;
      });
    } catch (RuntimeException | Error e) {
      file.close();
      throw e;
    }
  }

  /** Does the part of {@link #find} that needs no ghost's label, beforehand. */
  void weighOwn(int[] label) {
    Pool<Sieve> sieves = new Pool<>(() -> new Sieve(pairs, false, open, busy));
    pairs.pass(tile -> {
      Survey survey = surveys[tile.index()];
      if (survey != null)
        sieves.use(sieve -> sieve.weigh(tile, unweighed & ~Tile.GHOSTS, survey, label));
    });
    unweighed &= Tile.GHOSTS;
  }

  /** The pass, for labels by vertex. It replaces what an earlier one has found. */
  void find(int[] label, boolean wantsFirmIfBusy) {
    Pool<Sieve> sieves = new Pool<>(() -> new Sieve(pairs, wantsFirmIfBusy, open, busy));
    pairs.pass(tile -> {
      Survey survey = surveys[tile.index()];
      if (survey == null) return;
      sieves.use(sieve -> {
        sieve.weigh(tile, unweighed, survey, label);
        sift(sieve, tile, survey);
      });
    });
    unweighed = 0;
    awake.clear();
    wake(byTile, label);
    Arrays.fill(woken, 0);
    for (Batch batch : awake) {
      for (int v : batch.accounts) if (v < pairs.own()) woken[v >>> 6] |= 1L << v;
    }
  }

  private void sift(Sieve sieve, Tile tile, Survey survey) {
    sieve.sift(tile, survey);
    byTile.set(tile.index(), store(sieve));
  }

  private void wake(List<List<Batch>> batches, int[] label) {
    List<Batch> all = batches.stream().flatMap(List::stream).toList();
    Parallel.forEach(
        all.size(),
        i -> {
          Batch batch = all.get(i);
          Columns.lookUp(batch.accounts.length, label, batch.accounts, batch.labels);
        });
    awake.addAll(all);
  }

  private List<Batch> store(Sieve sieve) {
    int to = sieve.rows();
    List<Batch> stored = new ArrayList<>();
    int[] start = sieve.start();
    for (int first = 0, end = 0; first < to; first = end) {
      while (end < to && start[end] - start[first] < BATCH_PAIRS) end++;
      int[] accounts = Arrays.copyOfRange(sieve.accounts(), first, end);
      int[] starts = Arrays.copyOfRange(start, first, end + 1);
      stored.add(store(accounts, new int[accounts.length], starts, sieve.entries()));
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

  /** Finds the sleeping rows that have lost too much, and perhaps fetches them. */
  @Override
  public void beginSweep(int[] label) {
    long[] gone = Bits.below(pairs.vertices());
    changed.forEach(v -> Bits.add(gone, v));
    changed.clear();
    LongArrayList[] toEachRank = new LongArrayList[team().size()];
    Arrays.setAll(toEachRank, _ -> new LongArrayList());
    Tiles tiles = pairs.tiles();
    for (long[] some : Parallel.map(awake.size(), i -> leftBehind(awake.get(i), gone, label))) {
      for (long loss : some) toEachRank[tiles.rankOf(tiles.tileOf(Sieve.target(loss)))].add(loss);
    }
    long[][] told =
        Arrays.stream(toEachRank).map(LongArrayList::toLongArray).toArray(long[][]::new);
    charge(
        Arrays.stream(Collectives.exchange(team(), told))
            .flatMapToLong(Arrays::stream)
            .filter(loss -> isAsleep(Sieve.target(loss)))
            .toArray());
    long rows = Collectives.sum(team(), Marks.count(due));
    if (rows > 0 && rows * PAIRS_A_ROW >= pairs.count() - FEW_PAIRS) fetch(label);
  }

  private boolean isAsleep(int vertex) {
    return Bits.has(open, vertex) && !Bits.has(woken, vertex);
  }

  /** In a sorted order, so that rounding does not depend on who has found each loss. */
  private void charge(long[] losses) {
    LongArrays.radixSort(losses);
    for (long loss : losses) {
      int v = Sieve.target(loss);
      if (!isAsleep(v)) continue;
      int tile = pairs.tiles().tileOf(v);
      Survey survey = Objects.requireNonNull(surveys[tile]);
      int place = v - pairs.tiles().from(tile);
      survey.addOutside(place, Float.intBitsToFloat((int) loss));
      if (!survey.isSettled(place)) {
        Bits.add(woken, v);
        Bits.add(due, v);
      }
    }
  }

  private void fetch(int[] label) {
    List<List<Batch>> found = new ArrayList<>(Collections.nCopies(surveys.length, List.of()));
    Pool<Sieve> sieves = new Pool<>(() -> new Sieve(pairs, false, open, busy));
    pairs.pass(tile -> {
      Survey survey = surveys[tile.index()];
      if (survey == null) return;
      sieves.use(sieve -> {
        sieve.fetch(tile, survey, due);
        found.set(tile.index(), store(sieve));
      });
    });
    Arrays.fill(due, 0);
    wake(found, label);
  }

  /** The entries of some of its rows for own neighbours in the clusters where those rows began. */
  private long[] leftBehind(Batch batch, long[] gone, int[] label) {
    int[] chosen = choose(batch, gone);
    LongArrayList left = new LongArrayList();
    readers.use(reader -> {
      int[] start = new int[chosen.length + 1];
      long[] entries = reader.gather(batch, chosen, start);
      for (int row = 0; row < chosen.length; row++) {
        for (int e = start[row], was = batch.labels[chosen[row]]; e < start[row + 1]; e++) {
          int target = Sieve.target(entries[e]);
          if (target < pairs.own() && label[target] == was) left.add(entries[e]);
        }
      }
    });
    return left.toLongArray();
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
