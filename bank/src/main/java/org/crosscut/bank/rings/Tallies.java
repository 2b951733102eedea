package org.crosscut.bank.rings;

import static org.crosscut.protocol.wire.TallySums.FIELDS;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.protocol.wire.TallySums;

/** Disjoint sets of a share's vertices. All methods are collective. */
public final class Tallies {
  private static final int NONE = -1;

  private final Graph share;
  private final Team team;
  private final IntPredicate isOwn;

  /** The vertices and their tallies, the same on every rank. */
  private final int[] vertex;

  private final int[] tally;
  private final Int2IntOpenHashMap placeOfVertex;

  /**
   * The two arrays, which have one length, are the same on every rank. {@code isOwn} is by global
   * id.
   */
  public Tallies(Graph share, IntPredicate isOwn, int[] vertex, int[] tally) {
    this.share = share;
    this.team = share.team();
    this.isOwn = isOwn;
    this.vertex = vertex;
    this.tally = tally;
    this.placeOfVertex = places(this.vertex);
  }

  private static Int2IntOpenHashMap places(int[] ids) {
    Int2IntOpenHashMap places = new Int2IntOpenHashMap(ids.length);
    places.defaultReturnValue(NONE);
    for (int place = 0; place < ids.length; place++) {
      places.put(ids[place], place);
    }
    return places;
  }

  /** The encoded {@link TallySums}. Adds to this rank's sums, and its counts of what they sum. */
  public byte[] sum(double[] sums, double[] edges) {
    double[] degrees = share.degrees();
    for (int place = 0; place < vertex.length; place++) {
      int v = vertex[place] - share.first();
      if (v >= 0 && v < share.owned()) {
        addRow(place, v, sums, edges);
        degrees[v] = 0;
      }
    }
    double outside = Collectives.sum(team, new double[] {Arrays.stream(degrees).sum()})[0];
    return TallySums.encode(Collectives.sum(team, sums), Collectives.sum(team, edges), outside);
  }

  private void addRow(int place, int v, double[] sums, double[] edges) {
    for (int e = share.start()[v]; e < share.start()[v + 1]; e++) {
      int neighbour = share.globalId(share.target()[e]);
      int other = placeOfVertex.get(neighbour);
      int field = TallySums.CUT;
      if (other != NONE && tally[other] == tally[place]) {
        boolean bothOwn = isOwn.test(neighbour) && isOwn.test(vertex[place]);
        field = bothOwn ? TallySums.WITHIN_BANK : TallySums.ACROSS_BANKS;
      }
      if (field == TallySums.CUT || neighbour > vertex[place]) {
        sums[FIELDS * tally[place] + field] += share.weight()[e];
        edges[FIELDS * tally[place] + field]++;
      }
    }
  }
}
