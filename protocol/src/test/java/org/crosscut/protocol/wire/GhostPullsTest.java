package org.crosscut.protocol.wire;

import static org.crosscut.protocol.wire.GhostPulls.MOST;
import static org.crosscut.protocol.wire.GhostPulls.NONE;
import static org.crosscut.protocol.wire.GhostPulls.pull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import org.crosscut.base.codec.FormatException;
import org.junit.jupiter.api.Test;

class GhostPullsTest {
  private static final int K = 1 << 16;
  private static final int[] ASSIGNED = {7, 7, 0};
  private static final int[][] FIRST = {
    {pull(7, 120, 2), pull(K - 1, 1e15, 500), NONE},
    {pull(0, 0.0001, 1), NONE, NONE},
    {pull(3, 5, 1), NONE, NONE}
  };

  @Test
  void theReceiverFollowsTheSenderFromTurnToTurn() {
    int[][] second = {{pull(3, 125, 3), FIRST[0][1], pull(0, 1, 1)}, new int[3], new int[3]};
    int[][] heard = new int[MOST][3];
    byte[] first = GhostPulls.encode(new int[MOST][3], FIRST, ASSIGNED, 0, 3);
    GhostPulls.decodeInto(first, K, heard, ASSIGNED, 0, 3);
    assertArrayEquals(FIRST, heard);
    assertEquals(K - 1, GhostPulls.label(heard[0][1]));
    byte[] changes = GhostPulls.encode(FIRST, second, ASSIGNED, 0, 3);
    GhostPulls.decodeInto(changes, K, heard, ASSIGNED, 0, 3);
    assertArrayEquals(second, heard);
  }

  @Test
  void onlyARoughWeightLeaves() {
    assertEquals(pull(1, 900, 1), pull(1, 1200, 1));
    assertEquals(1024, GhostPulls.weight(pull(1, 900, 1)), 0.01);
  }

  @Test
  void aClusterBeyondKIsRefused() {
    byte[] bytes = GhostPulls.encode(new int[MOST][3], FIRST, ASSIGNED, 0, 3);
    assertThrows(
        FormatException.class,
        () -> GhostPulls.decodeInto(bytes, 8, new int[MOST][3], ASSIGNED, 0, 3));
  }
}
