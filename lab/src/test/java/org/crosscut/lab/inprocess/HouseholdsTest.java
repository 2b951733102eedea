package org.crosscut.lab.inprocess;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.IntStream;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.base.Weighting;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.ledger.LabelTable;
import org.crosscut.ledger.LocalLedger;
import org.crosscut.node.inprocess.InProcessRound;
import org.crosscut.node.inprocess.InProcessRound.Result;
import org.crosscut.node.inprocess.Switchboard;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.outcome.Candidate;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.protocol.wire.TallySums;
import org.crosscut.protocol.wire.Watchlist;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Payments with non-members count toward what leaves a group. Account n is at bank n % 4. */
@Timeout(300)
class HouseholdsTest {
  private static final List<String> BANKS = List.of("a", "b", "c", "d");

  /** The ledgers know it as a member, and no round has it. */
  private static final String LEFT = "e";

  private static final List<String> EVER = List.of("a", "b", "c", "d", LEFT);
  private static final int TOWNS = 5;
  private static final int TOWN = 1000;
  private static final int HOUSEHOLD = 10_000;
  private static final int HOUSEHOLDS = 1000;
  private static final int RING = 20_000;
  private static final int RINGS = 40;

  private final List<LocalLedger> ledgers = new ArrayList<>();
  private final Random random = new Random(1);
  private Switchboard links = new Switchboard();
  private @Nullable Result last;
  private List<LabelTable> tables = List.of();
  private long rounds;

  @BeforeEach
  void towns(@TempDir Path folder) {
    BANKS.forEach(bank -> ledgers.add(new LocalLedger(folder.resolve(bank), EVER, ledgers.size())));
    for (int row = 0; row < 10 * TOWNS * TOWN; row++) {
      int town = random.nextInt(20) == 0 ? random.nextInt(TOWNS) : row / 10 / TOWN;
      pay(row / 10, town * TOWN + random.nextInt(TOWN), random.nextInt(20, 80));
    }
  }

  @AfterEach
  void close() {
    ledgers.forEach(LocalLedger::close);
  }

  /** Half of the rings move less than most households do, and had no place before. */
  @Test
  void aThousandHouseholdsGiveWayToRingsAndNoClusterChanges() {
    double[] salary = random.doubles(HOUSEHOLDS, 20_000, 60_000).toArray();
    for (int n = 0; n < HOUSEHOLDS; n++) {
      int first = HOUSEHOLD + 4 * n;
      pay(first, first + 2, 0.5 * salary[n]);
      pay(first + 1, first + 2, 0.4 * salary[n]);
      pay(first + 2, first + 3, 0.2 * salary[n]);
      pay(first + 2, random.nextInt(TOWNS * TOWN), 50);
    }
    for (int n = 0; n < RINGS; n++) cycle(RING + 6 * n, n % 2 == 0 ? 2000 : 40_000);
    Outcome before = round();
    int[] labels = labels();
    assertEquals(List.of(380L, 20L), listed(before));

    for (int n = 0; n < HOUSEHOLDS; n++) {
      int first = HOUSEHOLD + 4 * n;
      receiveFromOutside(first, salary[n]);
      receiveFromOutside(first + 1, 0.8 * salary[n]);
      payOutside(first + 2, 0.6 * salary[n]);
    }
    last = null;
    rounds = 0;
    Outcome after = round();
    assertEquals(List.of(0L, 40L), listed(after));
    assertArrayEquals(labels, labels());
    assertEquals(List.copyOf(before.clusters()), List.copyOf(after.clusters()));
  }

  @Test
  void aRingThatCashesOutStaysListedAndSaysHowMuchItKeeps() {
    cycle(RING, 10_000);
    Candidate closed = round().candidates().getFirst();
    payOutside(RING, 20_000);
    receiveFromOutside(RING, 10_000);
    Candidate open = round().candidates().getFirst();
    assertEquals(30_000, open.nonMembers(), 0.005 * 30_000);
    assertEquals(closed.conductance(), open.conductance());
    assertEquals(0.64, open.score() / closed.score(), 0.01);
    String reason = open.reason(Weighting.AMOUNT);
    assertTrue(
        reason.matches("6 accounts at 4 banks keep (79|80)% .* 20% .*non-members.*"), reason);
    assertFalse(closed.reason(Weighting.AMOUNT).contains("non-members"));
  }

