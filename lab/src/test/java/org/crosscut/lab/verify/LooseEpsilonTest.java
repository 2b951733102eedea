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
  private static final int ACCOUNTS = 20_000;

  @TempDir Path folder;

  @Test
  @KnownBug("with an epsilon near 1, heavily mixed communities break the grain")
  void heavilyMixedCommunitiesKeepTheirGrain() {
    Dataset data = HardGraph.MIXING_40.build(ACCOUNTS, 1);
    int k = HardGraph.k(ACCOUNTS);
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
