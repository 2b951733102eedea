package org.crosscut.lab.inprocess;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.base.Weighting;
import org.crosscut.ledger.LabelTable;
import org.crosscut.ledger.LabelTable.Label;
import org.crosscut.ledger.LocalLedger;
import org.crosscut.ledger.Ring;
import org.crosscut.ledger.Ring.Sum;
import org.crosscut.node.inprocess.InProcessRound;
import org.crosscut.node.inprocess.InProcessRound.Result;
import org.crosscut.node.inprocess.Switchboard;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.outcome.Candidate;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.protocol.outcome.Trail;
import org.crosscut.testing.KnownBug;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What rounds say of rings, against graphs whose answers are known. Account n is at bank n % 3. */
@Timeout(300)
class RingAnswersTest {
  private static final List<String> BANKS = List.of("a", "b", "c");

  /** The first account beyond the towns. It is at the first bank. */
  private static final int RING = 30_000;

  private final List<LocalLedger> ledgers = new ArrayList<>();
  private final Random random = new Random(1);
  private boolean mirrors = true;
  private @Nullable Result last;
  private List<LabelTable> tables = List.of();
  private long rounds;

  /** By bank, the round whose files it has in place of the last one's, or null if it has none. */
  private final Map<Integer, @Nullable Result> restored = new HashMap<>();

  @BeforeEach
  void open(@TempDir Path folder) {
    BANKS.forEach(
        bank -> ledgers.add(new LocalLedger(folder.resolve(bank), BANKS, ledgers.size())));
  }

  @AfterEach
  void close() {
    ledgers.forEach(LocalLedger::close);
  }

  @Test
  void aReversalOffsetsOnlyItsOwnPairAndARefundIsNoLostPayment() {
    ringBesideTowns();
    pay(RING + 99, RING + 1, -9000);
    pay(RING, RING + 1, 500);
    IntStream.range(0, 3).forEach(_ -> pay(RING, RING + 1, -10));
    round(3);
    Sum sum = new Sum(BigDecimal.valueOf(9470), 2);
    assertEquals(sum, flow(RING, 1).paid());
    assertEquals(sum, flow(RING + 1, 0).received());
  }

  @Test
  void incomeWithoutMirrorsIsUnknownButNoIncomeIsZero() {
    mirrors = false;
    ringBesideTowns();
    round(3);
    assertEquals(Sum.UNKNOWN, flow(RING + 1, 0).received());
    assertEquals(Sum.ZERO, flow(RING + 1, 2).received());
  }

  @Test
  void aRingWithNearlyAllVolumeIsMeasuredAgainstTheRest() {
    double volumeOfTowns = 2 * towns(2, 100, 10, 0.05, 0.5);
    cycle(RING, 6, 2e9);
    IntStream.range(0, 6).forEach(n -> pay(RING + n, n, 50));
    double expected = 300 / (volumeOfTowns + 300);
    assertEquals(expected, round(1).candidates().getFirst().conductance(), 0.02 * expected);
  }

  @Test
  void trianglesThatKeepJustTooLittleAreNotListed() {
    towns(5, 400, 20, 0.05, 0.5);
    for (int ring = 0; ring < 200; ring++) {
      double amount = random.nextInt(300, 2000);
      double keep = ring < 180 ? 0.685 : 0.85;
      cycle(RING + 3 * ring, 3, amount);
      for (int link = 0; link < 30; link++) {
        pay(RING + 3 * ring + link % 3, random.nextInt(2000), 2 * amount * (1 / keep - 1) / 10);
      }
    }
    Outcome outcome = round(5);
    List<Integer> listed =
        IntStream.range(0, 200)
            .filter(ring ->
                outcome
                    .rankOf(label(RING + 3 * ring).candidate())
                    .filter(rank -> outcome.candidates().get(rank - 1).accounts() == 3)
                    .isPresent())
            .boxed()
            .toList();
    assertEquals(IntStream.range(180, 200).boxed().toList(), listed);
  }

