package org.crosscut.lab.verify;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import org.crosscut.base.Indices;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.graph.Graph;
import org.crosscut.lab.central.Central;
import org.crosscut.lab.central.ClusterScores;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.Towns;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class GrainCeilingTest {
  @TempDir Path folder;

  /** The textbook run comes close to it, so a step that claimed too much would show. */
  @ParameterizedTest
  @EnumSource(Method.class)
  void noPartitionIsOverTheCeilingForItsOwnConductances(Method method) {
    int proved = 0;
    for (int seed = 0; seed < 12; seed++) {
      int k = 3 + seed;
      Dataset towns = new Towns(2 + seed % 5, 60, 12, 0.4, seed % 2).build(seed);
      Graph graph = graph(Towns.withChains(towns, 1 + seed % 3, 400, 0));
      int[] label = Central.cluster(graph, k, method, seed, Progress.NONE);
      double worst = ClusterScores.of(graph, label).sortedConductances(k)[k - 1];
      double ceiling = GrainCeiling.of(graph, k, worst);
      assertTrue(new Quality(graph, k, label).grain(label) <= ceiling, "seed " + seed);
      proved += ceiling < Math.log(k) / Math.log(2) ? 1 : 0;
    }
    assertTrue(method == Method.MULTILEVEL || proved >= 6, proved + " ceilings below log k");
  }

  @Test
  void theTextbookRunIsExcusedWhereItsBoundAndTheGrainCannotBothBeKept() {
    Dataset data = Towns.withChains(new Towns(15, 100, 20, 0.15, 0).build(15), 2, 500, 0);
    Report.Check check = againstTextbook(data, 14);
    assertEquals(Report.Verdict.SKIPPED, check.verdict());
    assertTrue(check.detail().contains("proved"), check.detail());
  }

  /** Its own partition keeps every bound here, so it is excused only for being useless. */
  @Test
  void butNotWhereTheChainsAloneHaveEnoughGrain() {
    Dataset data = Towns.withChains(new Towns(10, 200, 8, 0.1, 0).build(1), 5, 800, 0);
    Report.Check check = againstTextbook(data, 20);
    assertEquals(Report.Verdict.SKIPPED, check.verdict());
    assertEquals("it fuses the communities", check.detail());
  }

  private Report.Check againstTextbook(Dataset data, int k) {
    Graph graph = graph(data);
    int[] label = Central.cluster(graph, k, Method.MULTILEVEL, 1, Progress.NONE);
    Quality quality = new Quality(graph, k, label);
    quality.addIndependentRuns(Method.MULTILEVEL, null);
    Report report = new Report(_ -> {});
    quality.check(label, report);
    return report.checks().stream()
        .filter(check -> check.name().equals("quality against textbook"))
        .findFirst()
        .orElseThrow();
  }

  private Graph graph(Dataset data) {
    try (Rounds rounds = new Rounds(data, folder)) {
      Graph all = rounds.whole();
      int[] start = all.start();
      return GrainCeiling.among(all, Indices.where(all.owned(), v -> start[v + 1] > start[v]));
    }
  }
}