  @Test
  void aBystanderWithMuchOutsideMoneyTakesNoRingOffTheList() {
    cycle(RING, 10_000);
    pay(RING + 9, RING, 10_000);
    receiveFromOutside(RING + 9, 5_000_000);
    receiveFromOutside(RING + 1, 25_000);
    payOutside(RING + 4, 25_000);
    Outcome outcome = round();
    assertTrue(IntStream.range(RING, RING + 6).allMatch(member -> isListed(outcome, member)));
    assertFalse(isListed(outcome, RING + 9));
  }

  @Test
  void norDoSmallPayersWhoHaveLessOutsideThanAMemberHas() {
    for (int n = 0; n < RINGS; n++) {
      int first = RING + 6 * n;
      cycle(first, 20_000);
      payOutside(first + random.nextInt(6), random.nextInt(100_000, 170_000));
      for (int payer = 0; payer <= n % 8; payer++) {
        int bystander = HOUSEHOLD + 16 * n + 2 * payer;
        pay(bystander, first + random.nextInt(6), random.nextInt(100, 2000));
        payOutside(bystander, random.nextInt(20_000, 150_000));
        if (random.nextBoolean()) pay(bystander, bystander + 1, random.nextInt(100, 30_000));
      }
    }
    assertEquals(List.of(), unlisted(round(), 6 * RINGS));
  }

  @Test
  void norDoesTheBystanderOfALinkedRing() {
    for (int n = 0; n < 12; n++) pay(RING + n, RING + n / 6 * 6 + (n + 1) % 6, 20_000);
    pay(RING, RING + 6, 10_000);
    pay(HOUSEHOLD, RING + 3, 100);
    payOutside(HOUSEHOLD, 2_000_000);
    pay(HOUSEHOLD + 1, RING + 9, 30_000);
    payOutside(HOUSEHOLD + 1, 1_000_000);
    assertEquals(List.of(), unlisted(round(), 12));
  }

  @Test
  void norDoesALargePayerBesideAnyNumberOfSmallOnes() {
    for (int n = 0; n < 20; n++) {
      int first = RING + 6 * n;
      for (int member = 0; member < 6; member++) {
        pay(first + member, first + (member + 1) % 6, 20_000);
      }
      payOutside(first, 100_000);
      for (int payer = 0; payer <= n; payer++) {
        int bystander = HOUSEHOLD + 20 * n + payer;
        pay(bystander, first + (3 + payer) % 6, payer == 0 ? 21_000 : 10);
        payOutside(bystander, payer == 0 ? 300_000 : 3000);
      }
    }
    assertEquals(List.of(), unlisted(round(), 6 * 20));
  }

  @Test
  void norDoManyTimesMoreHouseholdsThanTheListHasPlaces() {
    for (int first = 100_000; first < 100_000 + 3 * 14_000; first += 3) {
      pay(first, first + 2, 20_000);
      pay(first + 1, first + 2, 20_000);
      receiveFromOutside(first, 60_000);
    }
    cycle(RING, 2000);
    assertTrue(isListed(round(), RING));
    int bytes =
        links.messages().stream()
            .filter(m -> m.topic().equals(Watchlist.SCREEN_TOPIC))
            .mapToInt(m -> m.body().length)
            .sum();
    assertTrue(bytes < 3 * 14_000, bytes + " bytes");
  }

  @Test
  void aFamilyIsNoRingWithoutItsEarnerEither() {
    int[][] payments = {{0, 1, 40}, {1, 2, 20}, {1, 3, 15}, {1, 4, 10}, {2, 3, 10}, {2, 4, 10}};
    for (int[] one : payments) pay(HOUSEHOLD + one[0], HOUSEHOLD + one[1], 100 * one[2]);
    receiveFromOutside(HOUSEHOLD, 30_000);
    payOutside(HOUSEHOLD, 26_000);
    assertFalse(isListed(round(), HOUSEHOLD + 1));
  }

  /** No edge changes, so every night is quiet. */
  @Test
  void aGroupLeavesAndRejoinsTheListByItsPaymentsWithNonMembersAlone() {
    cycle(RING, 10_000);
    String id = round().trails().getFirst().id();
    payOutside(RING + 1, 500_000);
    assertFalse(round().trails().stream().anyMatch(trail -> trail.id().equals(id)));
    payOutside(RING + 1, -500_000);
    assertEquals(id, round().trails().getFirst().id());
  }

