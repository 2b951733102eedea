package org.crosscut.lab.inprocess;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosscut.bank.flows.FlowCase;
import org.crosscut.lab.generate.Payments;
import org.crosscut.lab.generate.Weeks;
import org.crosscut.node.inprocess.InProcessRound.Result;
import org.crosscut.protocol.flows.FlowLinks;
import org.crosscut.protocol.flows.FlowList;
import org.crosscut.protocol.flows.FlowPeers;
import org.crosscut.protocol.outcome.Flow;
import org.crosscut.protocol.outcome.FlowTable;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.protocol.outcome.Trail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The flows that the hub lists. */
class FlowsTest extends FlowRounds {
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void findsLaunderingAmongOrdinaryAccountsWithinItsQuotas(int seed) {
    weeks = Weeks.crossing(20_000, banks.size(), seed);
    List<Weeks.Pattern> planted = weeks.launder(10, 5000);
    FlowTable table = round();

    List<Weeks.Pattern> found =
        planted.stream()
            .filter(p -> rankOf(p.accounts()) > 0 && rankOf(p.accounts()) <= 15)
            .toList();
    assertTrue(found.size() >= 8, found.size() + " found");
    long named =
        found.stream()
            .filter(p ->
                table.flows().get(rankOf(p.accounts()) - 1).shape().name().equals(p.shape().name()))
            .count();
    assertTrue(named >= found.size() - 2, named + " have their shape");
    assertTrue(pairsAtHub() <= weeks.accounts() / 50, pairsAtHub() + " pairs");
    long bytes =
        links.messages().stream()
            .filter(FlowRounds::isOfFlows)
            .mapToLong(m -> m.body().length)
            .sum();
    assertTrue(bytes < 3L * weeks.accounts(), bytes + " bytes");
  }

  @Test
  void aBankSeesTheWholeShapeAndExactlyItsOwnAccountsAndPayments() {
    List<Integer> ring = cycle(7000, 9000.25, LAST_DAY - 10);
    weeks.pay(ring.get(0), ring.get(1), -0.15, LAST_DAY);
    FlowTable table = round();
    assertEquals(Flow.Shape.CYCLE, table.flows().get(rankOf(ring) - 1).shape());

    Map<List<String>, Map<LocalDate, BigDecimal>> truth = new HashMap<>();
    for (Weeks.Payment p : weeks.payments()) {
      if (p.day() <= LAST_DAY - 21) continue;
      truth
          .computeIfAbsent(ids(List.of(p.payer(), p.payee())), _ -> new HashMap<>())
          .merge(
              Weeks.FIRST_DAY.plusDays(p.day()), BigDecimal.valueOf(p.cents(), 2), BigDecimal::add);
    }
    for (int rank = 1; rank <= table.flows().size(); rank++) {
      Flow flow = table.flows().get(rank - 1);
      String[] ids = new String[(int) flow.accounts()];
      for (int bank = 0; bank < banks.size(); bank++) {
        List<FlowCase.Node> nodes = file(bank).get(rank).nodes();
        assertEquals(flow.accountsByBank().get(bank) == 0 ? 0 : ids.length, nodes.size());
        for (int node = 0; node < nodes.size(); node++) {
          assertEquals(
              nodes.get(node).bank().equals(banks.get(bank)), nodes.get(node).account() != null);
          if (nodes.get(node).account() instanceof String id) ids[node] = id;
        }
      }
      for (int bank = 0; bank < banks.size(); bank++) {
        FlowCase seen = file(bank).get(rank);
        for (FlowCase.Arrow arrow : seen.arrows()) {
          List<String> pair = List.of(ids[arrow.from()], ids[arrow.to()]);
          assertTrue(truth.containsKey(pair), pair + " is no pair");
          assertEquals(
              Collections.disjoint(pair, seen.accounts()) ? Map.of() : truth.get(pair),
              arrow.payments().stream()
                  .collect(Collectors.toMap(FlowCase.Payment::date, p -> p.amount().setScale(2))));
        }
      }
    }
  }

  @Test
  void theSamePaymentsGiveTheSameFlowsUnderOtherPseudonyms() {
    weeks.launder(3, 5000);
    FlowTable first = round();
    Map<String, ByteBuffer> uploads = bodies(links, m -> m.kind().equals(FlowLinks.TOPIC));
    FlowTable second = round();

    assertTrue(first.flows().size() > 3);
    assertEquals(first.flows(), second.flows());
    assertEquals(
        List.of(Trail.Change.STEADY),
        second.trails().stream().map(Trail::change).distinct().toList());
    assertTrue(
        Collections.disjoint(uploads.values(), bodies(links, FlowRounds::isOfFlows).values()));
  }

  @Test
  void anIdLastsWhileAFlowGrowsIsReversedAndComesBack() {
    List<Integer> ring = cycle(7000, 9000, LAST_DAY - 10);
    String id = round().id(rankOf(ring));
    weeks.pay(ring.getLast(), next(7500, weeks.bank(ring.getLast())), 9000, LAST_DAY - 4);
    Trail grown = round().trails().get(rankOf(ring) - 1);
    assertEquals(List.of(id, 1), List.of(Flow.id(grown.ownId()), grown.joined()));

    cycle(7000, -9000, LAST_DAY - 6);
    round();
    assertEquals(0, rankOf(ring));

    cycle(7000, 9000, LAST_DAY - 5);
    FlowTable table = round();
    assertEquals(id, table.id(rankOf(ring)));
    assertEquals(Trail.Change.RETURNED, table.trails().get(rankOf(ring) - 1).change());
  }

