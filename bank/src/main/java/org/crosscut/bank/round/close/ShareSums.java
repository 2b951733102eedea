package org.crosscut.bank.round.close;

import static org.crosscut.protocol.wire.TallySums.FIELDS;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.base.Hoist;
import org.crosscut.base.Levels;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.ledger.LabelTable.Rounding;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.ClusterSums;
import org.crosscut.protocol.wire.TallySums;

/**
 * The weight inside and leaving each cluster and each tally of a watchlist, from the last pass over
 * a share. Every rank has all of it. No sum is a difference of others, so an empty one is exactly
 * 0.
 */
final class ShareSums {
  /** Added to a watched vertex's label, so that the pass learns both from one read. */
  private static final int WATCHED = Integer.MIN_VALUE;

  private static final int A_LABEL = 4;
  private static final int PAIRS = 2;
  private static final int LEAST_GRAIN = 1 << 18;
  private static final int MOST_CHUNKS = 8;

  private final int own;
  private final Int2IntMap tallyOfVertex;

  /** By label: its weight inside, its cut, and the number of pairs in each. */
  private final double[] sums;

  /** The pairs with a watched end. The first end is an own account. */
  private final EdgeList watched = new EdgeList();

  private double unwatchedVolume;

  /** Uses the labels up, which are by vertex and below {@code limit}. Collective. */
  ShareSums(Pairs pairs, int[] label, int limit, Int2IntMap tallyOfVertex) {
    this.own = pairs.own();
    this.tallyOfVertex = tallyOfVertex;
    this.sums = new double[A_LABEL * limit];
    tallyOfVertex.keySet().forEach(vertex -> label[vertex] |= WATCHED);
    Pool<double[]> scratch = new Pool<>(() -> new double[A_LABEL * limit]);
    pairs.gather(tile -> scratch.lend(zeros -> sum(tile, label, zeros))).forEach(this::add);
    for (int i = 0; i < sums.length; i += A_LABEL) {
      unwatchedVolume += 2 * sums[i] + sums[i + 1];
    }
    for (int i = 0; i < watched.size(); i++) {
      int one = label[watched.from()[i]];
      int other = label[watched.to()[i]];
      unwatchedVolume += (one & other) < 0 ? 0 : watched.weight()[i];
      add(sums, one & ~WATCHED, other & ~WATCHED, watched.weight()[i]);
    }
  }

  /** The tile's watched pairs, and then the sums of the others that are not zero. */
  private static byte[] sum(Tile tile, int[] label, double[] sums) {
    ByteWriter out = new ByteWriter();
    int[] near = new int[Tile.CHUNK];
    int[] far = new int[Tile.CHUNK];
    int[] others = new int[Tile.CHUNK];
    while (tile.next(Tile.ONCE)) {
      int size = tile.size();
      Columns.lookUp(size, label, tile.far, far);
      Columns.lookUp(size, label, tile.near, near);
      int usual = usual(size, near) & ~WATCHED;
      int count = listOthers(size, usual, near, far, others);
      for (int i = 0; i < count; i++) {
        int entry = others[i];
        if ((near[entry] | far[entry]) < 0) {
          out.writeBoolean(true).writeInt(tile.near[entry]).writeInt(tile.far[entry]);
          out.writeFloat(tile.weight[entry]);
        } else {
          add(sums, near[entry], far[entry], tile.weight[entry]);
        }
        tile.weight[entry] = 0;
      }
      sums[A_LABEL * usual] += total(size, tile.weight);
      sums[A_LABEL * usual + PAIRS] += size - count;
    }
    out.writeBoolean(false);
    for (int i = 0; i < sums.length && !tile.isOfGhosts(); i++) {
      if (sums[i] != 0) out.writeVarInt(i).writeDouble(sums[i]);
      sums[i] = 0;
    }
    return out.toArray();
  }

  /** Most pairs of a chunk lie inside one cluster, whose sum would be a chain of additions. */
  private static int usual(int size, int[] labels) {
    return labels[0] == labels[size - 1] ? labels[0] : labels[size / 2];
  }

  /** Lists the entries that do not have this label at both ends, and returns their number. */
  private static int listOthers(int size, int usual, int[] near, int[] far, int[] entries) {
    Hoist.arrays(near, far, entries);
    for (int i = 0; i < size; i++) {
      int differences = (near[i] ^ usual) | (far[i] ^ usual);
      entries[i] = (differences | -differences) >>> 31;
    }
    return Columns.listInPlace(size, entries);
  }

  private static double total(int size, float[] weight) {
    double even = 0;
    double odd = size % 2 == 0 ? 0 : weight[size - 1];
    for (int i = 1; i < size; i += 2) {
      even += weight[i - 1];
      odd += weight[i];
    }
    return even + odd;
  }

