package org.crosscut.lab.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.lab.verify.Rounds.EPSILON;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Named.named;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Aborted;
import org.crosscut.base.Method;
import org.crosscut.base.Refusal;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.hub.round.AuditGraph;
import org.crosscut.lab.central.ClusterScores;
import org.crosscut.lab.generate.Amounts;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.HardGraph;
import org.crosscut.lab.generate.Payments;
import org.crosscut.lab.generate.Towns;
import org.crosscut.ledger.LabelTable;
import org.crosscut.ledger.Snapshot;
import org.crosscut.node.inprocess.InProcessRound;
import org.crosscut.node.inprocess.InProcessRound.Result;
import org.crosscut.node.inprocess.Switchboard;
import org.crosscut.protocol.outcome.Candidate;
import org.crosscut.protocol.outcome.Lineage;
import org.crosscut.protocol.outcome.Outcome;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Rounds in which the hub sees groups of accounts, held against the transfers themselves. */
@Timeout(300)
class GroupsTest {
  private static final int ACCOUNTS = 4000;
  private static final int K = HardGraph.k(ACCOUNTS);
  private static final int G = 8;

  @TempDir Path folder;
  private final List<Rounds> opened = new ArrayList<>();

  @AfterEach
  void closeLedgers() {
    opened.forEach(Rounds::close);
  }

  static Stream<Named<Dataset>> grouped() {
    Payments dense = new Payments(ACCOUNTS, 120L * ACCOUNTS, K, 1);
    return Stream.of(
        named("dense", HardGraph.DENSITY_4.build(ACCOUNTS, 1)),
        named("hashed banks", HardGraph.HASHED_BANKS.build(ACCOUNTS, 1)),
        named("dense and wide", dense.amounts(Amounts.logUniform(-8, 12)).rings(0).build()));
  }

  @ParameterizedTest
  @MethodSource("grouped")
  void epsilonHoldsForVectorsThatAreConstantOnGroups(Dataset data) throws IOException {
    Rounds rounds = open(data);
    Result result = round(rounds, rounds.load(true), 1, G).attempt(new Switchboard(), _ -> 2);
    int[] size = sizesOfGroupsThatKeepEpsilon(data, rounds, result);
    assertTrue(Arrays.stream(size).filter(accounts -> accounts >= G).sum() > 0.75 * ACCOUNTS);
  }

  static IntStream seeds() {
    return Rounds.seeds();
  }

  /** One payment is most of an account's money, and groups would cost half as much again. */
  @ParameterizedTest
  @MethodSource("seeds")
  void accountsStayAloneWhereAFewEdgesDecideTheClusters(int seed) throws IOException {
    Dataset data = HardGraph.WIDE_AMOUNTS.build(ACCOUNTS, seed);
    Rounds rounds = open(data);
    Result result = round(rounds, rounds.load(true), seed, G).attempt(new Switchboard(), _ -> 2);
    int[] size = sizesOfGroupsThatKeepEpsilon(data, rounds, result);
    assertTrue(Arrays.stream(size).anyMatch(accounts -> accounts >= G));
    Rounds.Comparison comparison = rounds.compare(result, K, Method.MULTILEVEL, seed);
    comparison.assertWithinTwice(K);
    double ratio = comparison.ours().meanConductance(K) / comparison.central().meanConductance(K);
    assertTrue(ratio < 1.2, "the mean conductance is " + ratio + " times the centralized run's");
  }

  @Test
  void aCommunityOfGroupsGainsNothingBySwallowingARing() {
    Dataset data = HardGraph.EQUAL_AMOUNTS.build(3000, 202);
    Rounds rounds = open(data);
    Result result =
        round(rounds, rounds.load(false), 202, G)
            .attempt(new Switchboard(), site -> site == data.banks() ? 2 : 1);
    rounds.compare(result, K, Method.MULTILEVEL, 202).assertWithinTwice(K);
  }

  /** The chains cross banks at every step, so each share has hundreds of components. */
  @ParameterizedTest
  @MethodSource("seeds")
  void smallComponentsAtABankDoNotFuseItsRegions(int seed) {
    Dataset data = Towns.withChains(new Towns(K, 400, 3, 0.05, 1).build(seed), 5, 500, 0);
    Rounds rounds = open(data);
    Result result = round(rounds, rounds.load(false), seed, G).attempt(new Switchboard(), _ -> 1);
    Rounds.Labelled ours = rounds.labelled(result);
    double index = Agreement.adjustedRandIndex(ours.planted(), ours.label());
    assertTrue(index > 0.9, "the Rand index is " + index);
  }

