package org.crosscut.site.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.site.NodeConfig.Member;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LineupTest {
  private static final Member A = voter("a", "one", null);
  private static final Member B = voter("b", "one", null);
  private static final Member C = voter("c", "one", null);

  private static Member voter(String name, String host, @Nullable String machine) {
    return new Member(name, host, machine, true, 1, 2, 3);
  }

  @Test
  void onOneMachineOneFollowerComputesAndAPreparedOneComesFirst() {
    Lineup lineup = new Lineup(List.of(A, B, C), A, true);
    assertEquals(1, lineup.ranks(9));
    assertFalse(lineup.indispensable());
    assertEquals(List.of("b"), lineup.team(List.of(B, C), List.of(), 3));
    assertEquals(List.of("c"), lineup.team(List.of(B, C), List.of(C), 3));
    assertEquals(List.of("b"), lineup.team(List.of(B), List.of(C), 3));
    assertEquals(List.of("a"), lineup.team(List.of(), List.of(C), 3));
  }

  @Test
  void aPreparedVoterThatComesToLeadGoesOnComputingUnlessItHasClients() {
    List<Member> all = List.of(A, B, C);
    assertEquals(List.of("a"), new Lineup(all, A, false).team(List.of(B, C), List.of(A), 3));
    assertEquals(List.of(), new Lineup(all, A, false).choose(List.of(B, C), List.of(A)));
    assertEquals(List.of("b"), new Lineup(all, A, true).team(List.of(B, C), List.of(A), 3));
  }

  @Test
  void votersOnMachinesOfTheirOwnAllComputeUnderTheLeader() {
    Member d = voter("d", "two", null);
    Member e = voter("e", "one", "another");
    Lineup lineup = new Lineup(List.of(A, d, e), d, false);
    assertEquals(3, lineup.ranks(1));
    assertTrue(lineup.indispensable());
    assertEquals(List.of("d", "a", "e"), lineup.team(List.of(A, e), List.of(A, e), 3));
  }

  @Test
  void aLeaderWithClientsComputesOnlyWhileAFollowerIsMissing() {
    Member d = voter("d", "two", null);
    Member e = voter("e", "three", null);
    Lineup lineup = new Lineup(List.of(A, d, e), d, true);
    assertEquals(2, lineup.ranks(1));
    assertEquals(2, lineup.ranks(9));
    assertEquals(List.of("a", "e"), lineup.team(List.of(A, e), List.of(), 2));
    assertEquals(List.of("d", "e"), lineup.team(List.of(e), List.of(), 2));
    assertEquals(List.of("d", "a", "e"), lineup.team(List.of(A, e), List.of(), 10));
    assertEquals(1, new Lineup(List.of(d), d, true).ranks(9));
  }

  @Test
  void besideManyWorkersOnlyTheFirstRankIsAVoter() {
    Member d = voter("d", "two", null);
    List<Member> others = new ArrayList<>(List.of(d));
    IntStream.range(0, 16).forEach(n -> others.add(new Member("w" + n, "w", null, false, 1, 2, 3)));
    Lineup lineup = new Lineup(Stream.concat(Stream.of(A), others.stream()).toList(), A, true);
    assertEquals(List.of("a", "w0", "w1"), lineup.team(others, List.of(d), 3));
    assertEquals(List.of("a", "d", "w0"), lineup.team(others.subList(0, 16), List.of(d), 3));
  }

  @Test
  void aWorkerTakesARankWhereverItRunsButNeverTheFirst() {
    Member worker = new Member("w", "one", null, false, 1, 2, 3);
    Member d = voter("d", "two", null);
    Member e = voter("e", "two", null);
    List<Member> members = List.of(worker, A, B, d, e);
    Lineup lineup = new Lineup(members, A, true);
    assertEquals(3, lineup.ranks(9));
    assertTrue(new Lineup(members, worker, true).indispensable());
    assertEquals(List.of("b", "w", "e"), lineup.team(List.of(worker, B, d, e), List.of(e), 9));
    assertEquals(List.of("a", "w"), lineup.team(List.of(worker, d, e), List.of(), 2));
  }
}
