package org.crosscut.site.team;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.team.Lineup.Candidate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LineupTest {
  private static final long ROOM = 900 << 20;
  private static final Member A = voter("a", "one", null);
  private static final Member B = voter("b", "one", null);
  private static final Member C = voter("c", "one", null);
  private static final Member D = voter("d", "two", null);
  private static final Member E = voter("e", "three", null);

  private static Member voter(String name, String host, @Nullable String machine) {
    return new Member(name, host, machine, true, 1, 2, 3);
  }

  private static List<Member> withWorkers(int workers, Member... voters) {
    Stream<Member> others =
        IntStream.range(0, workers).mapToObj(n -> new Member("w" + n, "w", null, false, 1, 2, 3));
    return Stream.concat(Stream.of(voters), others).toList();
  }

  private static List<Candidate> up(List<Member> nodes, Member... prepared) {
    return nodes.stream()
        .map(node -> new Candidate(node, ROOM, List.of(prepared).contains(node), 0, 1))
        .toList();
  }

  /** A round that fills this many nodes. */
  private static Needs needs(int useful, double nodes) {
    return new Needs(useful, 256, ranks -> (long) (nodes * ROOM / ranks));
  }

  private static List<String> team(Lineup lineup, List<Candidate> available, int useful) {
    return lineup.team(available, needs(useful, 0.1), 0).orElseThrow();
  }

  @Test
  void votersLeaveARoundToAMuchLargerWorker() {
    List<Member> all = withWorkers(1, A, D);
    Lineup lineup = new Lineup(all, A, true);
    assertEquals(List.of("w0"), team(lineup, List.of(sized(D, 4), sized(all.getLast(), 8)), 9));
    assertEquals(
        List.of("d", "w0"), team(lineup, List.of(sized(D, 4), sized(all.getLast(), 4)), 9));
  }

  @Test
  void aRoundGoesWhereItsFilesFitAndTheAdviceMakesRoom() {
    Lineup lineup = new Lineup(List.of(A, D, E), A, true);
    Needs needs =
        new Needs(1, 3, _ -> 1, true, (ranks, _) -> (900L << 20) / Math.max(1, ranks - 1));
    assertEquals(Optional.of(List.of("e")), lineup.team(disks(0, 0, 900), needs, 0));
    assertEquals(Optional.of(List.of("a")), lineup.team(disks(900, 0, 0), needs, 0));
    assertEquals(Optional.of(List.of("a", "d", "e")), lineup.team(disks(450, 450, 450), needs, 0));

    List<Candidate> full = disks(100, 200, 300);
    assertEquals(Optional.empty(), lineup.team(full, needs, 0));
    assertEquals(
        "not enough disk: bank2 has no room for the round's temporary files, by an estimate."
            + " Free 700 MiB more at d",
        Shortfall.ofDisks("bank2", List.of("d"), full, needs));
    assertEquals(Optional.of(List.of("d")), lineup.team(disks(100, 900, 300), needs, 0));
  }

  private static List<Candidate> disks(long... mebibytes) {
    List<Member> voters = List.of(A, D, E);
    return IntStream.range(0, voters.size())
        .mapToObj(n -> new Candidate(voters.get(n), ROOM, true, 0, 1, mebibytes[n] << 20))
        .toList();
  }

  private static Candidate sized(Member node, int cores) {
    return new Candidate(node, ROOM, true, 0, cores);
  }

  @Test
  void onOneMachineOneFollowerComputesAndAPreparedOneComesFirst() {
    Lineup lineup = new Lineup(List.of(A, B, C), A, true);
    assertEquals(1, lineup.ranks(9));
    assertFalse(lineup.indispensable());
    assertEquals(List.of("b"), team(lineup, up(List.of(A, B, C)), 3));
    assertEquals(List.of("c"), team(lineup, up(List.of(A, B, C), C), 3));
    assertEquals(List.of("b"), team(lineup, up(List.of(A, B), C), 3));
    assertEquals(List.of("a"), team(lineup, up(List.of(A), C), 3));
  }

  @Test
  void aPreparedVoterThatComesToLeadGoesOnComputingUnlessItHasClients() {
    List<Member> all = List.of(A, B, C);
    assertEquals(List.of("a"), team(new Lineup(all, A, false), up(all, A), 3));
    assertEquals(List.of(), new Lineup(all, A, false).choose(up(all, A)));
    assertEquals(List.of("b"), team(new Lineup(all, A, true), up(all, A), 3));
  }

  @Test
  void votersOnMachinesOfTheirOwnAllComputeUnderTheLeader() {
    Member e = voter("e", "one", "another");
    Lineup lineup = new Lineup(List.of(A, D, e), D, false);
    assertEquals(3, lineup.ranks(1));
    assertTrue(lineup.indispensable());
    assertEquals(List.of("d", "a", "e"), team(lineup, up(List.of(A, D, e), A, e), 3));
  }

  @Test
  void whereThereAreClientsOneFollowerComputesUnlessMoreAreUseful() {
    List<Member> all = List.of(A, D, E);
    Lineup lineup = new Lineup(all, D, true);
    assertEquals(List.of("a"), team(lineup, up(all), 1));
    assertEquals(List.of("e"), team(lineup, up(List.of(D, E)), 1));
    assertEquals(List.of("d", "a", "e"), team(lineup, up(all), 3));
    assertEquals(List.of("d", "e"), team(lineup, up(List.of(D, E)), 3));
    assertEquals(List.of("a", "e"), team(lineup, up(List.of(A, E)), 3));
    assertEquals(1, new Lineup(List.of(D), D, true).ranks(9));
  }

  @Test
  void aBankOfFiveVotersSeatsThreeAndOneMachineOnlyIfItsVotersCountAsApart() {
    List<Member> five = List.of(A, D, E, voter("f", "four", null), voter("g", "five", null));
    assertEquals(List.of("e", "a", "d"), team(new Lineup(five, E, true), up(five), 3));
    List<Member> local = List.of(A, B, C);
    assertEquals(List.of("b", "a", "c"), team(new Lineup(local, B, true, true), up(local), 3));
  }

  @Test
  void eachDistrictKeepsItsWorkerAndAVoterFillsAGap() {
    List<Member> all = withWorkers(4, A, D);
    Lineup lineup = new Lineup(all, A, true);
    Needs four = new Needs(5, 5, _ -> 1, true);
    assertEquals(Optional.of(List.of("a", "w0", "w1", "w2", "w3")), lineup.team(up(all), four, 0));
    List<Member> left = List.of(A, D, all.get(5), all.get(4), all.get(2));
    assertEquals(Optional.of(List.of("a", "w0", "d", "w2", "w3")), lineup.team(up(left), four, 0));
  }

  @Test
  void besideEnoughWorkersNoVoterComputesAndSomeWorkersAreSpares() {
    List<Member> all = withWorkers(45, A, D, E);
    Lineup lineup = new Lineup(all, A, true);
    assertEquals(List.of("w0", "w1", "w2"), team(lineup, up(all), 1));
    List<String> full = lineup.team(up(all), needs(256, 30), 0).orElseThrow();
    assertEquals(IntStream.range(0, 44).mapToObj(n -> "w" + n).toList(), full);
    assertEquals(
        List.of("w44", "d", "e", "a"),
        lineup.spares(up(all), needs(256, 30), 44).stream()
            .map(spare -> spare.member().name())
            .filter(name -> !full.contains(name))
            .toList());
  }

  @Test
  void aFollowerWithMoreCoresIsAQuickerSpareThanAWorker() {
    List<Member> all = withWorkers(1, A, D);
    List<Candidate> nodes =
        all.stream().map(node -> new Candidate(node, ROOM, true, 0, node.voter() ? 4 : 1)).toList();
    assertEquals(
        List.of("d", "w0", "a"),
        new Lineup(all, A, true)
            .spares(nodes, needs(256, 30), 44).stream()
                .map(spare -> spare.member().name())
                .toList());
  }

  @Test
  void aWorkerThatWasMarkedlySlowWhenWarmIsTheSpareUntilItsRecordHasFaded() {
    assertEquals(List.of("w3", "w3", "w1", "w1", "w3"), spares(20_000, 40_000, 21_000, 28_000));
  }

  @Test
  void aColdSpareDoesNotReplaceAWorkerThatIsOnlyALittleSlow() {
    assertEquals(Collections.nCopies(5, "w3"), spares(20_000, 30_000, 21_000, 28_000));
  }

  /** The spare in each of five rounds. */
  private static List<String> spares(long... cpuMillis) {
    List<Member> all = withWorkers(4, A);
    List<Slowness> records = Stream.generate(Slowness::new).limit(4).toList();
    List<String> spares = new ArrayList<>();
    for (int round = 0; round < 5; round++) {
      List<Candidate> available =
          IntStream.range(0, 4)
              .mapToObj(n -> new Candidate(all.get(n + 1), ROOM, true, records.get(n).millis(), 1))
              .toList();
      List<String> team = team(new Lineup(all, A, true), available, 3);
      for (int n = 0; n < 4; n++) {
        if (team.contains("w" + n)) records.get(n).finished(team.indexOf("w" + n), cpuMillis[n]);
        else spares.add("w" + n);
        records.get(n).endRound();
      }
    }
    return spares;
  }

  @Test
  void besideFewWorkersAVoterOfEachMachineComputesToo() {
    Member e = voter("e", "two", null);
    List<Member> all = withWorkers(1, A, B, D, e);
    Lineup lineup = new Lineup(all, A, true);
    assertEquals(3, lineup.ranks(3));
    assertTrue(new Lineup(all, all.getLast(), true).indispensable());
    assertEquals(List.of("b", "e", "w0"), team(lineup, up(all, e), 3));
  }

  @Test
  void aRoundKeepsItsNumberOfRanksWhileThereIsMemoryForThem() {
    Lineup lineup = new Lineup(List.of(A, D, E), A, false);
    List<Candidate> left = up(List.of(A, E));
    assertEquals(Optional.of(List.of("a", "e", "a")), lineup.team(left, needs(3, 1), 3));
    assertEquals(Optional.of(List.of("a", "e")), lineup.team(left, needs(3, 1.8), 3));
  }

  @Test
  void aRoundThatDoesNotFitIsToldWhatWouldBeEnough() {
    List<Member> all = withWorkers(33, A, D, E);
    Lineup lineup = new Lineup(all, A, true);
    assertEquals(Optional.empty(), lineup.team(up(all), needs(256, 45), 0));
    assertEquals(
        "not enough memory: bank2 needs 12 more workers with 1024 MiB of heap,"
            + " or 1431 MiB of heap at each of 32 workers",
        Shortfall.explain("bank2", lineup, up(all), needs(256, 45), List.of()));
    List<Member> more = withWorkers(45, A, D, E);
    assertTrue(lineup.team(up(more), needs(256, 45), 0).isPresent());

    Lineup alone = new Lineup(List.of(A), A, true);
    assertEquals(
        "not enough memory: bank2 needs 2 more workers with 1024 MiB of heap,"
            + " or 1524 MiB of heap at one node; down: w0",
        Shortfall.explain("bank2", alone, up(List.of(A)), needs(1, 1.5), List.of("w0")));
  }
}
