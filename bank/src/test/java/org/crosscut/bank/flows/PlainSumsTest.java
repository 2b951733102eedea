package org.crosscut.bank.flows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.crosscut.ledger.DaySums;
import org.crosscut.ledger.LocalLedger;
import org.crosscut.ledger.Snapshot;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlainSumsTest {
  private static final LocalDate NEWEST = LocalDate.of(2026, 6, 30);
  private static final int ACCOUNTS = 600;

  private final Habits habits = new Habits(0, 100);
  private final PairDays days = new PairDays((int) NEWEST.toEpochDay());
  private int takenOut;

  @Test
  void takingThemOutChangesNoHabitAndNoWantedLink(@TempDir Path folder) {
    Random random = new Random(1);
    try (LocalLedger ledger = new LocalLedger(folder, List.of("a", "b"), 0)) {
      Snapshot cut = ledger.cut();
      // Each cut ends a run, so a pair's sums lie in several, and come in several batches.
      for (int run = 0; run < 4; run++) {
        ledger.addCsv(rows(random));
        cut = ledger.cut();
      }
      for (double least : new double[] {1, 150, 1000, 20_000}) {
        assertEquals(read(cut, Sizes.of(least), false), read(cut, Sizes.of(least), true));
      }
      assertTrue(takenOut > 20_000, takenOut + " sums were taken out");
    }
  }

  /** Days gather around the window's first, and a few payers have thousands of pairs. */
  private static byte[] rows(Random random) {
    StringBuilder csv =
        new StringBuilder("from_bank,from_account,to_bank,to_account,amount,booking_date\n");
    for (int row = 0; row < 12_000; row++) {
      int payer = random.nextInt(random.nextBoolean() ? 2 : ACCOUNTS);
      int payee = random.nextInt(payer < 2 ? 9000 : 20);
      int amount = (1 + (int) Math.exp(4 + 2 * random.nextGaussian())) * (row % 30 == 0 ? -1 : 1);
      int back = random.nextBoolean() ? random.nextInt(16, 25) : random.nextInt(40);
      csv.append("a,p%d,a,q%d,%d,%s\n".formatted(payer, payee, amount, NEWEST.minusDays(back)));
    }
    return csv.toString().getBytes(UTF_8);
  }

  /** The wanted links, and what each payer has gained. */
  private List<Long> read(Snapshot cut, int leastSize, boolean sifts) {
    List<Long> found = new ArrayList<>();
    PlainSums plain = new PlainSums(days.firstDay());
    long[] additions = new long[1 << 16];
    int[] lines = new int[additions.length];
    long[] byLine = new long[cut.accounts().size() / Snapshot.SHARDS + 1];
    DaySums keys = new DaySums();
    DaySums sums =
        !sifts
            ? keys
            : new DaySums((loose, kept) -> {
              int count = plain.sift(loose, leastSize, habits, additions, kept);
              keys.copyLines(loose.size(), loose.keys(), lines);
              Habits.add(loose.size(), lines, additions, byLine);
              takenOut += loose.size() - count;
              return count;
            });
    for (int shard = 0; shard < Snapshot.SHARDS; shard++) {
      sums.readOwned(
          cut.shard(shard),
          () -> {
            for (int link = 0, end = days.keepFrom(leastSize, days.read(sums));
                link < end;
                link++) {
              found.addAll(List.of(sums.keys()[days.pair(link)], (long) days.size(link)));
            }
            days.copyHabits(sums.pairs(), habits, additions);
            sums.copyLines(sums.pairs(), sums.keys(), lines);
            Habits.add(sums.pairs(), lines, additions, byLine);
          });
      for (int line = 0; line < byLine.length; line++) {
        found.add(byLine[line]);
        byLine[line] = 0;
      }
    }
    return found;
  }
}