  @Test
  void oneTotalLeavesItsBankAsCoarseAsAnEdgeAndOtherBanksAreNotAsked() {
    cycle(RING, 10_000);
    payOutside(RING, 12_345);
    assertEquals(WeightCode.round(12_345), round().candidates().getFirst().nonMembers(), 50);
    List<Switchboard.Message> screen =
        links.messages().stream().filter(m -> m.topic().equals(Watchlist.SCREEN_TOPIC)).toList();
    assertEquals(2, screen.size());
    int tallies =
        Watchlist.decode(bodyFrom(BANKS.size(), screen), tables.getFirst().size()).tallies();
    TallySums sums = new TallySums(1);
    sums.add(bodyFrom(0, screen), new int[tallies]);
    assertEquals(WeightCode.round(12_345), sums.nonMembers(0), 50);
  }

  /** No edge of the graph changes here either. */
  @Test
  void paymentsWithABankThatHasLeftAreWithANonMember() {
    cycle(RING, 10_000);
    assertEquals(0, round().candidates().getFirst().nonMembers());
    ledgers.getFirst().add(LEFT, "employer", "a", "n" + RING, "10000");
    assertEquals(10_000, round().candidates().getFirst().nonMembers(), 2000);
    ledgers.getFirst().add("a", "n" + RING, LEFT, "landlord", "25000");
    payOutside(RING, -5000);
    assertEquals(30_000, round().candidates().getFirst().nonMembers(), 0.005 * 30_000);
  }

  private static byte[] bodyFrom(int site, List<Switchboard.Message> messages) {
    return messages.stream().filter(m -> m.from() == site).findFirst().orElseThrow().body();
  }

  /** The households, and the rings. */
  private List<Long> listed(Outcome outcome) {
    return List.of(
        IntStream.range(0, HOUSEHOLDS)
            .filter(n -> isListed(outcome, HOUSEHOLD + 4 * n + 2))
            .count(),
        IntStream.range(0, RINGS).filter(n -> isListed(outcome, RING + 6 * n)).count());
  }

  private List<Integer> unlisted(Outcome outcome, int members) {
    return IntStream.range(RING, RING + members)
        .filter(member -> !isListed(outcome, member))
        .boxed()
        .toList();
  }

  private boolean isListed(Outcome outcome, int account) {
    return tables
        .get(account % 4)
        .find("n" + account)
        .flatMap(label -> outcome.rankOf(label.candidate()))
        .isPresent();
  }

  private int[] labels() {
    return IntStream.range(0, RING + 6 * RINGS)
        .map(n -> tables.get(n % 4).clusterOf(("n" + n).getBytes(UTF_8)))
        .toArray();
  }

  private void cycle(int first, double amount) {
    IntStream.range(0, 6).forEach(n -> pay(first + n, first + (n + 1) % 6, amount));
    pay(first, random.nextInt(TOWNS * TOWN), 20);
  }

  private void pay(int payer, int payee, double amount) {
    ledgers.get(payer % 4).add(bank(payer), "n" + payer, bank(payee), "n" + payee, cents(amount));
  }

  private void payOutside(int payer, double amount) {
    ledgers.get(payer % 4).add(bank(payer), "n" + payer, "elsewhere", "landlord", cents(amount));
  }

  private void receiveFromOutside(int payee, double amount) {
    ledgers.get(payee % 4).add("elsewhere", "employer", bank(payee), "n" + payee, cents(amount));
  }

  private static String bank(int account) {
    return BANKS.get(account % 4);
  }

  private static String cents(double amount) {
    return String.format(Locale.ROOT, "%.2f", amount);
  }

  private Outcome round() {
    RoundSpec spec =
        new RoundSpec(++rounds, TOWNS, 0.5, 1, Method.MULTILEVEL, BANKS, false, Weighting.AMOUNT);
    InProcessRound round =
        new InProcessRound(
            spec, ledgers.stream().map(LocalLedger::cut).toList(), _ -> Progress.NONE);
    links = new Switchboard();
    last = (last == null ? round : round.after(last)).attempt(links, site -> 1 + (site + 1) % 3);
    tables = last.banks().stream().map(bank -> LabelTable.of(bank.labelTable())).toList();
    return Outcome.decode(last.hub().outcome());
  }
}
