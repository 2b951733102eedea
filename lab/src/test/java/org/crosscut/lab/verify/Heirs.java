package org.crosscut.lab.verify;

import static org.junit.jupiter.api.Assertions.assertTrue;

/** What holds for the ids of two rounds, however unlike their clusters are. */
public final class Heirs {
  private Heirs() {}

  /** Of two clusters that are each other's largest overlap, the later has the earlier's id. */
  public static void assertHaveTheIds(int[] before, int[] now, int k) {
    int[][] shared = new int[k][k];
    for (int account = 0; account < before.length; account++) {
      if (Math.min(now[account], before[account]) >= 0
          && Math.max(now[account], before[account]) < k) {
        shared[now[account]][before[account]]++;
      }
    }
    for (int heir = 0; heir < k; heir++) {
      for (int old = 0; old < k; old++) {
        int rival = 0;
        for (int other = 0; other < k; other++) {
          rival =
              Math.max(
                  rival,
                  Math.max(
                      other == old ? 0 : shared[heir][other],
                      other == heir ? 0 : shared[other][old]));
        }
        assertTrue(heir == old || shared[heir][old] <= rival, heir + " should be " + old);
      }
    }
  }
}
