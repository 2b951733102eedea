package org.crosscut.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.crosscut.base.Weighting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No date, however wrong, erases a transfer or a key early, or keeps one for long. */
class WrongClockTest {
  private static final long DAY = Window.DAY_MILLIS;
  private static final long YEAR = 365 * 86_400_000L;
  private static final int WINDOW_DAYS = 30;

  @TempDir Path folder;
  private long round;

  @ParameterizedTest
  @ValueSource(longs = {0, YEAR})
  void roundsAYearAheadLeaveNothingOut(long hubWrongByMillis) throws IOException {
    try (Replica bank = new Replica(folder, 100)) {
      bank.add("a,x,a,y,5");
      publish(bank);
      bank.wrongByMillis = YEAR;
      bank.hubWrongByMillis = hubWrongByMillis;
      assertEquals(Set.of("x>a:y"), publish(bank));
      assertEquals(Set.of("x>a:y"), publish(bank));

      bank.compactedBytes();
      bank.restart();
      bank.wrongByMillis = 0;
      bank.hubWrongByMillis = 0;
      assertEquals(Set.of("x>a:y"), publish(bank));
    }
  }

  /**
   * Either site's clock is set to anything at any time, also while the bank is down, and both may
   * jump alike while it runs. The test alone knows the true ages.
   */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void noClockMakesATransferLeaveEarly(int seed) throws IOException {
    Random random = new Random(seed);
    int days = 3;
    Map<String, long[]> born = new HashMap<>();
    long ranMillis = 0;
    try (Replica bank = new Replica(folder, 100)) {
      for (int step = 0; step < 150; step++) {
        long error =
            random.nextBoolean()
                ? 0
                : random.nextLong(1, 50) * DAY * (random.nextBoolean() ? 1 : -1);
        switch (random.nextInt(8)) {
          case 0 -> bank.wrongByMillis = error == bank.hubWrongByMillis ? 0 : error;
          case 1 -> bank.hubWrongByMillis = error == bank.wrongByMillis ? 0 : error;
          case 2 -> bank.restartAfter(random.nextLong(2 * DAY));
          case 3, 4 -> {
            bank.add("a,p" + step + ",a,q,1");
            born.put("p" + step + ">a:q", new long[] {bank.nowMillis, ranMillis, round});
          }
          default -> {
            boolean right = bank.wrongByMillis == 0 && bank.hubWrongByMillis == 0;
            long both = right && random.nextInt(3) == 0 ? YEAR : 0;
            bank.wrongByMillis += both;
            bank.hubWrongByMillis += both;
            Set<String> seen = publish(bank, days);
            bank.wrongByMillis -= both;
            bank.hubWrongByMillis -= both;
            for (Map.Entry<String, long[]> row : born.entrySet()) {
              long[] at = row.getValue();
              boolean kept = seen.contains(row.getKey());
              assertTrue(kept || bank.nowMillis - at[0] > days * DAY, row.getKey() + " left early");
              boolean overdue = ranMillis - at[1] > (days + 2) * DAY && at[2] < round - 2;
              assertFalse(kept && overdue, row.getKey() + " stays");
            }
          }
        }
        long passed = random.nextLong(DAY / 4);
        bank.nowMillis += passed;
        ranMillis += passed;
        bank.add("b,x,a,q,1");
      }
    }
  }

  @Test
  void theTimeThatABankWasDownCountsOnlyIfTheHubAgrees() throws IOException {
    try (Replica bank = new Replica(folder, 100)) {
      bank.add("a,x,a,y,5");
      publish(bank);
      bank.wrongByMillis = YEAR;
      bank.restart();
      assertEquals(Set.of("x>a:y"), publish(bank));
      bank.wrongByMillis = 0;
      bank.restartAfter((WINDOW_DAYS + 1) * DAY);
      assertEquals(Set.of(), publish(bank));
    }
  }

