package org.crosscut.graph;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Counts;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Owners;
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
    Bands bands = new Bands(partition, rank, target, Math.min(entries, BAND_ENTRIES));
    for (int from = 0; from < entries; from += Math.min(BAND_ENTRIES, entries - from)) {
      bands.add(from, from + Math.min(BAND_ENTRIES, entries - from));
    }
    return bands.finish();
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

  /**
   * Makes a layout in one pass. An entry that is the first to name its neighbour gets its slot
   * while its band is in cache, and only the others are looked up at the end.
   */
  private static final class Bands {
    private final int first;
    private final int owned;
    private final int ranks;
    private final Owners owners;
    private final int[] target;
    private final Distinct distinct;
    private final IntArrayList ids = new IntArrayList();
    private final IntArrayList runStart = new IntArrayList();

    /** By band, the entries that name a neighbour again. */
    private final List<int[]> repeats = new ArrayList<>();

    // Some of one band's entries.
    private final int[] outside;
    private final int[] fresh;

    Bands(Partition partition, int rank, int[] target, int longest) {
      this.first = partition.first(rank);
      this.owned = partition.count(rank);
      this.ranks = partition.ranks();
      this.owners = new Owners(partition);
      this.target = target;
      this.distinct = new Distinct(partition.total());
      this.outside = new int[longest];
      this.fresh = new int[longest];
    }

    void add(int from, int to) {
      int count = shiftAndListOutside(from, to);
      int news = 0;
      for (int i = 0; i < count; i++) {
        int e = outside[i];
        fresh[news] = e;
        outside[i - news] = e;
        news += distinct.add(target[e] + first);
      }
      repeats.add(Arrays.copyOf(outside, count - news));
      giveSlots(news);
    }

    /** Counts all targets from the first owned vertex, and lists the halo's without a branch. */
    private int shiftAndListOutside(int from, int to) {
      int count = 0;
      Hoist.arrays(target, outside);
      for (int e = from; e < to; e++) {
        int slot = target[e] - first;
        target[e] = slot;
        outside[count] = e;
        count += (slot | (owned - 1 - slot)) >>> 31;
      }
      return count;
    }

    private void giveSlots(int news) {
      int[] owner = outside;
      int[] next = new int[ranks];
      for (int i = 0; i < news; i++) {
        owner[i] = owners.of(target[fresh[i]] + first);
        next[owner[i]]++;
      }
      Counts.toStartsInPlace(next);
      int base = ids.size();
      for (int start : next) {
        runStart.add(base + start);
      }
      ids.addElements(base, fresh, 0, news);
      int[] into = ids.elements();
      for (int i = 0; i < news; i++) {
        int place = base + next[owner[i]]++;
        into[place] = target[fresh[i]] + first;
        target[fresh[i]] = owned + place;
      }
    }

    HaloLayout finish() {
      runStart.add(ids.size());
      distinct.number();
      HaloLayout layout = new HaloLayout(ids.toIntArray(), runStart.toIntArray());
      int[] slotOfNumber = new int[layout.ids.length];
      Parallel.forRange(
          slotOfNumber.length,
          GRAIN,
          (from, to) -> {
            for (int i = from; i < to; i++) {
              slotOfNumber[distinct.numberOf(layout.ids[i])] = owned + i;
            }
          });
      Parallel.forEach(repeats.size(), band -> lookUp(repeats.get(band), slotOfNumber));
      return layout;
    }

    private void lookUp(int[] entries, int[] slotOfNumber) {
      for (int e : entries) {
        target[e] = distinct.numberOf(target[e] + first);
      }
      for (int e : entries) {
        target[e] = slotOfNumber[target[e]];
      }
    }
  }
}
