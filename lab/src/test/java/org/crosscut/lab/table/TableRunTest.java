package org.crosscut.lab.table;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosscut.client.Reporter;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.lab.generate.HardGraph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableRunTest {
  @ParameterizedTest
  @CsvSource({"RECEIVE_ONLY, 1, false", "PROCESSORS, 2, true", "CHAINS, 3, false"})
  void aHardGraphKeepsEveryPromiseOnRealProcesses(HardGraph graph, long seed, boolean mirrors)
      throws IOException {
    RoundRequest round = new RoundRequest(10, 0.5, seed, null);
    Row row = new TableRun(4000, seed, round, 1, null, Reporter.SILENT).run(graph, mirrors);
    assertEquals(List.of(), row.broken());
    assertTrue(row.figures().keySet().containsAll(Set.of("epsilon", "central_ratio", "ari")));
  }

  @Test
  void aMissedTargetIsShownAndBreaksNoPromise() {
    Map<String, Double> figures = Map.of("mean_ratio", 1.05, "bytes_per_vertex", 20.0);
    assertEquals(List.of(), new Row(HardGraph.GEOGRAPHY, true, figures, List.of()).missed());
    String planted = new Row(HardGraph.NESTED, true, figures, List.of()).toString();
    assertTrue(planted.endsWith("| missed: mean conductance over 1.03 times central |"), planted);
  }
}
