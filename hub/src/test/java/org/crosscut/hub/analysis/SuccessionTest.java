package org.crosscut.hub.analysis;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.crosscut.protocol.flows.FlowList;
import org.crosscut.protocol.outcome.Candidate;
import org.crosscut.protocol.outcome.ClusterTable;
import org.crosscut.protocol.outcome.Flow;
import org.crosscut.protocol.outcome.FlowTable;
import org.crosscut.protocol.outcome.Lineage;
import org.crosscut.protocol.outcome.Listing;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.protocol.outcome.Trail;
import org.crosscut.protocol.wire.ClusterSums;
import org.crosscut.protocol.wire.RingOverlaps;
import org.junit.jupiter.api.Test;

/** One bank, whose rings are disjoint and keep three members for good. A ring is a number here. */
class SuccessionTest {
  private static final int ACCOUNTS = 1000;
  private static final int PLACES = Shortlist.places(ACCOUNTS);
  private static final ClusterTable TABLE =
      ClusterTable.of(
          1, List.of(ClusterSums.ofAll(new int[] {ACCOUNTS}, new double[] {1}, new double[] {0})));

  private final Map<String, Integer> ringOfId = new HashMap<>();
  private Outcome last = new Outcome(1, 1, TABLE, List.of(), Lineage.none(1), List.of(), List.of());

  @Test
  void strongRingsOutlastNightsOfWeakOnesInAMemoryThatIsBounded() {
    Random random = new Random(1);
    Map<Integer, String> idOfRing = new HashMap<>();
    for (int night = 1; night <= 60; night++) {
      List<Integer> listed = new ArrayList<>();
      IntStream.range(0, 10).filter(_ -> random.nextInt(4) == 0).forEach(listed::add);
      int strong = listed.size();
      for (int weak = strong; weak < PLACES; weak++) listed.add(night * PLACES + weak);
      round(listed);
      for (int place = 0; place < strong; place++) {
        String id = last.trails().get(place).id();
        assertEquals(idOfRing.computeIfAbsent(listed.get(place), _ -> id), id);
      }
      assertTrue(last.unlisted().size() <= 2 * PLACES);
      assertEquals(
          last.known().size(), last.known().stream().map(r -> r.trail().id()).distinct().count());
    }
    assertEquals(2 * PLACES, last.unlisted().size());
  }

  @Test
  void aRingIsForgottenOnlyAfterManyRounds() {
    round(List.of(7));
    IntStream.range(0, Listing.MOST_MISSED_ROUNDS).forEach(_ -> round(List.of()));
    assertEquals(1, last.unlisted().size());
    round(List.of());
    assertEquals(List.of(), last.unlisted());
  }

  @Test
  void aTownDoesNotTakeTheIdOfARingThatDissolvesInIt() {
    round(List.of(7));
    Trail ring = last.trails().getFirst();
    round(List.of(7), 100);
    assertEquals(Trail.Change.NEW, last.trails().getFirst().change());
    assertEquals(List.of(ring.ownId()), last.trails().getFirst().absorbed());
    round(List.of(7));
    assertEquals(ring.id(), last.trails().getFirst().id());
    assertEquals(List.of(), last.trails().getFirst().absorbed());
  }

  @Test
  void norDoesARingTakeThatOfTheTownThatItComesFrom() {
    round(List.of(7), 100);
    Trail town = last.trails().getFirst();
    round(List.of(7));
    assertEquals(Trail.Change.NEW, last.trails().getFirst().change());
    assertEquals(town.ownId(), last.trails().getFirst().splitFrom());
  }

  @Test
  void aBankThatLeavesTakesOnlyItsOwnMembersAlong() {
    Trail.Night night = new Trail.Night(1, null);
    Candidate was =
        new Candidate(0, List.of(1L, 4L, 0L), 6, 0, 0, 6, 1, 3, 0, Candidate.FoundAs.HIDDEN);
    Outcome earlier =
        new Outcome(
            1, 1, TABLE, List.of(was), Lineage.none(1), List.of(Trail.begin(night, 1)), List.of());
    // The last bank is no witness, and has gained three members.
    Candidate is = new Candidate(0, List.of(4L, 3L), 6, 0, 0, 6, 1, 3, 0, Candidate.FoundAs.HIDDEN);
    List<RingOverlaps> told =
        List.of(
            new RingOverlaps(1, new int[0], List.of(new RingOverlaps.Cell(0, 0, 4)), List.of()),
            new RingOverlaps(0, new int[0], List.of(), List.of()));
    Outcome seen = earlier.among(List.of("a", "b", "c"), List.of("b", "c"));
    Trail next = Succession.of(night, List.of(is), seen, told, ACCOUNTS).trails().getFirst();
    assertEquals(List.of(3, 1), List.of(next.joined(), next.left()));
  }

