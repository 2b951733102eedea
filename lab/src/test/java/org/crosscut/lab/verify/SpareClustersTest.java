package org.crosscut.lab.verify;

import java.nio.file.Path;
import org.crosscut.client.inprocess.InProcessRound.Result;
import org.crosscut.client.inprocess.Switchboard;
import org.crosscut.graph.Method;
import org.crosscut.lab.generate.HardGraph;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rounds that ask for 40 clusters of a graph with nine crisp communities. */
class SpareClustersTest {
  private static final int ACCOUNTS = 10_000;
  private static final int K = 40;

  @TempDir Path folder;

  /** In each, k-means at the hub cuts through communities that the centralized run keeps whole. */
  @ParameterizedTest
  @CsvSource({
    "LEAVES, 42",
    "LEAVES, 45",
    "DENSITY_1, 48",
    "EQUAL_AMOUNTS, 103",
    "DENSITY_4, 4",
    "DENSITY_16, 5"
  })
  void theRoundIsWithinTwiceTheCentralizedRun(HardGraph graph, long seed) {
    try (Rounds rounds = new Rounds(graph.build(ACCOUNTS, seed), folder)) {
      Result result =
          rounds
              .round(rounds.load(true), seed, K, Method.MULTILEVEL, 1)
              .attempt(new Switchboard(), _ -> 1);
      rounds.compare(result, K, Method.MULTILEVEL, seed).assertWithinTwice(K);
    }
  }
}
