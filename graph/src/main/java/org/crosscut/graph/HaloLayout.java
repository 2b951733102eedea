package org.crosscut.graph;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.crosscut.base.Counts;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Partition;

/**
 * The order of a rank's halo. The entries are cut into <em>bands</em>, and a neighbour stands in
 * the first band that has it. Within a band the neighbours go by their owners.
 *
 * <p>Most of a large halo is read by one row only. In this order a pass over the rows reads it from
 * front to back, where the global order would miss the cache at every entry. And each owner's part
 * of a band is one <em>run</em> of slots, which a message fills by a plain copy.
 *
 * @param ids the global id of each halo slot
 * @param runStart for each band and then each owner, its first place in {@code ids}; then the end
 */
record HaloLayout(int[] ids, int[] runStart) {
  /** A band's new neighbours fit the second-level cache. */
  private static final int BAND_ENTRIES = 1 << 16;

  private static final int GRAIN = 1 << 16;

  /** Finds the halo of the first {@code entries} targets, and turns them into slots. */
  static HaloLayout localizeInPlace(Partition partition, int rank, int[] target, int entries) {
    if (partition.ranks() == 1) {
      return new HaloLayout(new int[0], new int[1]);
    }
    int first = partition.first(rank);
    int owned = partition.count(rank);
    Distinct distinct = new Distinct(partition.total());
    HaloLayout layout = find(partition, rank, target, entries, distinct);
    int[] slotOfNumber = new int[layout.ids.length];
    Parallel.forRange(
        slotOfNumber.length,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            slotOfNumber[distinct.numberOf(layout.ids[i])] = owned + i;
          }
        });
    Parallel.forRange(
        entries,
        BAND_ENTRIES,
        (from, to) -> {
          int[] at = new int[to - from];
          int count = listOutside(target, from, to, first, owned, at);
          for (int e = from; e < to; e++) {
            target[e] -= first;
          }
          for (int i = 0; i < count; i++) {
            target[at[i]] = distinct.numberOf(target[at[i]] + first);
          }
          for (int i = 0; i < count; i++) {
            target[at[i]] = slotOfNumber[target[at[i]]];
          }
        });
    return layout;
  }

  /**
   * The same with the halo in global order, as one band. That suits rows whose targets lie
   * anywhere: it is quicker to make and to send, and owners serve it from front to back.
   */
  static HaloLayout ascendingInPlace(Partition partition, int rank, int[] target, int entries) {
    if (partition.ranks() == 1) {
      return new HaloLayout(new int[0], new int[1]);
    }
    int first = partition.first(rank);
    int owned = partition.count(rank);
    Distinct distinct = new Distinct(partition.total() + 1);
    for (int e = 0; e < entries; e++) {
      if (Integer.compareUnsigned(target[e] - first, owned) >= 0) {
        distinct.add(target[e]);
      }
    }
    distinct.number();
    Parallel.forRange(
        entries,
        GRAIN,
        (from, to) -> {
          for (int e = from; e < to; e++) {
            boolean here = Integer.compareUnsigned(target[e] - first, owned) < 0;
            target[e] = here ? target[e] - first : owned + distinct.numberOf(target[e]);
          }
        });
    return new HaloLayout(
        distinct.ids(), Arrays.stream(partition.starts()).map(distinct::numberOf).toArray());
  }

  private static HaloLayout find(
      Partition partition, int rank, int[] target, int entries, Distinct distinct) {
    IntArrayList ids = new IntArrayList();
    IntArrayList runStart = new IntArrayList();
    int[] fresh = new int[Math.min(entries, BAND_ENTRIES)];
    int[] owner = new int[fresh.length];
    for (int from = 0, to; from < entries; from = to) {
      to = from + Math.min(BAND_ENTRIES, entries - from);
      int outside =
          listOutside(target, from, to, partition.first(rank), partition.count(rank), fresh);
      int count = 0;
      for (int i = 0; i < outside; i++) {
        int id = target[fresh[i]];
        fresh[count] = id;
        count += distinct.add(id);
      }
      int[] next = new int[partition.ranks()];
      for (int i = 0; i < count; i++) {
        owner[i] = partition.owner(fresh[i]);
        next[owner[i]]++;
      }
      Counts.toStartsInPlace(next);
      int base = ids.size();
      for (int start : next) {
        runStart.add(base + start);
      }
      ids.addElements(base, fresh, 0, count);
      int[] into = ids.elements();
      for (int i = 0; i < count; i++) {
        into[base + next[owner[i]]++] = fresh[i];
      }
    }
    runStart.add(ids.size());
    distinct.number();
    return new HaloLayout(ids.toIntArray(), runStart.toIntArray());
  }

  /** Lists the entries whose targets another rank owns, without a branch. Returns their number. */
  private static int listOutside(int[] target, int from, int to, int first, int owned, int[] at) {
    int count = 0;
    for (int e = from; e < to; e++) {
      at[count] = e;
      int slot = target[e] - first;
      count += (slot | (owned - 1 - slot)) >>> 31;
    }
    return count;
  }
}
