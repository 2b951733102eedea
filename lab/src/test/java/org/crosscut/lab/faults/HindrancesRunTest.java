package org.crosscut.lab.faults;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The short run of faults that stop no node. */
class HindrancesRunTest {
  @Test
  void everyPromiseHoldsThroughBrokenRoutesStallsSlowDisksAndCancels(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
    ShortRuns.assertPromisesHold(folder, ShortRuns.HINDRANCES, false, List.of("north"));
  }
}
