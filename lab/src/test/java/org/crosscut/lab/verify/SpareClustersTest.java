package org.crosscut.lab.verify;

import static org.crosscut.lab.generate.HardGraph.CHAINS;
import static org.crosscut.lab.generate.HardGraph.EQUAL_AMOUNTS;
import static org.crosscut.lab.generate.HardGraph.LEAVES;
import static org.crosscut.lab.generate.HardGraph.MANY_RINGS;
import static org.crosscut.lab.generate.HardGraph.PROCESSORS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Method;
import org.crosscut.lab.generate.HardGraph;
import org.crosscut.node.inprocess.InProcessRound.Result;
import org.crosscut.node.inprocess.Switchboard;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Rounds that ask for more clusters than a small graph has communities. */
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
              .round(rounds.load(true), seed, K, Method.MULTILEVEL)
              .attempt(new Switchboard(), _ -> 1);
      rounds.compare(result, K, Method.MULTILEVEL, seed).assertWithinTwice(K);
    }
  }

  static Stream<Arguments> range() {
    return Rounds.seeds()
        .boxed()
        .flatMap(seed ->
            Stream.of(CHAINS, PROCESSORS, MANY_RINGS, EQUAL_AMOUNTS, LEAVES)
                .flatMap(
                    graph -> Stream.of(arguments(graph, 30, seed), arguments(graph, 16, seed))));
  }

  /** Each of those listed broke the factor of 2, for a cause of its own. */
  @ParameterizedTest
  @MethodSource("range")
  @CsvSource({
    "CHAINS, 16, 1004",
    "CHAINS, 10, 1118",
    "CHAINS, 16, 1100",
    "PROCESSORS, 30, 1108",
    "PROCESSORS, 10, 1002",
    "MANY_RINGS, 16, 1113",
    "MANY_RINGS, 16, 1000",
    "EQUAL_AMOUNTS, 10, 201",
    "EQUAL_AMOUNTS, 16, 1001"
  })
  void soIsARoundOnThreeThousandAccounts(HardGraph graph, int k, long seed) {
    compare(graph, k, seed).assertWithinTwice(k);
  }

  /**
   * On this graph it is a close choice whether spare labels go to pairs or to pieces, and a sample
   * tips it. Only some seeds show that, so this takes them all.
   */
  @Test
  void soAreFortyRoundsInARowAmongManyLeaves() {
    assertEquals(
        List.of(),
        IntStream.rangeClosed(1, 40)
            .filter(seed -> compare(LEAVES, 30, seed).worstRatio(30) > Quality.FACTOR)
            .boxed()
            .toList(),
        "the seeds that break the bound");
  }

  private Rounds.Comparison compare(HardGraph graph, int k, long seed) {
    try (Rounds rounds = new Rounds(graph.build(3000, seed), folder.resolve("seed" + seed))) {
      int hubRanks = 1 + (int) (seed % 3);
      Result result =
          rounds
              .round(rounds.load(false), seed, k, Method.MULTILEVEL)
              .attempt(new Switchboard(), site -> site == 9 ? hubRanks : 1);
      return rounds.compare(result, k, Method.MULTILEVEL, seed);
    }
  }
}
