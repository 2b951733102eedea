package org.crosscut.lab.verify;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.List;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.base.Weighting;
import org.crosscut.lab.central.Central;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.HardGraph;
import org.crosscut.node.inprocess.InProcessRound;
import org.crosscut.node.inprocess.Switchboard;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LooseEpsilonTest {
  @TempDir Path folder;

  @Test
  void heavilyMixedCommunitiesKeepTheirGrain() {
    assertEveryBound(20_000);
  }

  @Test
  @KnownBug("with an epsilon near 1, heavily mixed communities of a larger graph break the grain")
  void alsoWhereTheBoundOnTrafficDemandsASmallSample() {
    assertEveryBound(40_000);
  }

  private void assertEveryBound(int accounts) {
    Dataset data = HardGraph.MIXING_40.build(accounts, 1);
    int k = HardGraph.k(accounts);
    RoundSpec spec =
        new RoundSpec(
            1, k, 0.99, 1, Method.MULTILEVEL, 1, data.bankNames(), false, Weighting.AMOUNT);
    try (Rounds rounds = new Rounds(data, folder)) {
      InProcessRound round = new InProcessRound(spec, rounds.load(true), _ -> Progress.NONE);
      Rounds.Labelled ours = rounds.labelled(round.attempt(new Switchboard(), _ -> 1));
      int[] central = Central.cluster(ours.graph(), k, Method.MULTILEVEL, 1, Progress.NONE);
      Quality quality = new Quality(ours.graph(), k, central);
      quality.addIndependentRuns(Method.MULTILEVEL, ours.planted());
      Report report = new Report(_ -> {});
      quality.check(ours.label(), report);
      assertEquals(List.of(), report.failures());
    }
  }
}
