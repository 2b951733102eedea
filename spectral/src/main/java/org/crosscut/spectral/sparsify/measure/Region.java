package org.crosscut.spectral.sparsify.measure;

import static org.crosscut.spectral.sparsify.measure.ErrorProbe.SIDES;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;
import org.crosscut.spectral.sparsify.rows.Sweep;

/**
 * A small part of a share, as a comparison of its own. All other vertices are held at zero, so a
 * witness here is one for the whole share.
 *
 * @param ids the global id in the share of each owned vertex
 * @param start the values that a probe starts from there
 */
record Region(Comparison comparison, int[] ids, float[] start) {
  /** The entries in the rows of either side's part. It holds the suspects and a few hops more. */
  private static final int ENTRIES_A_SIDE = 400_000;

  /** A longer row counts as this long, so that one vast row does not shut out all below it. */
  private static final int LONGEST_ROW = ENTRIES_A_SIDE / 16;

  /** What is written of a vertex besides its entries, and of each entry. */
  private static final int VERTEX_FIELDS = 6;

  private static final int ENTRY_FIELDS = 3;
  private static final int MOST_FIELDS_ON_ONE_RANK = 1 << 21;

  // A row with fewer entries among the chosen rows belongs to no community of theirs.
  private static final int FEWEST_INSIDE = 3;
  private static final double LEAST_PART_INSIDE = 0.35;

  private static final int GRAIN = 1 << 10;

  /** Where two vectors have gathered. They are zero outside these rows. Collective. */
  static Region around(Comparison whole, int[] rows, float[] vectors) {
    float[][] mass = whole.masses(rows, vectors);
    return of(whole, select(whole.exact(), rows, mass, ENTRIES_A_SIDE, ENTRIES_A_SIDE), vectors);
  }

  /**
   * The communities among the rows that score highest on either of two lists, up to so many entries
   * for each. Collective.
   */
  static Region among(Comparison whole, float[][] scores, long[] entries, float[] start) {
    Graph share = whole.exact();
    int[] candidates = select(share, Sweep.allRows(share), scores, entries);
    int[] isCandidate = new int[share.slots()];
    for (int v : candidates) {
      isCandidate[v] = 1;
    }
    share.refresh(isCandidate);
    int[] members =
        Indices.where(candidates.length, i -> isAmong(share, candidates[i], isCandidate));
    Arrays.setAll(members, i -> candidates[members[i]]);
    return of(whole, members, start);
  }

