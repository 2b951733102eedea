package org.crosscut.bank.flows;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ScoringTest {
  @Test
  void noScoreTellsTheHubThatMoneyWentOutBeforeItCameIn() {
    for (Scoring scoring : Scoring.LISTS) {
      Set<Integer> ahead = new HashSet<>();
      Set<Integer> notPassedOn = new HashSet<>();
      for (int sizes = 0; sizes <= Scoring.MOST_SIZES_APART; sizes++) {
        for (int days = 0; days <= Scoring.MOST_DAYS_APART; days++) {
          ahead.add(scoring.jointForHub(-1, sizes, days));
          if (!Scoring.areAlike(sizes)) notPassedOn.add(scoring.jointForHub(1, sizes, days));
        }
      }
      assertTrue(notPassedOn.containsAll(ahead), ahead + " against " + notPassedOn);
    }
  }
}
