package org.crosscut.hub.round;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.bsp.Partition;

/**
 * Groups each rank's rows by how far into their stream of an upload they stand. Banks send their
 * pages in order, so a team that works wave by wave keeps pace with the slowest link. The waves
 * follow from sizes alone, and not from when pages come, so a rank can be replayed.
 *
 * @param rowsARange of all but a stretch's last
 * @param rangesOfAStream of the longest, in a wave
 */
record Waves(Tiling tiling, int rowsARange, int rangesOfAStream) {

  /** Of a rank in an average wave. This bounds the messages in the heap. */
  private static final int RANGES_OF_A_RANK = 64;

  /** Of a rank's owned vertices. */
  record Range(int from, int to) {}

  /**
   * Every rank has as many waves, of which any may be empty. No range crosses its {@link
   * Tiling#stretches}.
   */
  List<List<Range>> of(int rank, int[] stretches) {
    int count =
        Math.max(
            enough(tiling.streams(), rangesOfAStream), enough(tiling.vertices(), RANGES_OF_A_RANK));
    List<List<Range>> waves = Stream.<List<Range>>generate(ArrayList::new).limit(count).toList();
    int first = tiling.vertices().first(rank);
    for (int i = 1; i < stretches.length; i++) {
      for (int from = stretches[i - 1], to; from < stretches[i]; from = to) {
        to = from + Math.min(rowsARange, stretches[i] - from);
        double turn = tiling.turn(first + stretches[i - 1], first + to);
        waves.get((int) (turn * count)).add(new Range(from, to));
      }
    }
    return waves;
  }

  private int enough(Partition rows, int rangesAWave) {
    int most = IntStream.range(0, rows.ranks()).map(rows::count).max().orElse(0);
    return Math.ceilDiv(most, rowsARange * rangesAWave);
  }
}
