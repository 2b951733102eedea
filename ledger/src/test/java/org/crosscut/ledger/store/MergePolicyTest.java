package org.crosscut.ledger.store;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MergePolicyTest {
  @TempDir Path folder;

  @Test
  void repeatsThatComeALittleAtATimeAreStillMergedAndAFailedMergeIsChosenAgain()
      throws IOException {
    Scratch scratch = new Scratch(folder.resolve("scratch"));
    List<Segment> segments =
        new ArrayList<>(List.of(segment(0, 600, scratch), segment(600, 1200, scratch)));
    segments.add(segment(0, 22, scratch));
    assertEquals(List.of(), MergePolicy.choose(segments, BinMap.NONE));
    for (int small = 0; small < 3; small++) {
      segments.add(segment(0, 5, scratch));
    }
    assertEquals(segments, MergePolicy.choose(segments, BinMap.NONE));
    assertEquals(segments, MergePolicy.choose(segments, BinMap.NONE));
  }

  private static Segment segment(int from, int to, Scratch scratch) {
    Memtable rows = new Memtable();
    IntStream.range(from, to).forEach(key -> rows.add(0, key, 0, new Decimal().set(1, 0), 1));
    return Segment.of(rows, scratch);
  }
}
