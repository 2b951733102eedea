package org.crosscut.bank.round.close;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.bank.round.build.Bits;
import org.crosscut.bank.round.build.RowBatch;
import org.crosscut.bank.round.build.RowFile;
import org.crosscut.base.Hoist;
import org.crosscut.base.Indices;
import org.crosscut.base.Pool;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Tables;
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

  // An account's numbers.
  private static final int INSIDE = 0;
  private static final int ALL = 1;
  private static final int PAIRS = 2;
  private static final int FIELDS = 3;

  @SuppressWarnings("ArrayRecordComponent")
  private record Batch(int[] accounts, RowFile.Stored stored) {}

  private final Pairs pairs;
  private final RowFile file = new RowFile();
  private final List<Batch> batches = new ArrayList<>();
  private final Pool<RowBatch> spares = new Pool<>(RowBatch::new);

  // Of this rank's tiles. A ghost is never open, but may be another bank's processor.
  final long[] open;
  final long[] busy;
  private final long[] copied;

  OpenRows(Pairs pairs) {
    this.pairs = pairs;
    this.open = Bits.below(pairs.vertices());
    this.busy = Bits.below(pairs.vertices());
    this.copied = Bits.below(pairs.vertices());
  }

  /** The pass, for labels by vertex. */
  void find(int[] label) {
    List<List<Batch>> byTile =
        new ArrayList<>(Collections.nCopies(pairs.tiles().count(), List.of()));
    Pool<Sieve> sieves = new Pool<>(Sieve::new);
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
    private final RowBatch some = new RowBatch();
    private final float[] inside = new float[Tile.CHUNK];

    /** The weights are the bits of floats. */
    private int[] sums = new int[0];

    List<Batch> sift(Tile tile, int[] label) {
      int length = FIELDS * (tile.to() - tile.from());
      if (sums.length < length) sums = new int[length];
      Arrays.fill(sums, 0, length, 0);
      while (tile.next()) {
        weighInside(tile, label);
        add(tile, tile.near);
        if (tile.isInside()) add(tile, tile.far);
      }
      choose(tile.from(), tile.to());
      for (tile.rewind(); ofTile.rows > 0 && tile.next(); ) {
        copy(tile, tile.near, tile.far);
        if (tile.isInside()) copy(tile, tile.far, tile.near);
      }
      // The long rows of firm accounts are read only once, so they are stored apart.
      return Stream.of(true, false).flatMap(isOpen -> store(isOpen).stream()).toList();
    }

    private void weighInside(Tile tile, int[] label) {
      int[] near = tile.near;
      int[] far = tile.far;
      float[] weight = tile.weight;
      float[] same = inside;
      Hoist.arrays(near, far, weight, label);
      for (int i = 0, size = tile.size(); i < size; i++) {
        same[i] = ClusterTotals.ifSame(label[near[i]], label[far[i]], weight[i]);
      }
    }

    private void add(Tile tile, int[] end) {
      int[] into = sums;
      float[] weight = tile.weight;
      float[] same = inside;
      int from = tile.from();
      Hoist.arrays(into, end, weight, same);
      for (int i = 0, size = tile.size(); i < size; i++) {
        int at = FIELDS * (end[i] - from);
        into[at + INSIDE] = plus(into[at + INSIDE], same[i]);
        into[at + ALL] = plus(into[at + ALL], weight[i]);
        into[at + PAIRS]++;
      }
    }

    private static int plus(int bits, float more) {
      return Float.floatToRawIntBits(Float.intBitsToFloat(bits) + more);
    }

    /** Lays out the wanted rows, and leaves where each begins in its sums. */
    private void choose(int from, int to) {
      double busyFrom = Refinement.busyFrom(2.0 * pairs.count() / pairs.vertices());
      ofTile.rows = 0;
      for (int v = from; v < to; v++) {
        int at = FIELDS * (v - from);
        int length = sums[at + PAIRS];
        boolean isOpen =
            v < pairs.own()
                && !Refinement.isFirm(
                    Float.intBitsToFloat(sums[at + INSIDE]), Float.intBitsToFloat(sums[at + ALL]));
        if (isOpen) Bits.add(open, v);
        if (length > busyFrom) Bits.add(busy, v);
        if (isOpen || length > busyFrom) {
          Bits.add(copied, v);
          sums[at + PAIRS] = ofTile.pairs();
          ofTile.reserve(ofTile.rows + 1, 0);
          ofTile.account[ofTile.rows++] = v;
          ofTile.start[ofTile.rows] = sums[at + PAIRS] + length;
        }
      }
      ofTile.reserve(0, ofTile.pairs());
    }

    private void copy(Tile tile, int[] end, int[] other) {
      int from = tile.from();
      for (int i : Bits.placesOfMembers(copied, end, tile.size())) {
        int pair = sums[FIELDS * (end[i] - from) + PAIRS]++;
        ofTile.target[pair] = other[i];
        ofTile.weight[pair] = tile.weight[i];
      }
    }

    private List<Batch> store(boolean isOpen) {
      int[] rows = Indices.where(ofTile.rows, row -> Bits.has(open, ofTile.account[row]) == isOpen);
      List<Batch> stored = new ArrayList<>();
      for (int first = 0, end = 0; first < rows.length; first = end) {
        for (int size = 0; end < rows.length && size < BATCH_PAIRS; end++) {
          size += ofTile.start[rows[end] + 1] - ofTile.start[rows[end]];
        }
        some.select(ofTile, Arrays.copyOfRange(rows, first, end));
        stored.add(new Batch(Arrays.copyOf(some.account, some.rows), file.append(some, 0, some.rows)));
      }
      return stored;
    }
  }
}
