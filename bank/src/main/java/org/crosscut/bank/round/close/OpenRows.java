package org.crosscut.bank.round.close;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.crosscut.bank.round.build.Bits;
import org.crosscut.bank.round.build.RowBatch;
import org.crosscut.bank.round.build.RowFile;
import org.crosscut.base.Hoist;
import org.crosscut.base.Pool;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Tables;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.refine.ClusterTotals;
import org.crosscut.spectral.refine.Refinement;
import org.crosscut.spectral.refine.RowSource;

/**
 * The rows of the few own accounts that refinement may look at. One pass over the share finds them,
 * and copies them to a file of their own, which serves all its turns.
 */
final class OpenRows implements RowSource, AutoCloseable {
  private static final int BATCH_PAIRS = 1 << 15;

  @SuppressWarnings("ArrayRecordComponent")
  private record Batch(int[] accounts, RowFile.Stored stored) {}

  private final Pairs pairs;
  private final RowFile file = new RowFile();
  private final List<Batch> batches = new ArrayList<>();
  private final Pool<RowBatch> spares = new Pool<>(RowBatch::new);

  // Of this rank's tiles. A ghost is never open, but may be another bank's processor.
  final long[] open;
  final long[] busy;

  OpenRows(Pairs pairs) {
    this.pairs = pairs;
    this.open = Bits.below(pairs.vertices());
    this.busy = Bits.below(pairs.vertices());
  }

  /** The pass, for labels by vertex. It replaces what an earlier one has found. */
  void find(int[] label, boolean wantsFirmIfBusy) {
    batches.clear();
    List<List<Batch>> byTile =
        new ArrayList<>(Collections.nCopies(pairs.tiles().count(), List.of()));
    Pool<Sieve> sieves = new Pool<>(() -> new Sieve(wantsFirmIfBusy));
    pairs.pass(tile -> {
      byTile.set(tile.index(), sieves.lend(one -> one.sift(tile, label)));
    });
    byTile.forEach(batches::addAll);
  }

  @Override
  public Team team() {
    return pairs.team();
  }

  @Override
  public int parts() {
    return batches.size();
  }

  @Override
  public void read(int part, long[] wanted, Sink sink) {
    Batch batch = batches.get(part);
    int[] chosen = Bits.placesOfMembers(wanted, batch.accounts, batch.accounts.length);
    if (chosen.length == 0) return;
    var _ =
        spares.lend(rows -> {
          batch.stored.read(rows);
          if (chosen.length < rows.rows) rows.select(rows, chosen);
          sink.rows(rows.account, rows.rows, rows.start, rows.target, rows.weight);
          return part;
        });
  }

  @Override
  public void share(int[] label, int[] moved) {
    int[] vertices = Collectives.allGather(team(), moved);
    int[] labels = Collectives.allGather(team(), Tables.select(label, moved));
    for (int i = 0; i < vertices.length; i++) {
      label[vertices[i]] = labels[i];
    }
  }

  @Override
  public void close() {
    file.close();
  }

  /** One thread's scratch space. Its arrays go by a vertex's place in the tile. */
  private final class Sieve {
    private final RowBatch ofTile = new RowBatch();
    private final float[] pull = new float[Tile.CHUNK];
    private final int[] chosen = new int[Tile.CHUNK];
    private final boolean wantsFirmIfBusy;

    /** By how much the weight inside its cluster exceeds what would make it firm. */
    private float[] margin = {};

    /** Its pairs, and then where the next goes, or -1 if its row is not wanted. */
    private int[] next = {};

    Sieve(boolean wantsFirmIfBusy) {
      this.wantsFirmIfBusy = wantsFirmIfBusy;
    }

    List<Batch> sift(Tile tile, int[] label) {
      int vertices = tile.to() - tile.from();
      if (next.length < vertices) {
        next = new int[vertices];
        margin = new float[vertices];
      }
      Arrays.fill(next, 0, vertices, 0);
      Arrays.fill(margin, 0, vertices, 0);
      while (tile.next()) {
        if (!tile.isOfGhosts()) {
          Columns.lookUp(tile.size(), label, tile.far, chosen);
          weigh(tile.size(), tile.near, chosen, tile.weight, label, pull);
        }
        add(tile.size(), tile.near, tile.from());
        if (tile.isInside()) add(tile.size(), tile.far, tile.from());
      }
      choose(tile.from(), tile.to());
      for (tile.rewind(); ofTile.rows > 0 && tile.next(); ) {
        copy(tile, tile.near, tile.far);
        if (tile.isInside()) copy(tile, tile.far, tile.near);
      }
      return store();
    }

    private static void weigh(
        int size, int[] near, int[] far, float[] weight, int[] label, float[] into) {
      Hoist.arrays(near, far, weight, label, into);
      for (int i = 0; i < size; i++) {
        float inside = ClusterTotals.ifSame(label[near[i]], far[i], weight[i]);
        into[i] = inside - (float) Refinement.FIRM_SHARE * weight[i];
      }
    }

    private void add(int size, int[] end, int from) {
      float[] parts = pull;
      float[] sums = margin;
      int[] counts = next;
      Hoist.arrays(end, parts, sums, counts);
      for (int i = 0; i < size; i++) {
        int place = end[i] - from;
        sums[place] += parts[i];
        counts[place]++;
      }
    }

    /** Lays out the wanted rows. */
    private void choose(int from, int to) {
      int busyFrom = (int) Refinement.busyFrom(2.0 * pairs.count() / pairs.vertices());
      boolean areOwn = from < pairs.own();
      int always = areOwn && !wantsFirmIfBusy ? Integer.MAX_VALUE : busyFrom;
      ofTile.rows = 0;
      for (int v = from; v < to; v++) {
        int length = next[v - from];
        boolean isOpen = areOwn && margin[v - from] < 0;
        next[v - from] = -1;
        if (isOpen || length > always) {
          if (isOpen) Bits.add(open, v);
          if (length > busyFrom) Bits.add(busy, v);
          next[v - from] = ofTile.pairs();
          ofTile.reserve(ofTile.rows + 1, 0);
          ofTile.account[ofTile.rows++] = v;
          ofTile.start[ofTile.rows] = next[v - from] + length;
        }
      }
      ofTile.reserve(0, ofTile.pairs());
    }

    private void copy(Tile tile, int[] end, int[] other) {
      int from = tile.from();
      int[] places = next;
      int[] entries = chosen;
      Hoist.arrays(end, other, places, entries);
      int count = 0;
      for (int i = 0, size = tile.size(); i < size; i++) {
        entries[count] = i;
        count += ~places[end[i] - from] >>> 31;
      }
      int[] targets = ofTile.target;
      float[] weights = ofTile.weight;
      float[] weight = tile.weight;
      Hoist.arrays(targets, weights, weight);
      for (int i = 0; i < count; i++) {
        int entry = entries[i];
        int pair = places[end[entry] - from]++;
        targets[pair] = other[entry];
        weights[pair] = weight[entry];
      }
    }

    private List<Batch> store() {
      List<Batch> stored = new ArrayList<>();
      for (int first = 0, end = 0; first < ofTile.rows; first = end) {
        while (end < ofTile.rows && ofTile.start[end] - ofTile.start[first] < BATCH_PAIRS) end++;
        stored.add(
            new Batch(
                Arrays.copyOfRange(ofTile.account, first, end), file.append(ofTile, first, end)));
      }
      return stored;
    }
  }
}
