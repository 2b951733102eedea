package org.crosscut.bank.round.build;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;

/**
 * Divides the vertices into districts of about equal <em>load</em>, in ends of pairs. A district
 * has consecutive blocks, with their ghosts. A <em>giant</em>, such as a national merchant at
 * another bank, belongs to no block: it is a tile by itself, and its district gets so many fewer
 * blocks.
 */
final class Borders {
  /** A border lies between blocks, unless that moves it by more than this part of a district. */
  private static final double MOST_OFF = 0.3;

  private static final int GIANTS_A_DISTRICT = 32;
  private static final int LEAST_GIANT = 1 << 15;
  private static final int GRAIN = 1 << 16;

  private final int[] runStarts;
  private final int blocks;
  private final IntUnaryOperator load;
  private final long leastGiant;
  private final Map<Integer, Integer> districtOfGiant = new TreeMap<>();

  // By district after the first, where it begins.
  private final int[] firstOwn;
  private final int[] firstGhost;

  /** {@code runStarts} has the blocks' own accounts, then their ghosts, and then the end. */
  Borders(int[] runStarts, IntUnaryOperator load, int districts) {
    this.runStarts = runStarts;
    this.blocks = runStarts.length / 2;
    this.load = load;
    this.firstOwn = new int[districts - 1];
    this.firstGhost = new int[districts - 1];
    int vertices = districts == 1 ? 0 : runStarts[2 * blocks];
    double all =
        Parallel.sum(
            vertices,
            GRAIN,
            (from, to) -> IntStream.range(from, to).mapToLong(load::applyAsInt).sum());
    this.leastGiant = Math.max(LEAST_GIANT, (long) (all / districts / GIANTS_A_DISTRICT));
    if (districts > 1) place(dealGiants(districts, vertices), all / districts);
  }

  /** The heaviest first, each to the district that has least. Returns those loads. */
  private double[] dealGiants(int districts, int vertices) {
    double[] loads = new double[districts];
    Arrays.stream(Indices.where(vertices, this::isGiant))
        .boxed()
        .sorted(Comparator.comparingInt(v -> -load.applyAsInt(v)))
        .forEach(giant -> {
          int least = 0;
          for (int d = 1; d < districts; d++) least = loads[d] < loads[least] ? d : least;
          loads[least] += load.applyAsInt(giant);
          districtOfGiant.put(giant, least);
        });
    return loads;
  }

  private boolean isGiant(int vertex) {
    return vertex >= runStarts[blocks] && load.applyAsInt(vertex) >= leastGiant;
  }

  private void place(double[] ofGiants, double mean) {
    long[] before = new long[blocks + 1];
    Parallel.forEach(blocks, b -> before[b + 1] = loadOfRun(b) + loadOfRun(blocks + b));
    for (int block = 0; block < blocks; block++) before[block + 1] += before[block];
    double[] room = Arrays.stream(ofGiants).map(taken -> Math.max(1, mean - taken)).toArray();
    double scale = before[blocks] / Arrays.stream(room).sum();
    double aim = 0;
    for (int border = 0, block = 0; border < firstOwn.length; border++) {
      aim += room[border] * scale;
      while (block + 1 < blocks && before[block + 1] <= aim) block++;
      double part =
          Math.min(1, (aim - before[block]) / Math.max(1, before[block + 1] - before[block]));
      if (Math.min(aim - before[block], before[block + 1] - aim) <= MOST_OFF * mean)
        part = Math.rint(part);
      int least = border == 0 ? 1 : firstOwn[border - 1] + 1;
      firstOwn[border] =
          Math.clamp(within(block, part), least, runStarts[blocks] - firstOwn.length + border);
      firstGhost[border] =
          Math.max(within(blocks + block, part), border == 0 ? 0 : firstGhost[border - 1]);
    }
  }

  private long loadOf(int vertex) {
    return isGiant(vertex) ? 0 : load.applyAsInt(vertex);
  }

  private long loadOfRun(int run) {
    long sum = 0;
    for (int v = runStarts[run]; v < runStarts[run + 1]; v++) sum += loadOf(v);
    return sum;
  }

  /** The vertex before which a run has about this part of its load. */
  private int within(int run, double part) {
    if (part == 1) return runStarts[run + 1];
    int vertex = runStarts[run];
    double left = part * loadOfRun(run);
    while (vertex < runStarts[run + 1] && 2 * left > loadOf(vertex)) left -= loadOf(vertex++);
    return vertex;
  }

  /** The vertices at which a tile must begin, in any order. */
  IntStream tileStarts() {
    return IntStream.concat(
        IntStream.concat(IntStream.of(firstOwn), IntStream.of(firstGhost)),
        districtOfGiant.keySet().stream().flatMapToInt(giant -> IntStream.of(giant, giant + 1)));
  }

  /** Hears that a tile of own accounts begins a little earlier or later. */
  void move(int start, int moved) {
    Arrays.setAll(firstOwn, border -> firstOwn[border] == start ? moved : firstOwn[border]);
  }

  int districtOf(int vertex) {
    int[] borders = vertex < runStarts[blocks] ? firstOwn : firstGhost;
    int passed = (int) IntStream.of(borders).filter(first -> first <= vertex).count();
    return districtOfGiant.getOrDefault(vertex, passed);
  }
}