  @Test
  void aRingIsNotSteadyOnTheWordOfABankThatHasLostItsMembers() {
    Trail.Night night = new Trail.Night(1, null);
    Candidate ring =
        new Candidate(0, List.of(4L, 4L), 6, 0, 0, 6, 1, 3, 0, Candidate.FoundAs.HIDDEN);
    Outcome earlier =
        new Outcome(
            1, 1, TABLE, List.of(ring), Lineage.none(1), List.of(Trail.begin(night, 1)), List.of());
    List<RingOverlaps> told =
        List.of(
            told(new RingOverlaps.Cell(0, 0, 4)),
            new RingOverlaps(0, new int[0], List.of(), List.of()));
    Trail next = Succession.of(night, List.of(ring), earlier, told, ACCOUNTS).trails().getFirst();
    assertEquals(List.of(Trail.Change.CHANGED, 1), List.of(next.change(), next.revision()));
  }

  @Test
  void aFlowThatDropsOutDoesNotMergeIntoOneThatItHasAlwaysOverlapped() {
    Trail.Night night = new Trail.Night(1, null);
    Flow strong = new Flow(FlowList.MAIN, Flow.Shape.CHAIN, List.of(5L), 4, 0, 0, 9);
    Flow weak = new Flow(FlowList.BUSY, Flow.Shape.CHAIN, List.of(3L), 2, 0, 0, 1);
    FlowTable flows =
        new FlowTable(
            List.of(0),
            List.of(strong, weak),
            List.of(Trail.begin(night, 1), Trail.begin(night, 2)),
            List.of());
    Outcome earlier =
        new Outcome(1, 1, TABLE, List.of(), Lineage.none(1), List.of(), List.of(), flows, null);
    RingOverlaps told = told(new RingOverlaps.Cell(0, 0, 5), new RingOverlaps.Cell(0, 1, 2));
    assertEquals(
        List.of(Trail.begin(night, 1).next(1, 0, 0)),
        Succession.ofFlows(night, List.of(strong), earlier, List.of(told), 10).trails());
  }

  private static RingOverlaps told(RingOverlaps.Cell... cells) {
    return new RingOverlaps(1, new int[0], List.of(cells), List.of());
  }

  private void round(List<Integer> rings) {
    round(rings, 3);
  }

  private void round(List<Integer> rings, long size) {
    List<Candidate> candidates =
        IntStream.range(0, rings.size())
            .mapToObj(
                n -> new Candidate(n, List.of(size), 6, 0, 0, 6, 1, 3, 0, Candidate.FoundAs.HIDDEN))
            .toList();
    List<Listing> known = last.known();
    List<RingOverlaps.Cell> cells =
        IntStream.range(0, known.size())
            .mapToObj(at ->
                new RingOverlaps.Cell(
                    rings.indexOf(ringOfId.get(known.get(at).trail().id())), at, 3))
            .filter(cell -> cell.group() >= 0)
            .toList();
    Succession.Rings next =
        Succession.of(
            new Trail.Night(last.round() + 1, null),
            candidates,
            last,
            List.of(new RingOverlaps(last.round(), new int[0], cells, List.of())),
            ACCOUNTS);
    Outcome made =
        new Outcome(
            last.round() + 1,
            1,
            TABLE,
            candidates,
            Lineage.none(1),
            next.trails(),
            next.unlisted());
    last = Outcome.decode(made.encode());
    assertEquals(made.known(), last.known());
    IntStream.range(0, rings.size())
        .forEach(n -> ringOfId.put(last.trails().get(n).id(), rings.get(n)));
  }
}
