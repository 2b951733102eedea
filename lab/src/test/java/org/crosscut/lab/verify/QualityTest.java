package org.crosscut.lab.verify;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Named.named;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.graph.Graph;
import org.crosscut.lab.central.Central;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.HardGraph;
import org.crosscut.lab.generate.Towns;
import org.crosscut.node.inprocess.InProcessRound;
import org.crosscut.node.inprocess.Switchboard;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Whole rounds on the shapes of graph that have misled the default method, under every rule. */
class QualityTest {
  private static final long SEED = 7;

  @TempDir Path folder;

  /** Each with the seed at which it once broke. */
  static Stream<Arguments> shapes() {
    return shapes(SEED, 12, 22);
  }

  static Stream<Arguments> otherSeeds() {
    return Rounds.seeds().boxed().flatMap(seed -> shapes(seed, seed, seed));
  }

  private static Stream<Arguments> shapes(long seed, long small, long noisy) {
    Dataset ten = new Towns(10, 200, 8, 0.1, 0).build(seed);
    Dataset five = new Towns(5, 200, 8, 0.1, 1).build(seed);
    return Stream.of(
        shape(seed, named("sparse", new Towns(2, 5000, 4, 0.35, 0).build(seed)), 2),
        shape(seed, named("majority", new Towns(12, 3500, 200, 8, 0.05, 0).build(seed)), 12),
        shape(
            seed,
            named("merchants", new Towns(12, 300, 8, 0.05, 1).shopping(10, 3, 0.3, seed)),
            12),
        shape(
            seed,
            named("few merchants", new Towns(20, 200, 8, 0.05, 1).shopping(10, 5, 0.2, seed)),
            20),
        shape(
            seed,
            named("small merchants", new Towns(4, 200, 8, 0.05, 1.5).shopping(10, 5, 0.2, seed)),
            4),
        shape(seed, named("heavy mixing", new Towns(12, 300, 12, 0.4, 1.5).build(seed)), 12),
        shape(seed, named("small towns", new Towns(10, 40, 8, 0.3, 2).build(small)), 10),
        shape(seed, named("loose pairs", new Towns(4, 200, 8, 0.1, 0).build(small)), 8),
        shape(
            seed,
            named(
                "chains in noise",
                Towns.withChains(new Towns(3, 300, 4, 0.5, 0).build(noisy), 3, 22, 0)),
            10),
        shape(seed, named("long chains", Towns.withChains(ten, 5, 600, 0)), 10),
        shape(seed, named("wide chains", Towns.withChains(five, 120, 19, 3)), 5),
        shape(seed, named("wide amounts", new Towns(4, 500, 8, 0.15, 3).build(seed)), 4),
        shape(seed, named("cliques", Towns.circleOfCliques(120, 4)), 120));
  }

  private static Arguments shape(long seed, Named<Dataset> data, int k) {
    return arguments(data, k, seed);
  }

  @ParameterizedTest
  @MethodSource("shapes")
  void aRoundKeepsEveryBoundAndFindsWhatTheEigenvectorsFind(Dataset data, int k, long seed) {
    try (Rounds rounds = new Rounds(data, folder)) {
      Rounds.Labelled ours = run(rounds, data, k, seed);
      Quality quality = quality(ours.graph(), k, ours.planted(), seed);

      assertEquals(List.of(), failures(quality, ours.label()));
      double index = Agreement.adjustedRandIndex(ours.planted(), ours.label());
      double theirs =
          Agreement.adjustedRandIndex(ours.planted(), requireNonNull(quality.regularized()));
      assertTrue(index >= theirs - 0.03, index + " against " + theirs);
    }
  }

  @ParameterizedTest
  @MethodSource("otherSeeds")
  void aRoundKeepsEveryBoundOnOtherSeeds(Dataset data, int k, long seed) {
    try (Rounds rounds = new Rounds(data, folder)) {
      Rounds.Labelled ours = run(rounds, data, k, seed);
      assertEquals(
          List.of(), failures(quality(ours.graph(), k, ours.planted(), seed), ours.label()));
    }
  }

  private static Rounds.Labelled run(Rounds rounds, Dataset data, int k, long seed) {
    return rounds.labelled(
        rounds
            .round(rounds.load(false), seed, k, Method.MULTILEVEL)
            .attempt(new Switchboard(), site -> site == data.banks() ? 2 : 1));
  }

  /** Each sample has other sets of some dozen accounts that cut little by chance. */
  @Test
  void spareLabelsGoToNoChanceSets() {
    Dataset data = HardGraph.WIDE_AMOUNTS.build(10_000, 301);
    try (Rounds rounds = new Rounds(data, folder)) {
      InProcessRound round = rounds.round(rounds.load(false), 301, 16, Method.MULTILEVEL);
      Rounds.Comparison both =
          rounds.compare(round.attempt(new Switchboard(), _ -> 2), 16, Method.MULTILEVEL, 301);
      both.assertWithinTwice(16);
      double ratio = both.ours().meanConductance(16) / both.central().meanConductance(16);
      assertTrue(ratio < 1.15, "the mean conductance is " + ratio + " times the centralized run's");
    }
  }

  /** Its amounts vary, so some stretches look like short chains, and others in each run. */
  @Test
  void stretchesOfALongChainAreNoRings() {
    try (Rounds rounds = new Rounds(HardGraph.CHAINS.build(3000, 503), folder)) {
      InProcessRound round = rounds.round(rounds.load(false), 503, 30, Method.MULTILEVEL);
      rounds
          .compare(round.attempt(new Switchboard(), _ -> 3), 30, Method.MULTILEVEL, 503)
          .assertWithinTwice(30);
    }
  }

  /** Its conductances are lower than those of the right answer. */
  @Test
  void aGiantWithTightPairsFailsOnlyTheGrain() {
    Dataset towns = new Towns(3, 100, 8, 0.2, 0).build(SEED);
    try (Rounds rounds = new Rounds(towns, folder)) {
      Graph plain = rounds.whole();
      float[] weight = plain.weight().clone();
      int[] label = new int[plain.owned()];
      for (int pair = 1; pair < 3; pair++) {
        int one = 100 * pair;
        int other = plain.target()[plain.start()[one]];
        label[one] = label[other] = pair;
        for (int[] ends : new int[][] {{one, other}, {other, one}}) {
          IntStream.range(plain.start()[ends[0]], plain.start()[ends[0] + 1])
              .filter(entry -> plain.target()[entry] == ends[1])
              .forEach(entry -> weight[entry] = 5000);
        }
      }
      int[] planted = IntStream.range(0, label.length).map(towns.clusterOf()).toArray();

      assertEquals(
          List.of("grain"), failures(quality(plain.withWeights(weight), 3, planted, SEED), label));
    }
  }

  private static Quality quality(Graph graph, int k, int[] planted, long seed) {
    Quality quality =
        new Quality(graph, k, Central.cluster(graph, k, Method.MULTILEVEL, seed, Progress.NONE));
    quality.addIndependentRuns(Method.MULTILEVEL, planted);
    return quality;
  }

  private static List<String> failures(Quality quality, int[] label) {
    Report report = new Report(_ -> {});
    quality.check(label, report);
    return report.failures().stream().map(Report.Check::name).toList();
  }
}