  /** Whether the labels differ is a coin toss, so it takes no branch. */
  private static void add(double[] sums, int one, int other, float weight) {
    int differ = -(one ^ other) >>> 31;
    sums[A_LABEL * one + differ] += weight;
    sums[A_LABEL * one + PAIRS + differ]++;
    sums[A_LABEL * other + PAIRS + 1] += differ;
    sums[A_LABEL * other + 1] += Float.intBitsToFloat(Float.floatToRawIntBits(weight) & -differ);
  }

  private void add(byte[] ofTile) {
    ByteReader in = new ByteReader(ofTile);
    while (in.readBoolean()) {
      watched.add(in.readInt(), in.readInt(), in.readFloat());
    }
    while (in.remaining() > 0) {
      sums[in.readVarInt()] += in.readDouble();
    }
  }

  /** What the hub is told, and what the bank keeps to itself. */
  record OfClusters(ClusterSums told, List<Rounding> roundings) {}

  /** {@code ids} gives each label's published id, and {@code sizes} its rows. */
  OfClusters ofClusters(RoundSpec spec, int[] ids, int[] sizes) {
    int[] accounts = new int[ids.length];
    double[] inside = new double[ids.length];
    double[] cut = new double[ids.length];
    for (int label = 0; label < ids.length; label++) {
      accounts[ids[label]] = sizes[label];
      inside[ids[label]] = sums[A_LABEL * label];
      cut[ids[label]] = sums[A_LABEL * label + 1];
    }
    blurInPlace(ofOnePair(ids, spec.k(), ids.length, 0), inside);
    // A hub at an earlier level would hold a coarse cut to the tolerance of a fine one.
    int clusters = spec.level() < Levels.FOURTH ? 0 : spec.k();
    double[] fineInside = inside.clone();
    double[] fineCut = cut.clone();
    for (int id : ofOnePair(ids, 0, clusters, 0)) blurInPlace(new int[] {id}, inside);
    int[] coarseCuts = ofOnePair(ids, 0, clusters, 1);
    for (int id : coarseCuts) blurInPlace(new int[] {id}, cut);
    List<Rounding> roundings = new ArrayList<>();
    for (int id = 0; id < clusters; id++) {
      double ofInside = fineInside[id] - inside[id];
      double ofCut = fineCut[id] - cut[id];
      if (ofInside != 0 || ofCut != 0) roundings.add(new Rounding(id, 2 * ofInside + ofCut, ofCut));
    }
    return new OfClusters(
        ClusterSums.ofAll(accounts, inside, cut).withCoarseCuts(coarseCuts), roundings);
  }

  /** The ids, ascending, of those of some labels whose inside (0) or cut (1) is a single pair. */
  private int[] ofOnePair(int[] ids, int from, int to, int field) {
    return IntStream.range(from, to)
        .filter(label -> sums[A_LABEL * label + PAIRS + field] == 1)
        .map(label -> ids[label])
        .sorted()
        .toArray();
  }

  /**
   * Rounds single pairs' weights as coarsely as the sparsifier's. Several are then scaled alike to
   * keep their total, which the conductance of a cluster with most of the volume depends on.
   */
  private static void blurInPlace(int[] places, double[] weight) {
    double exact = 0;
    double coarse = 0;
    for (int place : places) {
      exact += weight[place];
      weight[place] = WeightCode.round((float) weight[place]);
      coarse += weight[place];
    }
    for (int place : places) {
      weight[place] *= places.length == 1 ? 1 : exact / coarse;
    }
  }

  /**
   * The encoded {@link TallySums}. It adds to their fields, and to the counts of what those sum.
   */
  byte[] ofTallies(double[] fields, double[] edges) {
    for (int i = 0; i < watched.size(); i++) {
      int one = tallyOfVertex.getOrDefault(watched.from()[i], -1);
      int other = tallyOfVertex.getOrDefault(watched.to()[i], -1);
      int inside = watched.to()[i] < own ? TallySums.WITHIN_BANK : TallySums.ACROSS_BANKS;
      for (int tally : one == other ? new int[] {one} : new int[] {one, other}) {
        if (tally < 0) continue;
        int field = FIELDS * tally + (one == other ? inside : TallySums.CUT);
        fields[field] += watched.weight()[i];
        edges[field]++;
      }
    }
    return TallySums.encode(fields, edges, unwatchedVolume);
  }

  /** How many rows have each label. */
  static int[] sizes(int[] labelOfRow, int limit) {
    int[] sizes = new int[limit];
    Parallel.RangeMap<int[]> count =
        (from, to) -> {
          int[] counts = new int[limit];
          for (int row = from; row < to; row++) counts[labelOfRow[row]]++;
          return counts;
        };
    int grain = Math.max(LEAST_GRAIN, Math.ceilDiv(labelOfRow.length, MOST_CHUNKS));
    for (int[] counts : Parallel.mapRanges(labelOfRow.length, grain, count)) {
      Arrays.setAll(sizes, label -> sizes[label] + counts[label]);
    }
    return sizes;
  }
}