  static Stream<Arguments> sound() {
    return seeds()
        .boxed()
        .flatMap(seed ->
            Stream.of(
                    HardGraph.DENSITY_1,
                    HardGraph.HASHED_BANKS,
                    HardGraph.MIXING_40,
                    HardGraph.NESTED)
                .map(graph -> Arguments.of(graph, seed)));
  }

  @ParameterizedTest
  @MethodSource("sound")
  void groupsThatFollowTheCommunitiesArePublished(HardGraph graph, int seed) {
    Rounds rounds = open(graph.build(ACCOUNTS, seed));
    Result result = round(rounds, rounds.load(false), seed, G).attempt(new Switchboard(), _ -> 1);
    rounds.compare(result, K, Method.MULTILEVEL, seed).assertWithinTwice(K);
  }

  private static int[] sizesOfGroupsThatKeepEpsilon(Dataset data, Rounds rounds, Result result)
      throws IOException {
    Map<String, Integer> numbers = new HashMap<>();
    int[] group = groups(data, result, numbers);
    ByteArrayOutputStream csv = new ByteArrayOutputStream();
    AuditGraph.writeCsv(Objects.requireNonNull(result.hub().auditGraph()), csv);
    EdgeList kept = new EdgeList();
    for (String[] row : rows(csv)) {
      kept.add(
          Objects.requireNonNull(numbers.get(row[0] + "," + row[1])),
          Objects.requireNonNull(numbers.get(row[2] + "," + row[3])),
          Float.parseFloat(row[4]));
    }
    Partition groups = Partition.even(numbers.size(), 1);
    DoubleSummaryStatistics ratios =
        Distortion.ratios(
            rounds.whole().contract(group, groups), Graph.build(Team.SOLO, groups, List.of(kept)));
    assertTrue(ratios.getMin() >= 1 - EPSILON && ratios.getMax() <= 1 + EPSILON, ratios.toString());

    int[] size = new int[numbers.size()];
    Arrays.stream(group).forEach(number -> size[number]++);
    assertTrue(Arrays.stream(size).max().orElseThrow() < 2 * G);
    return size;
  }

  @ParameterizedTest
  @CsvSource({
    "HEAVY_SHAPES, MULTILEVEL",
    "IDLE_BANK, MULTILEVEL",
    "RECEIVE_ONLY, MULTILEVEL",
    "TINY_COMPONENTS, MULTILEVEL",
    "TINY_COMPONENTS, TEXTBOOK"
  })
  void whatIsPublishedIsAboutAccounts(HardGraph graph, Method method) {
    Dataset data = graph.build(ACCOUNTS, 1);
    Rounds rounds = open(data);
    Result result =
        rounds
            .round(rounds.load(false), 1, K, method, G)
            .attempt(new Switchboard(), site -> 1 + site % 3);
    Rounds.Comparison comparison = rounds.compare(result, K, method, 1);
    ClusterScores ours = comparison.ours();
    Outcome outcome = Outcome.decode(result.hub().outcome());

    assertEquals(Arrays.stream(ours.accounts()).sum(), result.hub().figures().vertices());
    assertEquals(
        comparison.central().accounts().length, outcome.clusters().size(), "clusters and islands");
    outcome
        .clusters()
        .forEach(row -> {
          double conductance = ours.conductance()[row.cluster()];
          assertEquals(ours.accounts()[row.cluster()], row.accounts());
          assertEquals(conductance, row.conductance(), 0.01 * conductance);
        });
    comparison.assertWithinTwice(K);
    assertCandidatesAreTrue(data, result, outcome.candidates());
  }

  private static void assertCandidatesAreTrue(Dataset data, Result result, List<Candidate> found) {
    List<LabelTable> tables = Rounds.tables(result);
    int[] group = new int[data.accounts()];
    Arrays.setAll(
        group,
        a ->
            tables
                .get(data.bankOf()[a])
                .find(Dataset.accountName(a))
                .map(LabelTable.Label::candidate)
                .orElse(LabelTable.NO_CANDIDATE));
    for (Candidate candidate : found) {
      assertEquals(
          Arrays.stream(group).filter(number -> number == candidate.group()).count(),
          candidate.accountsByBank().stream().mapToLong(Long::longValue).sum());
    }
    int ring = data.rings().keySet().iterator().next();
    int[] ofMembers =
        IntStream.range(0, group.length)
            .filter(account -> data.clusterOf().applyAsInt(account) == ring)
            .map(account -> group[account])
            .distinct()
            .toArray();
    assertEquals(1, ofMembers.length, "the planted ring is in one candidate");
    assertTrue(found.stream().anyMatch(candidate -> candidate.group() == ofMembers[0]));
  }

