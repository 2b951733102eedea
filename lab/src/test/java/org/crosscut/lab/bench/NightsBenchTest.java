package org.crosscut.lab.bench;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.StringJoiner;
import org.crosscut.client.Reporter;
import org.crosscut.lab.bench.NightsBench.Holding;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class NightsBenchTest {
  /** Without sweeps the ids would grow by half between these nights. */
  @Test
  void everyNightIsExactAndALaterOneHoldsNoMoreIds() throws IOException {
    StringJoiner lines = new StringJoiner("\n");
    try (Rig rig = new Rig(Reporter.SILENT, lines::add)) {
      List<Holding> nights = new NightsBench(2000, 4, 1, 1, 13, 2, 0.3).run(rig);
      Holding settled = nights.get(6);
      Holding last = nights.getLast();
      assertTrue(last.ids() > 0 && last.ids() < 1.2 * settled.ids(), lines::toString);
      assertTrue(last.openFiles() < settled.openFiles() + 20, lines::toString);
    }
  }
}
