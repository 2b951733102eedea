package org.crosscut.lab.faults;

import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.crosscut.lab.faults.history.Fault;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The short run of kills, pauses and other faults that soon pass. */
class QuickFaultsRunTest {
  @Test
  void everyPromiseHoldsThroughTheQuickFaults(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
    Set<Fault.Kind> quick = EnumSet.complementOf(ShortRuns.SLOW);
    quick.removeAll(ShortRuns.HINDRANCES);
    quick.removeIf(kind -> !kind.isDrawn() || kind == Fault.Kind.KILL_ENGINE);
    ShortRuns.assertPromisesHold(folder, quick, false, List.of("north"));
  }
}
