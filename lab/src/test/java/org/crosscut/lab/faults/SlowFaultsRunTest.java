package org.crosscut.lab.faults;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The short run of faults that take long, or need workers and porters. */
class SlowFaultsRunTest {
  @Test
  void everyPromiseHoldsThroughAllOtherFaults(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
    ShortRuns.assertPromisesHold(folder, ShortRuns.SLOW, true, List.of("north", "hub"));
  }
}