  @Test
  void townsAreNotCutIntoSlicesOfTheLargestSize() {
    towns(20, 200, 10, 0.03, 0.5);
    List<Long> sizes = round(20).candidates().stream().map(Candidate::accounts).toList();
    assertEquals(Collections.nCopies(20, 200L), sizes);
  }

  @Test
  void townsOfARingsSizeAreListedWhole() {
    towns(5, 200, 10, 0, 0.1);
    assertEquals(5, round(5).candidates().size());
  }

  @Test
  void aCandidateLiesInThePublishedClusters() {
    towns(200, 15, 4, 0.2, 0);
    Outcome outcome = round(30);
    assertFalse(outcome.candidates().isEmpty());
    for (Candidate candidate : outcome.candidates()) {
      Map<Integer, Long> byCluster =
          tables.stream()
              .flatMap(table -> table.ring(candidate.group()).members().stream())
              .collect(Collectors.groupingBy(Label::cluster, Collectors.counting()));
      long shared = Collections.max(byCluster.values());
      assertEquals(shared, byCluster.get(candidate.cluster()));
      long union =
          candidate.accounts() + outcome.clusters().get(candidate.cluster()).accounts() - shared;
      assertEquals(shared < 0.8 * union, candidate.foundAs() == Candidate.FoundAs.HIDDEN);
    }
  }

