package org.crosscut.spectral.components;

import java.util.Arrays;
import org.crosscut.base.Aside;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Owners;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Rows;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Neighbours;
import org.jspecify.annotations.Nullable;

/**
 * Finds nearly all of one component, with a bit for each slot. The ranks' {@link Flood}s mostly
 * touch each other, which a sample of the rows shows. They then absorb what lies beside them. Where
 * few edges stay on a rank, the floods stay small, and first grow breadth first.
 */
final class Giant {
  /** A contact that the sample misses is found later, which only takes longer. */
  private static final int SAMPLED_VERTICES = 1 << 12;

  /** Absorbing goes on while it gains one in so many of the giant, or of the rest. */
  private static final int LEAST_GAIN = 4;

  /** With less than one vertex in so many, a giant grows from its own rows and not the others'. */
  private static final int SMALL = 32;

  /** The other neighbours of a longer row are left to find it themselves. */
  private static final int LONGEST_PUSHED = 1 << 12;

  private Giant() {}

  /**
   * Marks the slots that are not known to be in it. Collective.
   *
   * @param ahead has read all rows, if there is one
   * @param meanwhile may use the team, while other threads flood
   */
  static long[] others(Graph graph, @Nullable Flood ahead, Runnable meanwhile) {
    long[] dry = joined(graph, flood(graph, ahead, meanwhile).marks());
    long all = graph.partition().total();
    long left = Collectives.sum(graph.team(), Marks.count(Marks.below(dry, graph.owned())));
    if ((all - left) * SMALL < all) {
      long[] wet = Marks.others(Marks.below(dry, graph.owned()), graph.owned());
      left = all - grow(graph, wet, all - left);
      dry = graph.withHalo(Marks.others(wet, graph.owned()));
    }
    absorb(graph, dry, left);
    return dry;
  }

  /** Adds owned vertices while they grow quickly, and returns how many all ranks have. */
  private static long grow(Graph graph, long[] wet, long count) {
    long all = graph.partition().total();
    long[] front = wet.clone();
    long size = count;
    for (long gain = count; size * SMALL < all && LEAST_GAIN * gain > size; size += gain) {
      int[][] heard = Collectives.exchange(graph.team(), neighboursByRank(graph, front));
      Arrays.fill(front, 0);
      for (int[] ids : heard) {
        for (int id : ids) Marks.set(front, id - graph.first());
      }
      Arrays.setAll(front, word -> front[word] & ~wet[word]);
      Arrays.setAll(wet, word -> wet[word] | front[word]);
      gain = Collectives.sum(graph.team(), Marks.count(front));
    }
    return size;
  }

  /** As global ids. */
  private static int[][] neighboursByRank(Graph graph, long[] marks) {
    int[] ids =
        Neighbours.collect(
            graph,
            marks,
            (rows, list) -> {
              int[] start = rows.start();
              int[] target = rows.target();
              for (int i = 0; i < rows.count(); i++) {
                int end = Math.min(start[i + 1], start[i] + LONGEST_PUSHED);
                for (int e = start[i]; e < end; e++) list.add(graph.globalId(target[e]));
              }
            });
    Owners owners = new Owners(graph.partition());
    return Parallel.map(
            graph.team().size(),
            rank -> Arrays.stream(ids).filter(id -> owners.of(id) == rank).toArray())
        .toArray(int[][]::new);
  }

  /** All ranks together have so many dry vertices. */
  private static void absorb(Graph graph, long[] dry, long count) {
    long all = graph.partition().total();
    for (long gain = all, left = count;
        left > 0 && LEAST_GAIN * gain > Math.min(left, all - left);
        left -= gain) {
      long[] beside = beside(graph, dry);
      long[] absorbed = graph.withHalo(beside);
      Arrays.setAll(dry, word -> dry[word] & ~absorbed[word]);
      gain = Collectives.sum(graph.team(), Marks.count(beside));
    }
  }

  private static Flood flood(Graph graph, @Nullable Flood ahead, Runnable meanwhile) {
    try (Aside<Flood> flood = new Aside<>("flood", () -> ahead == null ? Flood.of(graph) : ahead)) {
      meanwhile.run();
      return flood.await();
    }
  }

  /** Marks the slots outside the largest set of floods that are seen to be connected. */
  private static long[] joined(Graph graph, long[] flooded) {
    Team team = graph.team();
    long[] dry = graph.withHalo(Marks.others(flooded, graph.owned()));
    DisjointSets sets = touching(graph, dry);
    Partition floods = Partition.ofCounts(team, Marks.count(flooded));
    int[] size = new int[team.size()];
    int best = 0;
    for (int rank = 0; rank < size.length; rank++) {
      size[sets.find(rank)] += floods.count(rank);
      best = size[sets.find(rank)] > size[best] ? sets.find(rank) : best;
    }
    if (size[best] == floods.total()) {
      return dry;
    }
    return graph.withHalo(
        sets.find(team.rank()) == best
            ? Marks.below(dry, graph.owned())
            : Marks.all(graph.owned()));
  }

  /** Of ranks. */
  private static DisjointSets touching(Graph graph, long[] dry) {
    Rows row = graph.rows();
    int ranks = graph.team().size();
    long[] touches = Marks.none(ranks * ranks);
    for (long at = 0; at < graph.owned(); at += 1 + graph.owned() / SAMPLED_VERTICES) {
      int v = (int) at;
      row.read(v, v + 1);
      for (int e = 0; !Marks.has(dry, v) && e < row.size(); e++) {
        if (!Marks.has(dry, row.target()[e])) {
          int other = graph.partition().owner(graph.globalId(row.target()[e]));
          Marks.set(touches, graph.team().rank() * ranks + other);
        }
      }
    }
    DisjointSets sets = new DisjointSets(ranks);
    for (int pair : Marks.list(Collectives.reduce(graph.team(), touches, (a, b) -> a | b))) {
      sets.union(pair / ranks, pair % ranks);
    }
    return sets;
  }

  /** Marks the dry owned vertices that have a neighbour which is not. */
  private static long[] beside(Graph graph, long[] dry) {
    long[] beside = Marks.none(graph.owned());
    Neighbours.forEach(
        graph,
        Marks.below(dry, graph.owned()),
        rows -> {
          int[] start = rows.start();
          int[] wetSoFar = rows.target();
          Hoist.arrays(wetSoFar, dry);
          for (int e = 0, wet = 0, end = start[rows.count()]; e < end; e++) {
            wet += (int) (~dry[wetSoFar[e] >>> 6] >>> wetSoFar[e]) & 1;
            wetSoFar[e] = wet;
          }
          for (int i = 0, before = 0; i < rows.count(); i++) {
            if (start[i + 1] > 0 && wetSoFar[start[i + 1] - 1] > before) {
              before = wetSoFar[start[i + 1] - 1];
              Marks.set(beside, rows.vertices()[i]);
            }
          }
        });
    return beside;
  }
}
