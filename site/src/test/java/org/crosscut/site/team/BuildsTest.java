package org.crosscut.site.team;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.team.Lineup.Candidate;
import org.junit.jupiter.api.Test;

class BuildsTest {
  @Test
  void atEachStepOfAnUpgradeTheLargerHalfComputesAlone() {
    List<Member> voters =
        IntStream.range(0, 5)
            .mapToObj(n -> new Member("" + n, "h" + n, null, true, 1, 2, 3))
            .toList();
    List<Candidate> all =
        voters.stream().map(node -> new Candidate(node, 100, false, 0, 1, 0)).toList();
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
