package org.crosscut.lab.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.base.Refusal;
import org.crosscut.base.Weighting;
import org.crosscut.ledger.LabelTable;
import org.crosscut.ledger.LocalLedger;
import org.crosscut.ledger.Snapshot;
import org.crosscut.node.inprocess.InProcessRound;
import org.crosscut.node.inprocess.Switchboard;
import org.crosscut.protocol.RoundSpec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Small graphs that break spectral libraries, each through a whole round among three banks. */
@ParameterizedClass
@EnumSource(Method.class)
class SmallCasesTest {
  private static final List<String> BANKS = List.of("a", "b", "c");
  private static final int ABSENT = -1;

  @TempDir Path folder;

  private final Method method;
  private final List<LocalLedger> ledgers = new ArrayList<>();
  private int accounts;

  SmallCasesTest(Method method) {
    this.method = method;
  }

  @AfterEach
  void closeLedgers() {
    ledgers.forEach(LocalLedger::close);
  }

  @Test
  void aCycleIsCutIntoArcs() {
    IntStream.range(0, 20).forEach(account -> pay(account, (account + 1) % 20, "1"));
    int[] label = cluster(5);
    assertEquals(5, IntStream.range(0, 20).filter(v -> label[v] != label[(v + 1) % 20]).count());
    assertTrue(Arrays.stream(sizes(label, 5)).allMatch(size -> size >= 3), Arrays.toString(label));
  }

  @Test
  void aRingOfEqualCliquesKeepsEachWhole() {
    for (int first = 0; first < 120 * 8; first += 8) {
      clique(first, 8);
      pay(first + 7, (first + 8) % (120 * 8), "1");
    }
    assertCliquesWhole(cluster(100), 8);
  }

  @Test
  void aCompleteGraphGetsKClusters() {
    clique(0, 30);
    assertEquals(30, Arrays.stream(sizes(cluster(5), 5)).sum());
  }

  @Test
  void twoTrianglesAreTwoClusters() {
    twoCliques(3);
    assertCliquesWhole(cluster(2), 3);
  }

  @Test
  void aThirdClusterSplitsOneOfTwoTriangles() {
    twoCliques(3);
    int[] sizes = sizes(cluster(3), 3);
    Arrays.sort(sizes);
    assertArrayEquals(new int[] {1, 2, 3}, sizes);
  }

  @Test
  void withOneClusterTheSmallerComponentIsAnIsland() {
    clique(0, 4);
    clique(4, 3);
    assertArrayEquals(new int[] {0, 0, 0, 0, 1, 1, 1}, cluster(1));
  }

  @Test
  void moreClustersThanVerticesAreRefused() {
    twoCliques(3);
    assertRefused(7, "6 vertices");
  }

  @Test
  void noTransfersAreRefused() {
    assertRefused(2, "nothing to cluster");
  }

  @Test
  void onlySelfTransfersAreRefused() {
    IntStream.range(0, 5).forEach(account -> pay(account, account, "10"));
    assertRefused(2, "nothing to cluster");
  }

  @Test
  void anEdgeReversedToZeroMakesNoVertex() {
    twoCliques(3);
    List.of("0.1", "0.2", "-0.3").forEach(amount -> pay(2, 6, amount));
    int[] label = cluster(2);
    assertEquals(ABSENT, label[6]);
    assertCliquesWhole(Arrays.copyOf(label, 6), 3);
  }

  @Test
  void aVanishingBridgeIsWhereTwoCliquesPart() {
    twoCliques(20);
    pay(0, 20, "1e-15");
    assertCliquesWhole(cluster(2), 20);
  }

  @Test
  void aStarOfAHundredThousandLeavesGetsKClusters() {
    IntStream.rangeClosed(1, 100_000).forEach(leaf -> pay(leaf, 0, "1"));
    assertEquals(100_001, Arrays.stream(sizes(cluster(5), 5)).sum());
  }

  private void twoCliques(int size) {
    clique(0, size);
    clique(size, size);
  }

  private void clique(int first, int size) {
    for (int payer = first; payer < first + size; payer++) {
      for (int payee = first; payee < payer; payee++) {
        pay(payer, payee, "1");
      }
    }
  }

  private void pay(int payer, int payee, String amount) {
    accounts = Math.max(accounts, Math.max(payer, payee) + 1);
    for (LocalLedger ledger : ledgers()) {
      ledger.add(BANKS.get(payer % 3), "n" + payer, BANKS.get(payee % 3), "n" + payee, amount);
    }
  }

  private List<LocalLedger> ledgers() {
    for (int bank = ledgers.size(); bank < BANKS.size(); bank++) {
      ledgers.add(new LocalLedger(folder.resolve(BANKS.get(bank)), BANKS, bank));
    }
    return ledgers;
  }

  /** Each account's label, having checked that all k are used. */
  private int[] cluster(int k) {
    RoundSpec spec = new RoundSpec(1, k, 0.5, 1, method, BANKS, false, Weighting.AMOUNT);
    List<Snapshot> snapshots = ledgers().stream().map(LocalLedger::cut).toList();
    List<LabelTable> tables =
        new InProcessRound(spec, snapshots, _ -> Progress.NONE)
            .attempt(new Switchboard(), _ -> 2).banks().stream()
                .map(bank -> LabelTable.of(bank.labelTable()))
                .toList();
    int[] label = new int[accounts];
    Arrays.setAll(label, at -> tables.get(at % 3).clusterOf(("n" + at).getBytes(UTF_8)));
    assertTrue(Arrays.stream(sizes(label, k)).allMatch(size -> size > 0));
    return label;
  }

  private void assertRefused(int k, String reason) {
    String message = String.valueOf(assertThrows(Refusal.class, () -> cluster(k)).getMessage());
    assertTrue(message.contains(reason), message);
  }

  private static int[] sizes(int[] label, int k) {
    int[] sizes = new int[k];
    Arrays.stream(label).filter(id -> id != ABSENT && id < k).forEach(id -> sizes[id]++);
    return sizes;
  }

  private static void assertCliquesWhole(int[] label, int size) {
    for (int account = 0; account < label.length; account++) {
      assertEquals(label[account - account % size], label[account], "account " + account);
    }
  }
}
