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
 * @param rowsARange of all but a stretch's last. A wave has one range of the longest stream.
 */
record Waves(Tiling tiling, int rowsARange) {
  /** Of a rank's owned vertices. */
  record Range(int from, int to) {}

  /**
   * Every rank has as many waves, of which any may be empty. No range crosses its {@link
   * Tiling#stretches}.
   */
  List<List<Range>> of(int rank, int[] stretches) {
    Partition streams = tiling.streams();
    int longest = IntStream.range(0, streams.ranks()).map(streams::count).max().orElse(0);
    int count = Math.ceilDiv(longest, rowsARange);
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
}
