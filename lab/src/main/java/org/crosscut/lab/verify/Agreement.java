package org.crosscut.lab.verify;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.crosscut.lab.central.Vertices;

/** Compares labels with planted clusters. Accounts whose planted cluster is -1 are left out. */
public final class Agreement {
  /** A ring is found if some cluster shares this much of their union with it. */
  private static final double RING_OVERLAP = 0.8;

  /** Accounts by planted cluster, in the high half of the key, and by label. */
  private final Long2IntOpenHashMap overlaps = new Long2IntOpenHashMap();

  /** Counts accounts that are in this planted cluster and have this label. */
  public void add(int planted, int label, int accounts) {
    overlaps.addTo((long) planted << 32 | label, accounts);
  }

  /** All that was added, as the arguments of {@link #add}. */
  public List<int[]> cells() {
    return overlaps
        .keySet()
        .longStream()
        .sorted()
        .mapToObj(cell -> new int[] {(int) (cell >>> 32), (int) cell, overlaps.get(cell)})
        .toList();
  }

  public double adjustedRandIndex() {
    return adjustedRandIndex(
        overlaps.values().toIntArray(),
        sizes(0).values().toIntArray(),
        sizes(1).values().toIntArray());
  }

  /** How many of these planted clusters are also clusters of the labels. */
  public long found(Set<Integer> rings) {
    Int2IntOpenHashMap planted = sizes(0);
    Int2IntOpenHashMap labelled = sizes(1);
    return cells().stream()
        .filter(cell -> rings.contains(cell[0]))
        .filter(cell -> isSameRing(cell[2], planted.get(cell[0]), labelled.get(cell[1])))
        .count();
  }

  private Int2IntOpenHashMap sizes(int side) {
    Int2IntOpenHashMap sizes = new Int2IntOpenHashMap();
    cells().forEach(cell -> sizes.addTo(cell[side], cell[2]));
    return sizes;
  }

  static void measure(Path truthFile, Vertices vertices, int[] label, Report report) {
    Object2IntOpenHashMap<String> plantedIds = new Object2IntOpenHashMap<>();
    IntOpenHashSet rings = new IntOpenHashSet();
    Agreement agreement = new Agreement();
    ResultFiles.read(
        truthFile,
        List.of("bank", "account", "cluster", "ring"),
        row -> {
          int vertex = vertices.find(row[0], row[1]);
          if (vertex != Vertices.ABSENT && !row[2].equals("-1")) {
            plantedIds.putIfAbsent(row[2], plantedIds.size());
            int planted = plantedIds.getInt(row[2]);
            agreement.add(planted, label[vertex], 1);
            if (row[3].equals("1")) {
              rings.add(planted);
            }
          }
        });
    if (plantedIds.isEmpty()) {
      report.skip("truth", truthFile + " puts no vertex of this graph in a cluster");
      return;
    }
    report.figure("ari", agreement.adjustedRandIndex());
    if (!rings.isEmpty()) {
      report.figure("rings_found", (double) agreement.found(rings) / rings.size());
    }
  }

  /** By vertex, a number for its planted cluster, or -1. */
  static int[] planted(Path truthFile, Vertices vertices) {
    Object2IntOpenHashMap<String> ids = new Object2IntOpenHashMap<>();
    int[] planted = new int[vertices.count()];
    Arrays.fill(planted, -1);
    ResultFiles.read(
        truthFile,
        List.of("bank", "account", "cluster"),
        row -> {
          int vertex = vertices.find(row[0], row[1]);
          if (vertex != Vertices.ABSENT && !row[2].equals("-1")) {
            ids.putIfAbsent(row[2], ids.size());
            planted[vertex] = ids.getInt(row[2]);
          }
        });
    return planted;
  }

  /** The adjusted Rand index over the vertices whose planted cluster is 0 or more. */
  static double adjustedRandIndex(int[] planted, int[] label) {
    Long2IntOpenHashMap cells = new Long2IntOpenHashMap();
    Int2IntOpenHashMap rows = new Int2IntOpenHashMap();
    Int2IntOpenHashMap columns = new Int2IntOpenHashMap();
    for (int vertex = 0; vertex < label.length; vertex++) {
      if (planted[vertex] >= 0) {
        cells.addTo((long) planted[vertex] << 32 | label[vertex], 1);
        rows.addTo(planted[vertex], 1);
        columns.addTo(label[vertex], 1);
      }
    }
    return adjustedRandIndex(
        cells.values().toIntArray(), rows.values().toIntArray(), columns.values().toIntArray());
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
