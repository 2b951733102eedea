package org.crosscut.graph;

import org.crosscut.base.Parallel;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Remote;
import org.crosscut.bsp.Team;

/** The neighbours that other ranks own, in global order, with the plan for reading their values. */
record Halo(int[] ids, Remote plan) {
  private static final int GRAIN = 1 << 16;

  /** Finds the halo of the first {@code entries} targets, and turns them into slots. Collective. */
  static Halo localizeInPlace(Team team, Partition partition, int[] target, int entries) {
    int[] ids = team.size() == 1 ? new int[0] : localize(partition, team.rank(), target, entries);
    return new Halo(ids, new Remote(team, partition, ids));
  }

  private static int[] localize(Partition partition, int rank, int[] target, int entries) {
    int first = partition.first(rank);
    int owned = partition.count(rank);
    Distinct halo = Distinct.outside(target, entries, partition.total(), first, first + owned);
    Parallel.forRange(
        entries,
        GRAIN,
        (from, to) -> {
          for (int e = from; e < to; e++) {
            int id = target[e];
            target[e] = id >= first && id < first + owned ? id - first : owned + halo.numberOf(id);
          }
        });
    return halo.ids();
  }
}
