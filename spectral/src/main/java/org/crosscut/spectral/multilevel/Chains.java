package org.crosscut.spectral.multilevel;

import java.util.Optional;
import org.crosscut.base.Indices;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Remote;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;
import org.crosscut.spectral.pass.Neighbours;
import org.crosscut.spectral.pass.Vertices;
import org.crosscut.spectral.tuning.Tuning;

/**
 * The <em>links</em> of chains that pass on about what they get, and the ends that each can see.
 *
 * <p>A link looks both ways, by pointer jumping. A <em>gaze</em> is numbered twice its link's place
 * in the list, plus the place in the row of the edge that it starts on. All arrays are by link or
 * by gaze.
 *
 * @param links the owned ones, ascending
 * @param neighbour by gaze, the slot that it starts towards
 * @param onward by gaze, the one of all ranks' that goes on from there, or -1 if that is no link
 * @param gazes which rank has which
 */
@SuppressWarnings("ArrayRecordComponent")
record Chains(Graph graph, int[] links, int[] neighbour, int[] onward, Partition gazes) {
  /** Chains that hold a smaller share of the vertices change no cluster much. */
  private static final double LEAST_SHARE = 0.01;

  /** A closed loop has no end to find. */
  private static final int MOST_JUMPS = 20;

  /** Empty if there are too few links to matter. Collective. */
  static Optional<Chains> of(Graph graph, long[] inChain, Tuning tuning) {
    int[] triples =
        Neighbours.collect(
            graph,
            inChain,
            (rows, list) -> {
              float[] weight = rows.weight();
              for (int i = 0; i < rows.count(); i++) {
                int e = rows.start()[i];
                if (rows.start()[i + 1] == e + 2
                    && Math.min(weight[e], weight[e + 1])
                        > tuning.pathShare() * (weight[e] + weight[e + 1])) {
                  list.add(rows.vertices()[i]);
                  list.add(rows.target()[e]);
                  list.add(rows.target()[e + 1]);
                }
              }
            });
    int[] links = Vertices.map(triples.length / 3, i -> triples[3 * i]);
    Partition gazes = Partition.ofCounts(graph.team(), 2 * links.length);
    if (gazes.total() < 2 * LEAST_SHARE * graph.partition().total()) {
      return Optional.empty();
    }
    int[] neighbour = Vertices.map(2 * links.length, gaze -> triples[gaze / 2 * 3 + 1 + gaze % 2]);
    return Optional.of(
        new Chains(graph, links, neighbour, onward(graph, links, neighbour, gazes), gazes));
  }

  private static int[] onward(Graph graph, int[] links, int[] neighbour, Partition gazes) {
    int[] id = Vertices.map(neighbour.length, gaze -> graph.globalId(neighbour[gaze]));
    Remote ahead = new Remote(graph.team(), graph.partition(), id);
    int[] told = Vertices.map(graph.owned(), _ -> -1);
    for (int i = 0; i < links.length; i++) {
      told[links[i]] = gazes.first(graph.team().rank()) + 2 * i;
    }
    int[] firstGaze = ahead.fetch(told);
    for (int i = 0; i < links.length; i++) {
      told[links[i]] = id[2 * i];
    }
    int[] firstSeen = ahead.fetch(told);
    return Vertices.map(
        id.length,
        gaze -> firstGaze[gaze] + (firstSeen[gaze] == graph.first() + links[gaze / 2] ? 1 : 0));
  }

  /**
   * Follows each gaze to its end. Collective.
   *
   * @param next by gaze, the onward one, or a negative number where it is to stop. Each is replaced
   *     by the number at its stop, unless it goes round a loop.
   * @param counts by gaze; each is replaced by its sum along the way
   */
  void followInPlace(int[] next, int[]... counts) {
    for (int jump = 0; jump < MOST_JUMPS; jump++) {
      int[] open = Indices.where(next.length, gaze -> next[gaze] >= 0);
      if (Collectives.sum(graph.team(), open.length) == 0) {
        return;
      }
      Remote ahead = new Remote(graph.team(), gazes, Tables.select(next, open));
      for (int[] count : counts) {
        int[] theirs = ahead.fetch(count);
        for (int i = 0; i < open.length; i++) {
          count[open[i]] += theirs[i];
        }
      }
      int[] theirs = ahead.fetch(next);
      for (int i = 0; i < open.length; i++) {
        next[open[i]] = theirs[i];
      }
    }
  }
}
