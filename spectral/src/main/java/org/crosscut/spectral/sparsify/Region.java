package org.crosscut.spectral.sparsify;

import static org.crosscut.spectral.sparsify.ErrorProbe.SIDES;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Partition;
import org.crosscut.graph.Team;

/**
 * The small part of a share on which a probe's vectors have gathered, as a comparison of its own at
 * rank 0. All other vertices are held at zero, so a witness here is one for the whole share.
 *
 * @param ids the global id of each vertex
 * @param start the probe's vectors there
 */
record Region(Comparison comparison, int[] ids, float[] start) {
  /** The entries in the rows of either side's part. It holds the suspects and a few hops more. */
  private static final int ENTRIES_A_SIDE = 400_000;

  /** A longer row counts as this long, so that one vast row does not shut out all below it. */
  private static final int LONGEST_ROW = ENTRIES_A_SIDE / 16;

  /** Empty except at rank 0. Collective. */
  static Region around(Comparison whole, float[] witnesses) {
    Graph share = whole.exact();
    int[] vertices = select(whole, witnesses);
    int first = Partition.ofCounts(share.team(), vertices.length).first(share.team().rank());
    int[] place = new int[share.slots()];
    for (int i = 0; i < vertices.length; i++) {
      place[vertices[i]] = first + i + 1;
    }
    share.refreshChanged(place, changed -> Arrays.stream(vertices).forEach(changed));
    IntArrayList rows = new IntArrayList();
    for (int v : vertices) {
      write(whole, v, place, witnesses, rows);
    }
    int count = (int) Collectives.sum(share.team(), (long) vertices.length);
    return read(
        Collectives.gather(share.team(), rows.toIntArray()), share.team().rank() == 0 ? count : 0);
  }

  /** Rank 0's values for the region's vertices, by owned vertex of the share. Collective. */
  double[] spread(double[] values, Graph share) {
    int[] everyId = Collectives.broadcast(share.team(), ids);
    double[] everyValue = Collectives.broadcast(share.team(), values);
    double[] byVertex = new double[share.owned()];
    for (int i = 0; i < everyId.length; i++) {
      if (share.partition().owner(everyId[i]) == share.team().rank()) {
        byVertex[everyId[i] - share.first()] = everyValue[i];
      }
    }
    return byVertex;
  }

  private static int[] select(Comparison whole, float[] witnesses) {
    Graph share = whole.exact();
    float[][] mass = new float[SIDES][share.owned()];
    for (int side = 0; side < SIDES; side++) {
      for (int v = 0; v < share.owned(); v++) {
        float x = witnesses[v * SIDES + side];
        mass[side][v] = whole.diagonal()[v] * x * x;
      }
    }
    int[] start = share.start();
    float[] least =
        Largest.thresholds(
            share, mass, v -> Math.min(LONGEST_ROW, start[v + 1] - start[v]), ENTRIES_A_SIDE);
    IntArrayList vertices = new IntArrayList();
    for (int v = 0; v < share.owned(); v++) {
      if (mass[0][v] >= least[0] || mass[1][v] >= least[1]) {
        vertices.add(v);
      }
    }
    return vertices.toIntArray();
  }

  /**
   * A row is its number of entries; each one's target, exact weight and kept weight; and then the
   * vertex's id, ground, change of ground and two values.
   */
  private static void write(Comparison whole, int v, int[] place, float[] x, IntArrayList rows) {
    Graph share = whole.exact();
    int header = rows.size();
    rows.add(0);
    int inside = 0;
    float ground = whole.ground()[v];
    float groundChange = 0;
    for (int e = share.start()[v]; e < share.start()[v + 1]; e++) {
      if (place[share.target()[e]] > 0) {
        inside++;
        rows.add(place[share.target()[e]] - 1);
        rows.add(Float.floatToRawIntBits(share.weight()[e]));
        rows.add(Float.floatToRawIntBits(whole.kept()[e]));
      } else {
        ground += share.weight()[e];
        groundChange += whole.kept()[e] - share.weight()[e];
      }
    }
    rows.set(header, inside);
    rows.add(share.globalId(v));
    for (float number : new float[] {ground, groundChange, x[v * SIDES], x[v * SIDES + 1]}) {
      rows.add(Float.floatToRawIntBits(number));
    }
  }

  private static Region read(int[] rows, int count) {
    int entries = (rows.length - 6 * count) / 3;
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
    Graph graph = Graph.ofRows(Team.SOLO, Partition.even(count, 1), start, target, weight);
    return new Region(Comparison.grounded(graph, kept, ground, groundChange), ids, x);
  }
}