  @Test
  void idsLastFromARoundOfPairsToOneOfGroups() {
    Dataset data = HardGraph.DENSITY_1.build(ACCOUNTS, 1);
    Rounds rounds = open(data);
    List<Snapshot> snapshots = rounds.load(true);
    Result first = round(rounds, snapshots, 1, 1).attempt(new Switchboard(), _ -> 1);
    Result second = round(rounds, snapshots, 2, G).after(first).attempt(new Switchboard(), _ -> 2);
    int[] before = rounds.labels(first);
    int[] after = rounds.labels(second);
    assertTrue(
        IntStream.range(0, ACCOUNTS).filter(a -> before[a] == after[a]).count() > 0.95 * ACCOUNTS);
    Lineage lineage = Outcome.decode(second.hub().outcome()).lineage();
    for (int cluster = 0; cluster < K; cluster++) {
      assertEquals(Lineage.Change.STEADY, lineage.change(cluster));
    }
  }

  @Test
  void brokenAttemptsLostNodesAndMissingMirrorsChangeNoLabel() {
    Dataset data = HardGraph.RECEIVE_ONLY.build(ACCOUNTS, 2);
    Rounds rounds = open(data);
    int[] expected =
        rounds.labels(round(rounds, rounds.load(true), 1, G).attempt(new Switchboard(), _ -> 2));
    InProcessRound round = round(rounds, rounds.load(false), 1, G);
    int node = 0;
    for (String kind : List.of("group-sums", "heavy-ends", "assignment", "ghost-groups")) {
      Switchboard failing =
          new Switchboard(message -> {
            if (message.kind().equals(kind)) {
              throw new Aborted("the link broke");
            }
            return message;
          });
      assertThrows(Aborted.class, () -> round.attempt(failing, _ -> 2));
      round.restart(3 * node, node++ % 2);
    }
    assertArrayEquals(expected, rounds.labels(round.attempt(new Switchboard(), _ -> 2)));
  }

  @Test
  void largeGroupsAreRefused() {
    Dataset data = HardGraph.DENSITY_1.build(ACCOUNTS, 1);
    Rounds rounds = open(data);
    assertThrows(IllegalArgumentException.class, () -> round(rounds, List.of(), 1, G + 1));
    InProcessRound round = rounds.round(rounds.load(true), 1, 26, Method.MULTILEVEL, G);
    assertEquals(
        "a group size of 8 is too large for 4000 accounts in 26 clusters; the most is 7",
        assertThrows(Refusal.class, () -> round.attempt(new Switchboard(), _ -> 2)).getMessage());
  }

  /** Each account's group. Fills {@code numbers}, whose keys are a bank and a pseudonym. */
  private static int[] groups(Dataset data, Result result, Map<String, Integer> numbers)
      throws IOException {
    Map<String, Integer> byName = new HashMap<>();
    for (int bank = 0; bank < data.banks(); bank++) {
      ByteArrayOutputStream csv = new ByteArrayOutputStream();
      csv.writeBytes(result.banks().get(bank).pseudonymsCsv());
      for (String[] row : rows(csv)) {
        byName.put(
            row[1], numbers.computeIfAbsent("bank" + bank + "," + row[0], _ -> numbers.size()));
      }
    }
    return IntStream.range(0, data.accounts())
        .map(account -> Objects.requireNonNull(byName.get(Dataset.accountName(account))))
        .toArray();
  }

  private static List<String[]> rows(ByteArrayOutputStream csv) {
    return csv.toString(UTF_8).lines().skip(1).map(line -> line.split(",", -1)).toList();
  }

  private Rounds open(Dataset data) {
    opened.add(new Rounds(data, folder));
    return opened.getLast();
  }

  private static InProcessRound round(Rounds rounds, List<Snapshot> cuts, long number, int size) {
    return rounds.round(cuts, number, K, Method.MULTILEVEL, size);
  }
}