  private static boolean isAmong(Graph share, int v, int[] isCandidate) {
    int inside = 0;
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      inside += isCandidate[share.target()[e]];
    }
    return inside >= FEWEST_INSIDE
        && inside >= LEAST_PART_INSIDE * (share.start()[v + 1] - share.start()[v]);
  }

  /** Rank 0 takes a small region alone, so that a step of its probe needs no superstep. */
  private static Region of(Comparison whole, int[] vertices, float[] start) {
    Team team = whole.exact().team();
    Partition places = Partition.ofCounts(team, vertices.length);
    int[] rows = write(whole, vertices, places, start);
    if (Collectives.sum(team, (long) rows.length) > MOST_FIELDS_ON_ONE_RANK) {
      return read(rows, team, places);
    }
    Partition alone = Partition.even(team.rank() == 0 ? places.total() : 0, 1);
    return read(Collectives.gather(team, rows), Team.SOLO, alone);
  }

  /** Values for the region's vertices, by owned vertex of the share. Collective. */
  double[] spread(double[] values, Graph share) {
    int[] everyId = Collectives.allGather(share.team(), ids);
    double[] everyValue = Collectives.allGather(share.team(), values);
    double[] byVertex = new double[share.owned()];
    for (int i = 0; i < everyId.length; i++) {
      if (share.partition().owner(everyId[i]) == share.team().rank()) {
        byVertex[everyId[i] - share.first()] = everyValue[i];
      }
    }
    return byVertex;
  }

  /** For each list of scores of these rows, the least that fits so many entries. Collective. */
  static float[] thresholds(Graph share, int[] rows, float[][] scores, long... entries) {
    int[] start = share.start();
    IntUnaryOperator length = i -> Math.min(LONGEST_ROW, start[rows[i] + 1] - start[rows[i]]);
    return Largest.thresholds(share.team(), scores, length, entries);
  }

  private static int[] select(Graph share, int[] rows, float[][] scores, long... entries) {
    float[] least = thresholds(share, rows, scores, entries);
    return Tables.select(
        rows,
        Indices.where(rows.length, i -> scores[0][i] >= least[0] || scores[1][i] >= least[1]));
  }

  private static int[] write(Comparison whole, int[] vertices, Partition places, float[] x) {
    Graph share = whole.exact();
    int[] place = new int[share.slots()];
    for (int i = 0, first = places.first(share.team().rank()); i < vertices.length; i++) {
      place[vertices[i]] = first + i + 1;
    }
    share.refreshChanged(place, changed -> Arrays.stream(vertices).forEach(changed));
    List<IntArrayList> parts =
        Parallel.mapRanges(
            vertices.length,
            GRAIN,
            (from, to) -> {
              IntArrayList rows = new IntArrayList(4 * VERTEX_FIELDS * (to - from));
              for (int i = from; i < to; i++) {
                write(whole, vertices[i], place, x, rows);
              }
              return rows;
            });
    IntArrayList rows = new IntArrayList(parts.stream().mapToInt(IntArrayList::size).sum());
    parts.forEach(rows::addAll);
    return Arrays.copyOf(rows.elements(), rows.size());
  }

  /**
   * A row is its number of entries; each one's target, exact weight and kept weight; and then the
   * vertex's id, ground, change of ground and two values.
   */
  private static void write(Comparison whole, int v, int[] place, float[] x, IntArrayList rows) {
    Graph share = whole.exact();
    int header = rows.size();
    rows.add(0);
    float ground = whole.ground()[v];
    float groundChange = 0;
    for (int e = share.start()[v]; e < share.start()[v + 1]; e++) {
      if (place[share.target()[e]] > 0) {
        rows.add(place[share.target()[e]] - 1);
        rows.add(Float.floatToRawIntBits(share.weight()[e]));
        rows.add(Float.floatToRawIntBits(whole.kept()[e]));
      } else {
        ground += share.weight()[e];
        groundChange += whole.kept()[e] - share.weight()[e];
      }
    }
    rows.set(header, (rows.size() - header - 1) / ENTRY_FIELDS);
    rows.add(share.globalId(v));
    for (float number : new float[] {ground, groundChange, x[v * SIDES], x[v * SIDES + 1]}) {
      rows.add(Float.floatToRawIntBits(number));
    }
  }

  private static Region read(int[] rows, Team team, Partition places) {
    int count = places.count(team.rank());
    int entries = (rows.length - VERTEX_FIELDS * count) / ENTRY_FIELDS;
    int[] start = new int[count + 1];
    int[] target = new int[entries];
    float[] weight = new float[entries];
    float[] kept = new float[entries];
    int[] ids = new int[count];
    float[] ground = new float[count];
    float[] groundChange = new float[count];
    float[] x = new float[count * SIDES];
    for (int v = 0, at = 0; v < count; v++) {
      start[v + 1] = start[v] + rows[at++];
      for (int e = start[v]; e < start[v + 1]; e++) {
        target[e] = rows[at++];
        weight[e] = Float.intBitsToFloat(rows[at++]);
        kept[e] = Float.intBitsToFloat(rows[at++]);
      }
      ids[v] = rows[at++];
      ground[v] = Float.intBitsToFloat(rows[at++]);
      groundChange[v] = Float.intBitsToFloat(rows[at++]);
      x[v * SIDES] = Float.intBitsToFloat(rows[at++]);
      x[v * SIDES + 1] = Float.intBitsToFloat(rows[at++]);
    }
    Graph graph = Graph.ofRows(team, places, start, target, weight);
    return new Region(
        Comparison.grounded(graph, kept, ground, groundChange),
        ids,
        Arrays.copyOf(x, graph.slots() * SIDES));
  }
}
