package org.crosscut.hub.round;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.bsp.Partition;

/**
 * Groups each rank's rows by how far into their bank's upload they stand. Banks send their pages in
 * order, so a team that works wave by wave keeps pace with the slowest link. The waves follow from
 * sizes alone, and not from when pages come, so a rank can be replayed.
 *
 * @param rowsARange of all but a rank's last
 */
record Waves(Tiling tiling, int rowsARange) {
  /** Of the largest bank in a wave: enough for a voter's threads. */
  private static final int RANGES_OF_A_BANK = 8;

  /** Of a rank in an average wave. This bounds the messages in the heap. */
  private static final int RANGES_OF_A_RANK = 32;

  /** Of a rank's owned vertices. */
  record Range(int from, int to) {}

  /** Every rank has as many waves, of which any may be empty. */
  List<List<Range>> of(int rank) {
    int count =
        Math.max(
            enough(tiling.banks(), RANGES_OF_A_BANK), enough(tiling.vertices(), RANGES_OF_A_RANK));
    List<List<Range>> waves = Stream.<List<Range>>generate(ArrayList::new).limit(count).toList();
    Partition banks = tiling.banks();
    int first = tiling.vertices().first(rank);
    int owned = tiling.vertices().count(rank);
    for (int from = 0, to; from < owned; from = to) {
      to = from + Math.min(rowsARange, owned - from);
      int bank = banks.owner(first + from);
      long lastRow = Math.min(first + to - banks.first(bank), banks.count(bank)) - 1L;
      waves.get((int) (lastRow * count / banks.count(bank))).add(new Range(from, to));
    }
    return waves;
  }

  private int enough(Partition rows, int rangesAWave) {
    int most = IntStream.range(0, rows.ranks()).map(rows::count).max().orElse(0);
    return Math.ceilDiv(most, rowsARange * rangesAWave);
  }
}