  @Test
  void incomeWhoseMirrorIsSlightlyOffIsUnknown() {
    ringBesideTowns();
    for (int end : List.of(RING, RING + 1)) {
      ledgers
          .get(end % 3)
          .add(
              BANKS.get(RING % 3),
              "n" + RING,
              BANKS.get((RING + 1) % 3),
              "n" + (RING + 1),
              end == RING ? "1000.15" : "1000");
    }
    round(3);
    assertEquals(Sum.UNKNOWN, flow(RING + 1, 0).received());
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 1, -500, -1})
  void incomeThatIsPartlyMirroredIsUnknown(int unmirrored) {
    ringBesideTowns();
    mirrors = false;
    pay(RING, RING + 1, unmirrored);
    round(3);
    assertEquals(Sum.UNKNOWN, flow(RING + 1, 0).received());
    assertEquals(new Sum(BigDecimal.valueOf(9000), 1), flow(RING + 2, 1).received());
  }

  @Test
  void whereAllIsMirroredAllIncomeIsKnown() {
    towns(12, 200, 10, 0.02, 0.1);
    List<Ring.Flow> flows =
        round(12).candidates().stream()
            .flatMap(each -> tables.stream().flatMap(t -> t.ring(each.group()).flows().stream()))
            .toList();
    assertTrue(flows.size() > 1000, flows.size() + " flows");
    assertFalse(flows.stream().anyMatch(flow -> flow.received().equals(Sum.UNKNOWN)));
  }

  @Test
  void aMergedIdLeadsToItsHeirAndAPartNamesItsOrigin() {
    ringBesideTowns();
    cycle(RING + 30, 9, 9000);
    cycle(RING + 60, 8, 9000);
    cycle(RING + 90, 4, 9000);
    pay(RING + 60, RING + 90, 9000);
    Outcome first = round(3);
    String small = trail(first, RING).id();
    String whole = trail(first, RING + 90).id();

    IntStream.range(0, 6).forEach(n -> pay(RING + n, RING + 30 + n, 9000));
    pay(RING + 60, RING + 90, -9000);
    Outcome second = round(3);
    assertEquals(whole, trail(second, RING + 60).id());
    assertEquals(whole, String.valueOf(trail(second, RING + 90).splitFrom()));
    assertEquals("[" + small + "]", trail(second, RING).absorbed().toString());
    assertTrue(trail(round(3), RING).answersTo(small));
  }

  @Test
  void idsOutlastRoundsThatDoNotListThem() {
    ringBesideTowns();
    Outcome first = round(3);
    Trail begun = trail(first, RING);
    // Two members join each town. A town that chance gave three would have absorbed the ring.
    IntStream.range(0, 300).forEach(n -> pay(RING + n / 50, n, 1000));
    cycle(RING + 30, 6, 9000);
    for (int night = 0; night < 3; night++) {
      assertFalse(round(3).trails().stream().anyMatch(trail -> trail.id().equals(begun.id())));
    }
    IntStream.range(0, 300).forEach(n -> pay(RING + n / 50, n, -1000));
    pay(RING + 5, RING + 7, 9000);
    pay(RING + 7, RING, 9000);
    Trail back = trail(round(3), RING);
    assertEquals(begun.next(begun.firstRank(), 1, 0).returningFrom(1), back);
    assertEquals(Trail.Change.STEADY, trail(round(3), RING).change());
  }

  /** Its accounts leave the graph meanwhile, and the second bank loses its table. */
  @Test
  void aBankThatHasForgottenARingIsNoWitnessAgainstIt() {
    towns(3, 100, 10, 0.05, 0.5);
    cycle(RING, 6, 9000);
    Trail begun = trail(round(3), RING);
    cycle(RING, 6, -9000);
    round(3);
    restored.put(1, null);
    round(3);
    cycle(RING, 6, 9000);
    assertEquals(begun.next(begun.firstRank(), 0, 0, true).returningFrom(1), trail(round(3), RING));
  }

  /** A stronger ring has moved the others' places since the backup. */
  @Test
  void aRestoredBankIsAWitnessOfRingsThatHaveNotChangedSinceItsBackup() {
    ringBesideTowns();
    cycle(RING + 30, 6, 9000);
    cycle(RING + 60, 6, 9000);
    round(3);
    Result backup = last;
    cycle(RING + 90, 6, 90_000);
    replace(RING + 61, RING + 67);
    round(3);
    restored.put(1, backup);
    replace(RING + 31, RING + 37);
    // It is as at the backup again, but not as in the last round.
    pay(RING + 60, RING + 61, 9000);
    pay(RING + 61, RING + 62, 9000);
    pay(RING + 60, RING + 67, -9000);
    pay(RING + 67, RING + 62, -9000);
    Outcome after = round(3);

    Trail same = trail(after, RING);
    assertEquals(List.of(Trail.Change.STEADY, 0), List.of(same.change(), same.revision()));
    Trail changed = trail(after, RING + 30);
    assertEquals(
        List.of(1, 1, false), List.of(changed.joined(), changed.left(), changed.isUncertain()));
    assertEquals(2, trail(after, RING + 60).revision());
  }

  @Test
  @KnownBug("a restored bank cannot tell that a ring listed since its backup has kept its members")
  void andOfThoseThatWereListedSince() {
    towns(3, 100, 10, 0.05, 0.5);
    round(3);
    Result backup = last;
    cycle(RING, 6, 9000);
    round(3);
    restored.put(1, backup);
    assertEquals(Trail.Change.STEADY, trail(round(3), RING).change());
  }

  /** In a cycle, by another account at the same bank. */
  private void replace(int member, int other) {
    pay(member - 1, member, -9000);
    pay(member, member + 1, -9000);
    pay(member - 1, other, 9000);
    pay(other, member + 1, 9000);
  }

  @Test
  void ringsThatMergeAndPartAgainHaveTheirOwnIdsBack() {
    ringBesideTowns();
    cycle(RING + 30, 6, 9000);
    Outcome first = round(3);
    List<String> ids = List.of(trail(first, RING).id(), trail(first, RING + 30).id());
    IntStream.range(0, 6).forEach(n -> pay(RING + n, RING + 30 + n, 9000));
    round(3);
    assertTrue(ids.stream().allMatch(trail(round(3), RING)::answersTo));
    IntStream.range(0, 6).forEach(n -> pay(RING + n, RING + 30 + n, -9000));
    Outcome last = round(3);
    assertEquals(ids, List.of(trail(last, RING).id(), trail(last, RING + 30).id()));
    assertTrue(last.trails().stream().allMatch(trail -> trail.absorbed().isEmpty()));
  }

  @Test
  void withNoNewTransfersNoCandidateIsNewOrChangedAndANewRingIsStillFound() {
    towns(2, 2000, 10, 0.05, 1.5);
    List<String> ids = round(2).trails().stream().map(Trail::id).toList();
    assertTrue(ids.size() > 10, ids.toString());
    for (int night = 0; night < 2; night++) {
      List<Trail> again = round(2).trails();
      assertEquals(ids, again.stream().map(Trail::id).toList());
      assertEquals(
          List.of(Trail.Change.STEADY), again.stream().map(Trail::change).distinct().toList());
    }
    cycle(RING, 6, 90_000);
    assertEquals(Trail.Change.NEW, trail(round(2), RING).change());
  }

  @Test
  void aTransferBetweenOtherAccountsChangesNoCandidate() {
    towns(2, 2000, 10, 0.05, 1.5);
    List<String> ids = round(2).trails().stream().map(Trail::id).toList();
    assertTrue(ids.size() > 10, ids.toString());
    for (int amount : new int[] {20, -20}) {
      pay(RING, RING + 1, amount);
      List<Trail> trails = round(2).trails();
      long news = trails.stream().filter(trail -> trail.change() != Trail.Change.STEADY).count();
      assertEquals(0, news, "new or changed, of " + trails.size());
      assertEquals(ids, trails.stream().map(Trail::id).toList());
    }
  }

  @Test
  @KnownBug("after a busy night the hub searches a new sample, which weak candidates follow")
  void norDoManyTransfersBetweenOtherAccounts() {
    towns(2, 2000, 10, 0.05, 1.5);
    int listed = round(2).trails().size();
    IntStream.range(0, 5000).forEach(pair -> pay(RING + 2 * pair, RING + 2 * pair + 1, 20));
    long steady = round(2).trails().stream().filter(t -> t.change() == Trail.Change.STEADY).count();
    assertTrue(steady >= 0.9 * listed, steady + " of " + listed);
  }

  @Test
  void onlyCandidatesAtAccountsWithNewTransfersChange() {
    towns(2, 2000, 10, 0.05, 1.5);
    Outcome first = round(2);
    int[] before = ranks(first, 4000);
    int[] active = random.ints(80, 0, 4000).toArray();
    IntStream.range(0, 40).forEach(n -> pay(active[2 * n], active[2 * n + 1], 300));
    Outcome second = round(2);
    Set<Integer> touched = new HashSet<>();
    Arrays.stream(active).forEach(account -> touched.add(before[account]));
    long untouched =
        IntStream.rangeClosed(1, first.candidates().size())
            .filter(r -> !touched.contains(r))
            .count();
    long steady = second.trails().stream().filter(t -> t.change() == Trail.Change.STEADY).count();
    // A few accounts share a checksum with an active one.
    assertTrue(steady >= 0.9 * untouched, steady + " of " + untouched);
    assertTrue(untouched > 40, untouched + " were untouched");
  }

  @Test
  void onAQuietNightARingGainsAndLosesMembers() {
    ringBesideTowns();
    round(3);
    pay(RING + 5, RING + 7, 9000);
    pay(RING + 7, RING, 9000);
    assertEquals(1, trail(round(3), RING + 7).joined());
    pay(RING + 5, RING + 7, -9000);
    pay(RING + 7, RING, -9000);
    assertEquals(1, trail(round(3), RING).left());
  }

  /** The payer is at another bank, which has no edge to the member afterwards. */
  @Test
  void aRingIsFoundOnceItsIncomeFromOutsideIsReversed() {
    towns(3, 100, 10, 0.05, 0.5);
    cycle(RING, 3, 9000);
    pay(1, RING, 1e6);
    IntStream.range(2, 300).forEach(payee -> pay(1, payee, 1e6));
    pay(RING, 0, 20);
    assertEquals(Optional.empty(), round(3).rankOf(label(RING).candidate()));
    pay(1, RING, -1e6);
    assertEquals(Trail.Change.NEW, trail(round(3), RING).change());
  }

  /** Every member keeps its amounts and its payer's bank. Only the other ends change. */
  @Test
  void aRingIsFoundOncePaymentsThroughOtherAccountsAreCorrected() {
    towns(3, 100, 10, 0.05, 0.5);
    IntStream.range(9, 900).forEach(n -> pay(n % 3, n / 3, 1e5));
    payThroughFirstAccounts(9000);
    assertEquals(Optional.empty(), round(3).rankOf(label(RING).candidate()));
    payThroughFirstAccounts(-9000);
    cycle(RING, 6, 9000);
    assertEquals(Trail.Change.NEW, trail(round(3), RING).change());
  }

  private void payThroughFirstAccounts(double amount) {
    for (int n = 0; n < 6; n++) {
      pay(RING + n, n % 3, amount);
      pay(n % 3, RING + (n + 1) % 6, amount);
    }
  }

  /** By account, its candidate's rank, or 0. */
  private int[] ranks(Outcome outcome, int accounts) {
    return IntStream.range(0, accounts)
        .map(account -> outcome.rankOf(label(account).candidate()).orElse(0))
        .toArray();
  }

  private void ringBesideTowns() {
    towns(3, 100, 10, 0.05, 0.5);
    cycle(RING, 6, 9000);
    pay(RING, 0, 20);
  }

  /** Returns the money paid. */
  private double towns(int count, int size, int transfers, double mixing, double spread) {
    double total = 0;
    for (int row = 0; row < count * size * transfers; row++) {
      int payer = row / transfers;
      int payee =
          random.nextDouble() < mixing
              ? random.nextInt(count * size)
              : payer / size * size + random.nextInt(size);
      double amount = Math.ceil(50 * Math.exp(spread * random.nextGaussian()));
      pay(payer, payee, amount);
      total += payer == payee ? 0 : amount;
    }
    return total;
  }

  private void cycle(int first, int size, double amount) {
    IntStream.range(0, size).forEach(n -> pay(first + n, first + (n + 1) % size, amount));
  }

  private void pay(int payer, int payee, double amount) {
    String cents = BigDecimal.valueOf(Math.round(100 * amount), 2).toPlainString();
    for (LocalLedger ledger : mirrors ? ledgers : List.of(ledgers.get(payer % 3))) {
      ledger.add(BANKS.get(payer % 3), "n" + payer, BANKS.get(payee % 3), "n" + payee, cents);
    }
  }

  private Outcome round(int k) {
    RoundSpec spec =
        new RoundSpec(++rounds, k, 0.5, 1, Method.MULTILEVEL, BANKS, false, Weighting.AMOUNT);
    InProcessRound round =
        new InProcessRound(
            spec, ledgers.stream().map(LocalLedger::cut).toList(), _ -> Progress.NONE);
    Result earlier = last;
    if (earlier != null) {
      round
          .after(earlier)
          .after(
              Outcome.decode(earlier.hub().outcome()),
              bank -> restored.getOrDefault(bank, earlier));
    }
    last = round.attempt(new Switchboard(), site -> 1 + site % 2);
    restored.clear();
    tables = last.banks().stream().map(bank -> LabelTable.of(bank.labelTable())).toList();
    return Outcome.decode(last.hub().outcome());
  }

  private Label label(int account) {
    return tables.get(account % 3).find("n" + account).orElseThrow();
  }

  private Trail trail(Outcome outcome, int account) {
    return outcome.rankOf(label(account).candidate()).flatMap(outcome::trail).orElseThrow();
  }

  private Ring.Flow flow(int account, int bank) {
    Ring ring = tables.get(account % 3).ring(label(account).candidate());
    int member = ring.members().indexOf(label(account));
    return ring.flows().stream()
        .filter(f -> f.member() == member && f.bank() == bank)
        .findFirst()
        .orElseThrow();
  }
}