  @Test
  void aRingThatHasLongPaidTheSameIsNoFlowButSmallPaymentsAheadHideNone() {
    List<Integer> standing = cycle(7000, 9000, LAST_DAY - 40);
    cycle(7000, 9000, LAST_DAY - 10);
    List<Integer> warmed = cycle(7500, 50, LAST_DAY - 40);
    cycle(7500, 9000, LAST_DAY - 19);
    // Nor does one row that is misdated at each bank move the window.
    IntStream.range(0, 4).forEach(n -> weeks.pay(warmed.get(n), 0, 5, LAST_DAY + 5 + 100 * n));
    round();
    assertEquals(0, rankOf(standing));
    assertEquals(1, rankOf(warmed));
  }

  @Test
  void aBankThatTakesNoPartSaysOnlyThatAndNoLabelDependsOnFlows() {
    weeks.launder(3, 5000);
    round();
    Map<String, ByteBuffer> others =
        bodies(links, m -> !isOfFlows(m) && !m.kind().equals(Outcome.TOPIC));

    watchlists = bank -> bank == 1 ? null : List.of();
    last = null;
    rounds = 0;
    FlowTable table = round();
    assertEquals(others, bodies(links, m -> !isOfFlows(m) && !m.kind().equals(Outcome.TOPIC)));
    assertEquals(
        Set.of("1>4 " + FlowPeers.TOPIC),
        bodies(links, m -> isOfFlows(m) && (m.from() == 1 || m.to() == 1)).keySet());
    assertEquals(List.of(0, 2, 3), table.searched());
    assertFalse(table.flows().isEmpty());
    assertTrue(table.flows().stream().allMatch(flow -> flow.accountsByBank().get(1) == 0));
  }

  @Test
  void aMissingMirrorCostsOnlyItsOwnLink() {
    List<Integer> ring = cycle(7000, 9000, LAST_DAY - 10);
    int first = ring.getFirst();
    isSent = (bank, p) -> bank == weeks.bank(p.payer()) || (p.payee() != first && p.payee() > 3000);
    assertEquals(Flow.Shape.CHAIN, round().flows().get(rankOf(ring) - 1).shape());

    // All of the second bank's mirrors are late.
    isSent = (bank, p) -> bank != 1 || bank == weeks.bank(p.payer());
    weeks.launder(3, 5000);
    round();
    assertNotEquals(0, rankOf(ring));
  }

  @Test
  void aSinglePaymentIsNoChainAlsoWhereAnEarlierReleaseStoredIt() {
    Flow lone = new Flow(FlowList.WATCHED, Flow.Shape.CHAIN, List.of(1L, 1L), 1, 1, 0, 0);
    assertEquals("pair", lone.shape().toString());
    assertFalse(lone.reason().contains("chain"));
  }

  @Test
  void idsOutlastARoundWithoutTheSearch() {
    weeks = Weeks.crossing(2000, banks.size(), 1);
    List<Integer> ring = cycle(1500, 9000, LAST_DAY - 10);
    String id = round().id(rankOf(ring));
    watchlists = _ -> null;
    round();
    watchlists = _ -> List.of();
    assertEquals(id, round().id(rankOf(ring)));
  }

  @Test
  void aFlowStaysSteadyWhenABankIsRestoredFromAnEarlierRound() {
    weeks = Weeks.crossing(2000, banks.size(), 1);
    List<Integer> ring = cycle(1500, 9000, LAST_DAY - 10);
    round();
    Result backup = Objects.requireNonNull(last);
    round();
    restored.put(weeks.bank(ring.getFirst()), backup);
    assertEquals(Trail.Change.STEADY, round().trails().get(rankOf(ring) - 1).change());
  }

  @Test
  void aFanInHasThePayersAtItsOwnBankToo() {
    weeks = Weeks.of(new Payments(ACCOUNTS, 60_000, 8, 1).banks(banks.size()).build());
    int collector = 3002;
    List<Integer> payers = new ArrayList<>();
    for (boolean isInner : List.of(true, false)) {
      IntStream.range(100, ACCOUNTS)
          .filter(a -> a % 97 == 2 && (weeks.bank(a) == weeks.bank(collector)) == isInner)
          .limit(isInner ? 4 : 5)
          .forEach(payers::add);
    }
    payers.forEach(
        payer -> weeks.pay(payer, collector, 9000 + payer % 10, LAST_DAY - 7 + payer % 2));
    round();
    List<String> members = members(rankOf(payers));
    assertTrue(members.containsAll(ids(payers)), members + " lack some of " + ids(payers));
  }

  @Test
  void noMessageDependsOnTheRanks() {
    weeks.launder(3, 5000);
    round();
    Map<String, ByteBuffer> alone = bodies(links, FlowRounds::isOfFlows);
    last = null;
    rounds = 0;
    round(3);
    assertEquals(alone, bodies(links, FlowRounds::isOfFlows));
  }

  @Test
  void ofManySmallBanksEachTalksToFew() {
    banks = IntStream.range(0, 40).mapToObj(bank -> "bank" + bank).toList();
    weeks = Weeks.crossing(ACCOUNTS, banks.size(), 1);
    List<Integer> ring = cycle(7000, 9000, LAST_DAY - 10);
    round();
    assertEquals(1, rankOf(ring));
    assertTrue(bodies(links, m -> m.kind().equals("flow-names")).size() <= 2 * 8 * banks.size());
  }
}
