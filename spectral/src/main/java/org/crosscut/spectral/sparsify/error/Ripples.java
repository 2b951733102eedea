package org.crosscut.spectral.sparsify.error;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Follows the suspects' vectors outward, by a hop in each pass.
 *
 * <p>Each neighbour takes the value that would err most, as in a {@linkplain Stars star}. What a
 * vertex has received and not yet passed on is <em>pending</em>, and each hop passes on only the
 * largest of those, as Andersen, Chung and Lang (2006) push PageRank. So the memory does not grow
 * with the share.
 */
final class Ripples implements Scan, Leads {
  /** A region has this many times the entries that a hop follows for its side. */
  private static final int HOPS_A_REGION = 8;

  /**
   * A push is its vertex, inverted on the upward side, that one's code and the bits of its force.
   */
  private static final int FIELDS = 3;

  private final Comparison comparison;
  private final Diagonal diagonal;
  private final float limit;
  private final List<Vector> sides = List.of(new Vector(), new Vector());

  private Chosen sources;

  /** For each side of each source, what the next hop passes on. */
  private float[] moved = {};

  /** The first hop passes on all suspects, however long their rows are. Collective. */
  Ripples(Comparison comparison, Diagonal diagonal, int[][] suspects, float limit) {
    this.comparison = comparison;
    this.diagonal = diagonal;
    this.limit = limit;
    diagonal.learn(Scan.joined(List.of(suspects)));
    for (int side = 0; side < Comparison.SIDES; side++) {
      for (int v : suspects[side]) {
        sides.get(side).add(v, 1 / Math.sqrt(diagonal.degree(v)));
      }
    }
    this.sources = takePending(List.of(suspects));
  }

  private Chosen takePending(List<int[]> bySide) {
    int[] all = Arrays.stream(Scan.joined(bySide)).sorted().distinct().toArray();
    Chosen chosen = new Chosen(all, comparison.tiles());
    moved = new float[Comparison.SIDES * all.length];
    for (int side = 0; side < Comparison.SIDES; side++) {
      Vector vector = sides.get(side);
      for (int v : bySide.get(side)) {
        moved[Comparison.SIDES * chosen.place(v) + side] =
            (float) vector.pending.set(vector.placeOf.get(v), 0);
      }
    }
    return chosen;
  }

  @Override
  public Reader open(int from, int to) {
    if (sources.hasNone(from, to)) {
      return SKIP;
    }
    Pushes pushes = new Pushes();
    Chunks push =
        (tile, isKept) ->
            sources.visit(
                tile,
                (v, other, weight) ->
                    push(v, other, isKept ? 0 : weight, isKept ? weight : -weight, pushes));
    return new Reader(true, push, pushes.list::toIntArray, sources);
  }

  /** A force is linear, so the share's pair and the sample's each give their part. */
  private void push(int v, int other, float weight, float change, Pushes pushes) {
    for (int side = 0; side < Comparison.SIDES; side++) {
      float value = moved[Comparison.SIDES * sources.place(v) + side];
      if (value != 0) {
        pushes.add(
            side, other, value * StarSums.force(limit, Comparison.sign(side), weight, change));
      }
    }
  }

  /** One tile's. Of a merchant's millions it keeps the strongest, more than a region could hold. */
  private final class Pushes {
    final IntArrayList list = new IntArrayList();
    private final int most = Region.entries(comparison) / 2;
    private float leastMass;

    void add(int side, int v, float force) {
      if (leastMass > 0 && mass(v, force) < leastMass) return;
      list.add(v ^ -side);
      list.add(diagonal.codes()[v]);
      list.add(Float.floatToRawIntBits(force));
      if (list.size() >= FIELDS * most) thin();
    }

    private float mass(int v, float force) {
      return diagonal.mass(v, force / diagonal.degree(v));
    }

    private void thin() {
      int[] all = list.toIntArray();
      Largest.Score mass =
          i -> mass(vertexIn(all[FIELDS * i]), Float.intBitsToFloat(all[FIELDS * i + 2]));
      leastMass = Largest.threshold(most, mass, _ -> 1, most / 2);
      list.clear();
      for (int i = 0; i < most && list.size() < FIELDS * (most - most / 4); i++) {
        if (mass.of(i) >= leastMass) list.addElements(list.size(), all, FIELDS * i, FIELDS);
      }
    }
  }

  private static int vertexIn(int field) {
    return Math.max(field, ~field);
  }

  @Override
  public void finish(List<int[]> byTile) {
    for (int[] pushes : byTile) {
      for (int at = 0; at < pushes.length; at += FIELDS) {
        int v = vertexIn(pushes[at]);
        diagonal.codes()[v] = pushes[at + 1];
        follow(pushes[at] >>> 31, v, Float.intBitsToFloat(pushes[at + 2]));
      }
    }
    sources =
        takePending(
            sides.stream()
                .map(side -> side.largest(side.pending, Region.entries(comparison) / HOPS_A_REGION))
                .toList());
  }

  private void follow(int side, int v, float force) {
    float change = Diagonal.changeIn(diagonal.codes()[v]);
    sides
        .get(side)
        .add(
            v,
            force / StarSums.stiffness(limit, Comparison.sign(side), diagonal.degree(v), change));
  }

  @Override
  public Region region(int side) {
    Vector vector = sides.get(side);
    return new Region(comparison, vector.largest(vector.value, Region.entries(comparison)));
  }

  @Override
  public float value(int side, int v) {
    return (float) sides.get(side).value.getDouble(sides.get(side).placeOf.get(v));
  }

  /** One side's numbers, at the vertices that it has reached. */
  private final class Vector {
    private final Int2IntMap placeOf = new Int2IntOpenHashMap();
    private final IntArrayList reached = new IntArrayList();
    private final DoubleArrayList value = new DoubleArrayList();
    private final DoubleArrayList pending = new DoubleArrayList();

    void add(int v, double more) {
      int place = placeOf.getOrDefault(v, reached.size());
      if (place == reached.size()) {
        placeOf.put(v, place);
        reached.add(v);
        value.add(0);
        pending.add(0);
      }
      value.elements()[place] += more;
      pending.elements()[place] += more;
    }

    /** The vertices with most of the numbers' mass, ascending, up to so many entries. */
    int[] largest(DoubleArrayList numbers, int entries) {
      int[] places =
          Largest.items(
              reached.size(),
              i -> diagonal.mass(reached.getInt(i), (float) numbers.getDouble(i)),
              i -> diagonal.pairs(reached.getInt(i)),
              entries);
      return Arrays.stream(places).map(reached::getInt).sorted().toArray();
    }
  }
}