  @Test
  void aClockThatIsBehindBeforeOrInACutMakesNothingLookOld() {
    try (Replica bank = new Replica(folder, 100)) {
      for (Set<String> all : List.of(Set.of("x>a:y"), Set.of("x>a:y", "p>a:q"))) {
        bank.wrongByMillis = -YEAR;
        if (all.size() > 1) {
          publish(bank);
        }
        bank.add(all.size() > 1 ? "a,p,a,q,5" : "a,x,a,y,5");
        bank.wrongByMillis = 0;
        publish(bank);
        assertEquals(all, publish(bank));
        bank.nowMillis += 2 * DAY;
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMirrorKeepsNoTransferLonger(boolean mirrored) {
    long hour = DAY / 24;
    try (Replica bank = new Replica(folder, 100)) {
      bank.add("a,x,a,y,5");
      bank.nowMillis += hour;
      publish(bank);
      bank.nowMillis += 8 * hour;
      if (mirrored) {
        bank.add("b,p,a,y,5");
      }
      bank.nowMillis += WINDOW_DAYS * DAY - 9 * hour;
      assertEquals(Set.of("x>a:y"), publish(bank));
      bank.nowMillis += 1;
      assertEquals(Set.of(), publish(bank));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-YEAR, YEAR})
  void aTransferWithAWrongDateStaysForItsWindowAndNoLonger(long wrongByMillis) {
    try (Replica bank = new Replica(folder, 100)) {
      publish(bank);
      bank.wrongByMillis = wrongByMillis;
      bank.add("a,x,a,y,5");
      bank.wrongByMillis = 0;
      for (int day = 0; day <= WINDOW_DAYS + 2; day++) {
        bank.add("a,p,a,q,1");
        boolean seen = publish(bank).contains("x>a:y");
        assertTrue(day > WINDOW_DAYS || seen, "gone on day " + day);
        assertFalse(day > WINDOW_DAYS + 1 && seen, "still there on day " + day);
        bank.nowMillis += DAY;
      }
    }
  }

  @Test
  void aClockThatKeepsJumpingErasesNoKey() {
    try (Replica bank = new Replica(folder, 100)) {
      bank.submit("k", "a,x,a,y,1");
      for (int jump = 0; jump < 20; jump++) {
        bank.wrongByMillis += YEAR;
        bank.add();
      }
      assertTrue(bank.submit("k", "a,x,a,y,1").replayed());
    }
  }

  /** Voters take turns, restart and read any date. The test alone knows the true ages. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void provenAgesNeverExceedTrueOnesAndLoseLittle(int seed) {
    Random random = new Random(seed);
    long[] now = {0};
    Ages ages = new Ages();
    List<Stamper> voters = new ArrayList<>();
    List<Long> loggedAt = new ArrayList<>(List.of(0L));
    for (long position = 1; now[0] < 10 * DAY; position++) {
      if (voters.size() < 3 || random.nextInt(500) == 0) {
        voters.add(new Stamper(() -> Instant.ofEpochMilli(random.nextLong()), () -> now[0]));
        voters.getLast().applied(ages.provenUpTo(), ages.provenUpTo());
        voters.subList(0, Math.max(0, voters.size() - 3)).clear();
      }
      now[0] += random.nextInt(200) == 0 ? random.nextLong(DAY / 8) : random.nextLong(40_000);
      // Two entries are in flight together, so their proofs overlap.
      List<Stamp> stamps =
          List.of(voters.get(random.nextInt(voters.size())).now(), voters.getFirst().now());
      for (int i = 0; i < stamps.size(); i++) {
        long at = 2 * position - 1 + i;
        ages.apply(at, stamps.get(i));
        loggedAt.add(now[0]);
        voters.forEach(voter -> voter.applied(at, ages.provenUpTo()));
      }
      int old = Math.toIntExact(ages.olderThan(DAY));
      assertTrue(old == 0 || now[0] - loggedAt.get(old) > DAY);
    }
    assertTrue(ages.totalMillis() > 0.97 * now[0], ages.totalMillis() + " of " + now[0]);
  }

  private Set<String> publish(Replica bank) {
    return publish(bank, WINDOW_DAYS);
  }

  private Set<String> publish(Replica bank, int days) {
    Map<String, Float> edges = Replica.edges(bank.cut(++round, days), Weighting.AMOUNT);
    bank.ledger.published(round);
    bank.ledger.release(round);
    return edges.keySet();
  }
}
