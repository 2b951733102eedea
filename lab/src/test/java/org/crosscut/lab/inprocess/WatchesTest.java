package org.crosscut.lab.inprocess;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.crosscut.bank.flows.FlowCase;
import org.crosscut.bank.flows.FlowFile;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.Weeks;
import org.crosscut.node.inprocess.Switchboard;
import org.crosscut.protocol.flows.FlowLinks;
import org.crosscut.protocol.flows.FlowList;
import org.crosscut.protocol.outcome.Flow;
import org.crosscut.protocol.outcome.FlowTable;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.protocol.outcome.Trail;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The flows around watched accounts. */
class WatchesTest extends FlowRounds {
  @Test
  void aWatchedAccountHasItsFlowListedHoweverWeak() {
    List<Integer> chain = List.of(7000, next(7100, weeks.bank(7000)), 7900);
    weeks.pay(chain.get(0), chain.get(1), 60, LAST_DAY - 9);
    weeks.pay(chain.get(1), chain.get(2), 58, LAST_DAY - 7);
    round();
    assertEquals(0, rankOf(chain));

    int bank = weeks.bank(chain.getFirst());
    watchlists = at -> at == bank ? List.of(ids(chain).getFirst(), "nobody") : List.of();
    FlowTable table = round();
    assertLeadsAlong(around(chain.getFirst(), table), chain, Set.of(60.0, 58.0));
    assertEquals(
        List.of(FlowList.WATCHED),
        file(bank).watchedFlows().flows().stream().map(Flow::list).toList());

    watchlists = _ -> ids(IntStream.range(0, 400).boxed().toList());
    round();
    assertTrue(pairsAtHub() <= ACCOUNTS / 50, pairsAtHub() + " pairs");
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 20})
  void fullWatchlistsChangeNothingAtTheHubAndEachAccountHasItsLargestPaymentFirst(int count) {
    banks = IntStream.range(0, count).mapToObj(bank -> "bank" + bank).toList();
    weeks = Weeks.crossing(ACCOUNTS, count, 5);
    IntStream.range(0, 300).forEach(a -> weeks.pay(a, 4000 + a, 1e7 + a, LAST_DAY - a % 20));
    FlowTable before = round();
    Predicate<Switchboard.Message> isShared =
        m -> m.kind().equals(FlowLinks.TOPIC) || m.kind().equals(Outcome.TOPIC);
    Map<String, ByteBuffer> shared = bodies(links, isShared);

    last = null;
    rounds = 0;
    watchlists = _ -> ids(IntStream.range(0, 300).boxed().toList());
    round();
    assertEquals(shared, bodies(links, isShared));
    int overQuota = 0;
    for (int account = 0; account < 300; account++) {
      BigDecimal paid = BigDecimal.valueOf(10_000_000 + account);
      assertTrue(
          around(account, before).arrows().getFirst().payments().stream()
              .anyMatch(p -> p.amount().compareTo(paid) >= 0));
      String omitted =
          file(weeks.bank(account)).omittedAround(Dataset.accountName(account)).orElse("");
      if (omitted.contains("quota")) overQuota++;
    }
    assertTrue(overQuota > 200, overQuota + " say that the quota has cut them");
  }

  /** Most of a bank pays one watched account, and the other's payments are the smallest of all. */
  @Test
  void aTinyCycleIsFollowedThroughEveryBankBesideAWatchedGiant() {
    int first = 7000;
    int giant =
        IntStream.range(0, ACCOUNTS)
            .filter(a -> weeks.bank(a) == weeks.bank(first))
            .findFirst()
            .orElseThrow();
    IntStream.range(100, 6000)
        .forEach(payer -> weeks.pay(payer, giant, 500, LAST_DAY - payer % 20));
    List<Integer> ring = cycle(first, 0.02, LAST_DAY - 10);
    watchlists = _ -> ids(List.of(giant, ring.get(2)));
    FlowTable table = round();

    assertLeadsAlong(around(ring.get(2), table), ring.subList(2, 6), Set.of(0.02));
    String omitted =
        file(weeks.bank(giant)).omittedAround(Dataset.accountName(giant)).orElseThrow();
    assertTrue(omitted.startsWith("Only the 16 largest"), omitted);
  }

  @Test
  void anAccountThatIsReachedTwiceIsOneNodeOfAWatchedFlow() {
    int first = 7000;
    int left = next(7100, weeks.bank(first));
    int right = next(7200, weeks.bank(first), weeks.bank(left));
    int sink = next(7300, weeks.bank(first), weeks.bank(left), weeks.bank(right));
    watchlists = _ -> ids(List.of(first));
    FlowCase before = around(first, round());
    for (int middle : List.of(left, right)) {
      weeks.pay(first, middle, 1e8, LAST_DAY - 3);
      weeks.pay(middle, sink, 1e8, LAST_DAY - 2);
    }
    assertEquals(before.nodes().size() + 3, around(first, round()).nodes().size());
    Trail trail = file(weeks.bank(first)).watchedFlows().trails().getFirst();
    assertEquals(List.of(1L, 3, 0), List.of(trail.first().round(), trail.joined(), trail.left()));
  }

  @Test
  void aWatchedCycleWithALinkOverTheQuotaHasEachPaymentOnce() {
    List<Integer> ring = List.of(at(0, 0), at(1, 0), at(2, 0));
    IntStream.range(0, 3)
        .forEach(n -> weeks.pay(ring.get(n), ring.get((n + 1) % 3), 1e8, LAST_DAY - 5 + n));
    List<String> watched = ids(IntStream.range(0, 40).mapToObj(n -> at(0, n)).toList());
    watchlists = _ -> watched;
    FlowCase flow = around(ring.getFirst(), round());
    assertEquals(
        2,
        flow.arrows().stream()
            .flatMap(arrow -> arrow.payments().stream())
            .filter(p -> p.amount().doubleValue() >= 1e8)
            .count());
  }

  @Test
  void laterAndLargerPaymentsOfItsPairsCutNoWatchedChain() {
    List<Integer> chain = List.of(at(0, 0), at(1, 0), at(2, 0), at(3, 0));
    IntStream.range(0, 3)
        .forEach(n -> weeks.pay(chain.get(n), chain.get(n + 1), 1e6, LAST_DAY - 12 + n));
    weeks.pay(chain.get(0), chain.get(1), 1e9, LAST_DAY - 1);
    weeks.pay(chain.get(1), chain.get(2), 1e7, LAST_DAY - 3);
    watchlists = _ -> ids(chain.subList(0, 1));
    assertLeadsAlong(around(chain.getFirst(), round()), chain, Set.of(1e6, 1e9));
  }

  @Test
  void aPayeesOtherPaymentsHideNoOnwardOne() {
    record Scene(int parts, double each, int daysLater, int others, double other, int othersDay) {}
    List<Scene> scenes =
        List.of(
            new Scene(4, 5e9, 1, 9, 3e8, -12),
            new Scene(1, 2e10, 6, 5, 3e8, -12),
            new Scene(1, 1e10, 3, 5, 3e8, -12),
            new Scene(1, 2e10, 1, 70, 2e11, -12),
            new Scene(4, 5e9, 1, 70, 2e11, 1),
            new Scene(4, 5e9, 1, 12, 3e9, -8));
    int day = LAST_DAY - 7;
    int payees = 0;
    for (int n = 0; n < scenes.size(); n++) {
      Scene scene = scenes.get(n);
      weeks.pay(at(0, n), at(1, n), 2e10, day);
      for (int i = 0; i < scene.parts; i++)
        weeks.pay(at(1, n), at(2, payees++), scene.each, day + scene.daysLater);
      for (int i = 0; i < scene.others; i++)
        weeks.pay(at(1, n), at(3, payees++), scene.other, day + scene.othersDay);
    }
    List<Integer> watched = IntStream.range(0, scenes.size()).mapToObj(n -> at(0, n)).toList();
    watchlists = _ -> ids(watched);
    FlowTable atHub = round();
    assertEquals(
        scenes.stream().map(scene -> (long) scene.parts).toList(),
        watched.stream().map(account -> paidByLargestPayee(around(account, atHub))).toList());
  }

  @Test
  void norDoTheyMakeASmallOneItsShareOrUseUpItsAllowance() {
    int day = LAST_DAY - 7;
    IntStream.range(0, 2).forEach(n -> weeks.pay(at(0, n), at(1, n), 2e10, day));
    weeks.pay(at(1, 0), at(2, 0), 8e8, day + 1);
    IntStream.range(0, 12).forEach(n -> weeks.pay(at(1, 0), at(3, n), 3e11, day - 6));
    weeks.pay(at(1, 1), at(2, 1), 2e10, day + 1);
    IntStream.range(20, 40).forEach(n -> weeks.pay(at(1, 1), at(3, n), 5e8, day + 2));
    IntStream.range(10, 14).forEach(n -> weeks.pay(at(2, 1), at(0, n), 5e9, day + 2));
    watchlists = _ -> ids(List.of(at(0, 0), at(0, 1)));
    FlowTable atHub = round();
    assertEquals(0, paidByLargestPayee(around(at(0, 0), atHub)));
    assertEquals(
        4,
        around(at(0, 1), atHub).arrows().stream()
            .flatMap(arrow -> arrow.payments().stream())
            .filter(paid -> paid.amount().doubleValue() == 5e9)
            .count());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aSecondWayToADistantAccountChangesNoMember(int first) {
    weeks.pay(at(0, 0), at(1, 0), 2e10, LAST_DAY - 11);
    IntStream.range(0, 2).forEach(n -> weeks.pay(at(1, 0), at(2, n), 1e10, LAST_DAY - 6));
    weeks.pay(at(2, first), at(2, 2), 1e10, LAST_DAY - 1);
    watchlists = _ -> ids(List.of(at(0, 0)));
    round();
    weeks.pay(at(2, 1 - first), at(2, 2), 1e10, LAST_DAY - 1);
    round();
    assertEquals(0, file(0).watchedFlows().trails().getFirst().joined());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aMulesRunsForOthersHideNoSplit(int daysBetween) {
    for (int run = 0; run < 4; run++) {
      int day = LAST_DAY - 10 + run * daysBetween;
      weeks.pay(run == 0 ? at(0, 0) : at(3, run), at(1, 0), 4e10, day);
      for (int n = 1; n <= 4; n++)
        weeks.pay(at(1, 0), at(run == 0 ? 0 : 2, 4 * run + n), 1e10, day + 1);
    }
    watchlists = _ -> ids(List.of(at(0, 0)));
    assertEquals(4, paymentsOf(1e10, around(at(0, 0), round())));
  }

  @Test
  @KnownBug("over 16 like payments on one day pass for a payday, even if they are a mule's runs")
  void fiveRunsOnOneDayHideNoSplit() {
    for (int run = 0; run < 5; run++) {
      weeks.pay(run == 0 ? at(0, 0) : at(3, run), at(1, 0), 4e10, LAST_DAY - 5);
      for (int n = 0; n < 4; n++) weeks.pay(at(1, 0), at(0, 50 + 4 * run + n), 1e10, LAST_DAY - 4);
    }
    followOnlyTheLargestPayment();
    assertTrue(paymentsOf(1e10, around(at(0, 0), round())) >= 4);
  }

  @Test
  @KnownBug("a split passes for wages beside like payments that a far larger receipt explains")
  void aRunOfAnUnlikeSumHidesNoSplit() {
    splitBesideALargerRun();
    assertTrue(paymentsOf(1e10, around(at(0, 0), round())) >= 4);
  }

  @Test
  void aFlowSaysThatASplitMayBeAmongTooManyLikePayments() {
    splitBesideALargerRun();
    weeks.pay(at(0, 1), at(1, 1), 4e10, LAST_DAY - 5);
    IntStream.range(0, 4).forEach(n -> weeks.pay(at(1, 1), at(0, 90 + n), 1e10, LAST_DAY - 4));
    round();
    assertTrue(omitted().contains("A split may be missing"), omitted());
    String plain = file(0).omittedAround(Dataset.accountName(at(0, 1))).orElse("");
    assertFalse(plain.contains("A split may be missing"), plain);
  }

  private void splitBesideALargerRun() {
    weeks.pay(at(0, 0), at(1, 0), 4e10, LAST_DAY - 8);
    weeks.pay(at(3, 0), at(1, 0), 16e10, LAST_DAY - 5);
    IntStream.range(0, 20)
        .forEach(n -> weeks.pay(at(1, 0), at(0, 50 + n), 1e10, LAST_DAY - (n < 4 ? 7 : 4)));
    followOnlyTheLargestPayment();
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 100})
  void wagesDoNotCrowdOutMoneyThatIsPassedOnLater(int staff) {
    int day = LAST_DAY - 10;
    weeks.pay(at(0, 0), at(1, 0), 4e10, day);
    IntStream.range(0, staff).forEach(n -> weeks.pay(at(1, 0), at(0, 50 + n), 25e8, day + 2));
    weeks.pay(at(1, 0), at(0, 49), 396e8, day + 7);
    followOnlyTheLargestPayment();
    assertEquals(1, paymentsOf(396e8, around(at(0, 0), round())));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void wagesFarBeyondAReceiptAreNoSplitOfIt(boolean isOnePaydayAfterManyReceipts) {
    int day = LAST_DAY - 10;
    int paydays = isOnePaydayAfterManyReceipts ? 1 : 8;
    weeks.pay(at(0, 0), at(1, 0), 4e10, day);
    if (isOnePaydayAfterManyReceipts)
      IntStream.range(0, 7).forEach(n -> weeks.pay(at(3, n), at(1, 0), 4e10, day - n));
    IntStream.range(0, 100)
        .forEach(n -> weeks.pay(at(1, 0), at(0, 50 + n), 25e8, day + n % paydays));
    followOnlyTheLargestPayment();
    assertEquals(0, paymentsOf(25e8, around(at(0, 0), round())));
    assertTrue(omitted().contains("as on a payday"), omitted());
  }

  @Test
  void aLastLargeInstalmentHidesNoSplitOfTheFirstOnes() {
    int day = LAST_DAY - 10;
    IntStream.range(0, 3).forEach(n -> weeks.pay(at(0, 0), at(1, 0), n < 2 ? 9e9 : 22e9, day + n));
    IntStream.range(0, 4).forEach(n -> weeks.pay(at(1, 0), at(0, 50 + n), 45e8, day + 1));
    followOnlyTheLargestPayment();
    assertEquals(4, paymentsOf(45e8, around(at(0, 0), round())));
  }

  @Test
  void testPaymentsHideNoSplitAndNoGather() {
    int day = LAST_DAY - 10;
    weeks.pay(at(0, 0), at(1, 0), 4e10, day);
    weeks.pay(at(1, 1), at(0, 1), 1, day - 1);
    weeks.pay(at(1, 1), at(0, 1), 4e10, day + 1);
    for (int n = 0; n < 4; n++) {
      weeks.pay(at(1, 0), at(0, 10 + n), 1, day - 1);
      weeks.pay(at(1, 0), at(0, 10 + n), 1e10, day + 1);
      weeks.pay(at(0, 20 + n), at(1, 1), 1e10, day);
    }
    watchlists = _ -> ids(List.of(at(0, 0), at(0, 1)));
    FlowTable atHub = round();
    assertEquals(4, paymentsOf(1e10, around(at(0, 0), atHub)));
    assertEquals(4, paymentsOf(1e10, around(at(0, 1), atHub)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void deadEndsLeaveTheirAllowanceToOthersAndAFlowSaysWhenItIsUsedUp(int mulesBank) {
    int day = LAST_DAY - 10;
    int mule = at(mulesBank, 50);
    weeks.pay(at(0, 0), mule, 4e10, day);
    IntStream.range(0, 4).forEach(n -> weeks.pay(mule, at(2 + n % 2, n), 1e10, day + 1));
    IntStream.range(0, 20)
        .forEach(n -> weeks.pay(n < 6 ? at(2, 0) : at(3, 1), at(0, 100 + n), 1e9, day + 2));
    followOnlyTheLargestPayment();
    assertEquals(20, paymentsOf(1e9, around(at(0, 0), round())));
    assertFalse(omitted().contains("at most 24"), omitted());

    weeks.pay(at(3, 1), at(0, 120), 1e9, day + 2);
    assertEquals(20, paymentsOf(1e9, around(at(0, 0), round())));
    assertTrue(omitted().contains("at most 24"), omitted());
  }

  @Test
  void aFlowSaysThatAnAccountHasMoreOnwardPaymentsThanItShows() {
    weeks.pay(at(0, 0), at(1, 0), 17e9, LAST_DAY - 5);
    IntStream.range(0, 17).forEach(n -> weeks.pay(at(1, 0), at(2, n), 1e9, LAST_DAY - 4));
    followOnlyTheLargestPayment();
    assertEquals(16, paidByLargestPayee(around(at(0, 0), round())));
    assertTrue(omitted().contains("16 at one account"), omitted());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFlowSaysThatTheNextBankDidNotConfirmAnOnwardPayment(boolean takesPart) {
    int payee = at(2, 0);
    weeks.pay(at(0, 0), at(1, 0), 1e10, LAST_DAY - 5);
    weeks.pay(at(1, 0), payee, 1e10, LAST_DAY - 4);
    followOnlyTheLargestPayment();
    List<String> watched = watchlists.apply(0);
    if (takesPart) isSent = (bank, p) -> bank != 2 || p.payee() != payee;
    else watchlists = bank -> bank == 2 ? null : watched;
    assertEquals(0, paidByLargestPayee(around(at(0, 0), round())));
    assertTrue(omitted().contains("the next bank"), omitted());
  }

  @Test
  void aChainThatClosesIntoACycleOrOpensKeepsItsMembers() {
    for (int n = 0; n < 2; n++) {
      weeks.pay(at(0, n), at(1, n), 1e10, LAST_DAY - 5);
      weeks.pay(at(1, n), at(2, n), 1e10, LAST_DAY - 4);
    }
    weeks.pay(at(2, 1), at(0, 1), 9e9, LAST_DAY - 3);
    followOnlyTheLargestPayment();
    round();
    weeks.pay(at(2, 0), at(0, 0), 9e9, LAST_DAY - 3);
    weeks.pay(at(2, 1), at(0, 1), -9e9, LAST_DAY - 3);
    round();
    assertEquals(
        List.of(0, 0),
        file(0).watchedFlows().trails().stream().limit(2).map(t -> t.joined() + t.left()).toList());
  }

  @Test
  @KnownBug("a distant account that only other pairs now reach counts as left and joined")
  void aDistantAccountStaysAMemberWhenOnlyAnotherPairLeadsToIt() {
    weeks.pay(at(0, 0), at(1, 0), 2e10, LAST_DAY - 5);
    IntStream.range(0, 2).forEach(n -> weeks.pay(at(1, 0), at(2, n), 1e10, LAST_DAY - 4));
    weeks.pay(at(2, 0), at(3, 0), 1e10, LAST_DAY - 3);
    followOnlyTheLargestPayment();
    round();
    weeks.pay(at(2, 0), at(3, 0), -1e10, LAST_DAY - 3);
    weeks.pay(at(2, 1), at(3, 0), 1e10, LAST_DAY - 3);
    round();
    assertEquals(0, file(0).watchedFlows().trails().getFirst().joined());
  }

  @Test
  @KnownBug("the banks that a watched account deals with can tell that it is watched")
  void aCounterpartysBankHearsTheSameWhetherOrNotAnAccountIsWatched() {
    weeks.pay(at(0, 0), at(1, 0), 1e10, LAST_DAY - 5);
    Predicate<Switchboard.Message> isHeard = m -> isOfFlows(m) && m.from() == 0 && m.to() == 1;
    round();
    Map<String, ByteBuffer> unwatched = bodies(links, isHeard);
    last = null;
    rounds = 0;
    watchlists = _ -> ids(List.of(at(0, 0)));
    round();
    assertEquals(unwatched, bodies(links, isHeard));
  }

  /** Of each of the first bank's first accounts, since together they use up its quota. */
  private void followOnlyTheLargestPayment() {
    IntStream.range(2, 40).forEach(n -> weeks.pay(at(0, n), at(1, 200 + n), 1e7, LAST_DAY - 5));
    List<String> watched = ids(IntStream.range(0, 40).mapToObj(n -> at(0, n)).toList());
    watchlists = _ -> watched;
  }

  private String omitted() {
    return file(0).omittedAround(Dataset.accountName(at(0, 0))).orElse("");
  }

  private static long paymentsOf(double amount, FlowCase flow) {
    return flow.arrows().stream()
        .flatMap(arrow -> arrow.payments().stream())
        .filter(paid -> paid.amount().doubleValue() == amount)
        .count();
  }

  private static long paidByLargestPayee(FlowCase flow) {
    int payee = flow.arrows().getFirst().to();
    return flow.arrows().stream().filter(arrow -> arrow.from() == payee).count();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aWatchedFlowChangesWhenAMulesPayeeIsReplacedAndOnlyThen(int mulesBank) {
    int mule = at(mulesBank, 1);
    weeks.pay(at(0, 0), mule, 1e8, LAST_DAY - 5);
    weeks.pay(mule, at(1, 0), 1e8, LAST_DAY - 4);
    watchlists = _ -> ids(List.of(at(0, 0)));
    round();
    round();
    assertEquals(0, file(0).watchedFlows().trails().getFirst().joined());
    weeks.pay(mule, at(1, 0), -1e8, LAST_DAY - 4);
    weeks.pay(mule, at(1, 1), 1e8, LAST_DAY - 4);
    round();
    Trail trail = file(0).watchedFlows().trails().getFirst();
    assertEquals(List.of(1, 1), List.of(trail.joined(), trail.left()));
  }

  @Test
  void aBankShowsAWatcherNoUnlikePaymentAndNoMorePairsThanTheHubMayGet() {
    List<Integer> watched = IntStream.range(0, 5).mapToObj(n -> at(0, n)).toList();
    watchlists = _ -> ids(watched);
    // These use up the watcher's quota, so nothing else is followed.
    IntStream.range(0, 15).forEach(n -> weeks.pay(at(0, n % 5), at(1, n), 1e7, LAST_DAY - 5));
    IntStream.range(0, 15).forEach(n -> weeks.pay(at(1, n), at(2, n), 8e7, LAST_DAY - 4));
    assertEquals(0, foreignPairs(watched, round()));

    IntStream.range(15, 165).forEach(n -> weeks.pay(at(1, n % 15), at(2, n), 1e7, LAST_DAY - 4));
    long shown = foreignPairs(watched, round());
    assertTrue(shown > 0 && shown <= accountsAt(1).count() / 50, shown + " pairs");
    String omitted = file(0).omittedAround(ids(watched).getFirst()).orElseThrow();
    assertTrue(omitted.contains("another bank"), omitted);
  }

  @Test
  void anotherBanksWatchesUseUpNoQuotaAtTheFarEndOfAFlow() {
    List<Integer> chain = List.of(at(3, 0), at(1, 0), at(2, 0));
    weeks.pay(chain.get(0), chain.get(1), 1e10, LAST_DAY - 5);
    weeks.pay(chain.get(1), chain.get(2), 1e10, LAST_DAY - 4);
    IntStream.range(0, 16)
        .forEach(n -> weeks.pay(chain.get(2), at(2, 100 + n), 1e10, LAST_DAY - 3));
    for (int n = 1; n <= 8; n++) {
      weeks.pay(at(0, n), at(1, n), 1e10, LAST_DAY - 5);
      weeks.pay(at(1, n), at(2, n), 1e10, LAST_DAY - 4);
      for (int i = 0; i < 16; i++) weeks.pay(at(2, n), at(2, 100 + 16 * n + i), 1e10, LAST_DAY - 3);
    }
    List<Integer> others = IntStream.rangeClosed(1, 8).mapToObj(n -> at(0, n)).toList();
    watchlists = bank -> ids(bank == 0 ? others : bank == 3 ? chain.subList(0, 1) : List.of());
    long shown = foreignPairs(chain.subList(0, 1), round());
    assertTrue(shown >= 17, shown + " pairs");
  }

  private long foreignPairs(List<Integer> watched, FlowTable atHub) {
    return watched.stream()
        .flatMap(account -> around(account, atHub).arrows().stream())
        .filter(arrow -> arrow.payments().isEmpty())
        .count();
  }

  /** The last first. */
  private IntStream accountsAt(int bank) {
    return IntStream.range(0, ACCOUNTS)
        .map(a -> ACCOUNTS - 1 - a)
        .filter(a -> weeks.bank(a) == bank);
  }

  private int at(int bank, int place) {
    return accountsAt(bank).skip(place).findFirst().orElseThrow();
  }

  /** Other banks' accounts have no names, so this goes by their banks and the known amounts. */
  private void assertLeadsAlong(FlowCase flow, List<Integer> path, Set<Double> amounts) {
    List<Integer> reached = List.of(0);
    for (int account : path.subList(1, path.size())) {
      List<Integer> from = reached;
      reached =
          flow.arrows().stream()
              .filter(arrow -> from.contains(arrow.from()))
              .filter(arrow ->
                  arrow.payments().stream()
                      .allMatch(p -> amounts.contains(p.amount().doubleValue())))
              .map(FlowCase.Arrow::to)
              .filter(node -> flow.nodes().get(node).bank().equals(banks.get(weeks.bank(account))))
              .toList();
    }
    assertEquals(1, reached.size());
  }

  /** A watched account's own flow. */
  private FlowCase around(int account, FlowTable atHub) {
    FlowFile file = file(weeks.bank(account));
    String id = Dataset.accountName(account);
    return file.ranksWith(id)
        .filter(rank -> rank > atHub.flows().size())
        .mapToObj(file::get)
        .filter(flow -> id.equals(flow.nodes().getFirst().account()))
        .findFirst()
        .orElseThrow();
  }
}
