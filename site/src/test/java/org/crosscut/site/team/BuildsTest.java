package org.crosscut.site.team;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.team.Lineup.Candidate;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;

class BuildsTest {
  private final List<Member> voters =
      IntStream.range(0, 5)
          .mapToObj(n -> new Member("" + n, "h" + n, null, true, 1, 2, 3))
          .toList();
  private final List<Candidate> all =
      voters.stream().map(node -> new Candidate(node, 100, false, 0, 1)).toList();

  @Test
  @KnownBug("halfway through an upgrade, only three of five voters compute together")
  void aRoundThatNeedsFourVotersRunsThroughout() {
    Builds builds = new Builds(name -> Integer.parseInt(name) < 2 ? "new" : "old");
    Lineup lineup = new Lineup(voters, voters.getFirst(), false);
    Needs ofFour = new Needs(5, 5, ranks -> 400 / ranks);
    assertTrue(builds.team(all, alike -> lineup.team(alike, ofFour, 0)).isPresent());
  }

  @Test
  void atEachStepOfAnUpgradeTheLargerHalfComputesAlone() {
    for (int step = 0; step <= 5; step++) {
      int upgraded = step;
      Builds builds = new Builds(name -> Integer.parseInt(name) < upgraded ? "new" : "old");
      for (Member leader : voters) {
        Lineup lineup = new Lineup(voters, leader, false);
        List<String> team =
            builds.team(all, alike -> lineup.team(alike, new Needs(5, 5, _ -> 1), 0)).orElseThrow();

        assertEquals(Math.max(step, 5 - step), team.size());
        assertEquals(1, team.stream().map(builds.byNode()).distinct().count());
        Needs ofAllFive = new Needs(5, 5, ranks -> 500 / ranks);
        assertEquals(
            builds.describeIfMixed(all).isEmpty(),
            builds.team(all, alike -> lineup.team(alike, ofAllFive, 0)).isPresent());
      }
    }
  }
}
