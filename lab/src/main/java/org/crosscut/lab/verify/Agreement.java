package org.crosscut.lab.verify;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.crosscut.lab.central.Vertices;

/** Compares labels with planted clusters. Accounts whose planted cluster is -1 are left out. */
final class Agreement {
  /** A ring is found if some cluster shares this much of their union with it. */
  private static final double RING_OVERLAP = 0.8;

  private Agreement() {}

  static void measure(Path truthFile, Vertices vertices, int[] label, Report report) {
    Object2IntOpenHashMap<String> plantedIds = new Object2IntOpenHashMap<>();
    IntOpenHashSet rings = new IntOpenHashSet();
    Long2IntOpenHashMap overlaps = new Long2IntOpenHashMap();
    ResultFiles.read(
        truthFile,
        List.of("bank", "account", "cluster", "ring"),
        row -> {
          int vertex = vertices.find(row[0], row[1]);
          if (vertex != Vertices.ABSENT && !row[2].equals("-1")) {
            plantedIds.putIfAbsent(row[2], plantedIds.size());
            int planted = plantedIds.getInt(row[2]);
            overlaps.addTo((long) planted << 32 | label[vertex], 1);
            if (row[3].equals("1")) {
              rings.add(planted);
            }
          }
        });
    if (overlaps.isEmpty()) {
      report.skip("truth", truthFile + " puts no vertex of this graph in a cluster");
      return;
    }
    int[] plantedSize = new int[plantedIds.size()];
    int[] foundSize = new int[Arrays.stream(label).max().orElseThrow() + 1];
    overlaps.forEach((cell, shared) -> {
      plantedSize[(int) (cell >>> 32)] += shared;
      foundSize[(int) cell] += shared;
    });
    report.figure("ari", adjustedRandIndex(overlaps.values().toIntArray(), plantedSize, foundSize));

    IntOpenHashSet found = new IntOpenHashSet();
    overlaps.forEach((cell, shared) -> {
      int planted = (int) (cell >>> 32);
      if (rings.contains(planted)
          && isSameRing(shared, plantedSize[planted], foundSize[(int) cell])) {
        found.add(planted);
      }
    });
    if (!rings.isEmpty()) {
      report.figure("rings_found", (double) found.size() / rings.size());
    }
  }

  static boolean isSameRing(int shared, int planted, int found) {
    return shared >= RING_OVERLAP * (planted + found - shared);
  }

  /** Hubert and Arabie's index, from a contingency table's cells and its two margins. */
  static double adjustedRandIndex(int[] cells, int[] rowSums, int[] columnSums) {
    double rows = pairs(rowSums);
    double columns = pairs(columnSums);
    double chance = rows * columns / Math.max(1, pairs(Arrays.stream(cells).sum()));
    double room = (rows + columns) / 2 - chance;
    return room == 0 ? 1 : (pairs(cells) - chance) / room;
  }

  private static double pairs(int... sizes) {
    return Arrays.stream(sizes).mapToDouble(size -> size * (size - 1.0) / 2).sum();
  }
}
