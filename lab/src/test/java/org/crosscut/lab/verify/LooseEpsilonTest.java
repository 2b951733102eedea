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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LooseEpsilonTest {
  @TempDir Path folder;

  @Test
  void heavilyMixedCommunitiesKeepTheirGrain() {
    assertEveryBound(20_000, 1);
  }

  /**
   * The first draft fuses them, and the hub must not stay near it for the centralized run's sake.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void alsoWhereTheBoundOnTrafficDemandsASmallSample(int seed) {
    assertEveryBound(40_000, seed);
  }

  private void assertEveryBound(int accounts, int seed) {
    Dataset data = HardGraph.MIXING_40.build(accounts, seed);
    int k = HardGraph.k(accounts);
    RoundSpec spec =
        new RoundSpec(
            seed, k, 0.99, seed, Method.MULTILEVEL, data.bankNames(), false, Weighting.AMOUNT);
    try (Rounds rounds = new Rounds(data, folder)) {
      InProcessRound round = new InProcessRound(spec, rounds.load(true), _ -> Progress.NONE);
      Rounds.Labelled ours = rounds.labelled(round.attempt(new Switchboard(), _ -> 1));
      int[] central = Central.cluster(ours.graph(), k, Method.MULTILEVEL, seed, Progress.NONE);
      Quality quality = new Quality(ours.graph(), k, central);
      quality.addIndependentRuns(Method.MULTILEVEL, ours.planted());
      Report report = new Report(_ -> {});
      quality.check(ours.label(), report);
      assertEquals(List.of(), report.failures());
    }
  }
}
