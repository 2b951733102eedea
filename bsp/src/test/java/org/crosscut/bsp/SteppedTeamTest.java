package org.crosscut.bsp;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.crosscut.base.Hashing;
import org.junit.jupiter.api.Test;

class SteppedTeamTest {
  private static final int[] LENGTHS = {
    0, 0, 1, 200, Grid.MOST_BUNDLED_BYTES, Grid.MOST_BUNDLED_BYTES + 1
  };

  private static byte[] message(int step, int from, int to) {
    SplittableRandom random = new SplittableRandom(Hashing.mix(step, from, to));
    byte[] body = new byte[LENGTHS[random.nextInt(LENGTHS.length)]];
    random.nextBytes(body);
    return body;
  }

  @Test
  void bodiesOfAnyLengthAndSumsArriveInTeamsOfEveryShape() {
    for (int size = 1; size <= 32; size++) {
      LocalTeams.run(
          size,
          team -> {
            for (int step = 0; step < 3; step++) exchangeAndCheck(team, step);
            return team.rank();
          });
    }
  }

  private static void exchangeAndCheck(Team team, int step) {
    int size = team.size();
    byte[][] outgoing = new byte[size][];
    Arrays.setAll(outgoing, to -> message(step, team.rank(), to));
    long[] sums = {team.rank(), -1};
    byte[][] incoming = team.exchange(outgoing, sums);
    for (int from = 0; from < size; from++) {
      assertArrayEquals(message(step, from, team.rank()), incoming[from]);
    }
    assertArrayEquals(new long[] {size * (size - 1L) / 2, -size}, sums);
    assertEquals(size, Collectives.sum(team, 1L));
  }

  @Test
  void anEmptyExchangeAmongHundredsOfRanksCostsEachAFewDozenShortMessages() {
    List<Effort> efforts =
        LocalTeams.run(
            354,
            team -> {
              Collectives.allGather(team, new byte[0]);
              return team.effort();
            });
    for (Effort effort : efforts) {
      assertEquals(1, effort.exchanges());
      assertTrue(effort.messages() <= 36 && effort.sentBytes() <= 3 * 354, effort.toString());
    }
  }

  @Test
  void ranksWhoseProgramsHavePartedSaySoInsteadOfMisreadingEachOther() {
    IllegalStateException thrown =
        assertThrows(
            IllegalStateException.class,
            () ->
                LocalTeams.run(
                    2,
                    team -> {
                      if (team.rank() == 1) team.send(0, new byte[] {1});
                      return Collectives.allGather(team, new byte[] {2});
                    }));
    assertEquals(
        "rank 0 is at step 1, but rank 1's next message is from step 0", thrown.getMessage());
  }
}
