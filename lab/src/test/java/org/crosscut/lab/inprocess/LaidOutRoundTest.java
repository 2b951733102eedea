package org.crosscut.lab.inprocess;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.crosscut.bank.round.build.Layout;
import org.crosscut.bank.round.build.LedgerSource;
import org.crosscut.base.Progress;
import org.crosscut.base.Weighting;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.Payments;
import org.crosscut.ledger.LocalLedger;
import org.crosscut.ledger.Snapshot;
import org.crosscut.node.inprocess.InProcessRound;
import org.crosscut.node.inprocess.Switchboard;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A night on the layouts of an earlier one, since which some accounts have changed community. */
class LaidOutRoundTest extends Rounds {
  private static final int ACCOUNTS = 24_000;
  private static final Dataset DATA =
      new Payments(ACCOUNTS, 15L * ACCOUNTS, K, 1).banks(3).mixing(0.2).build();

  /** The first of so many accounts is new on the later night, and the second has left by then. */
  private static final int TURNOVER = 50;

  @ParameterizedTest(name = "{0} have moved")
  @CsvSource({"0.05, 0", "1, 3"})
  void itScoresAndCostsAsAFreshClusterDoes(double moved, int layoutsGivenUp) {
    for (int bank = 0; bank < DATA.banks(); bank++) ledger(DATA.bankNames(), bank);
    int[] earlier = swapped(moved);
    pay(earlier, 0, "");
    List<List<byte[]>> layouts = IntStream.range(0, DATA.banks()).mapToObj(this::layout).toList();
    pay(earlier, 0, "-");
    pay(IntStream.range(0, ACCOUNTS).toArray(), 1, "");
    List<Snapshot> cuts = ledgers.stream().map(LocalLedger::cut).toList();

    Switchboard fresh = new Switchboard();
    double freshScore =
        score(
            new InProcessRound(spec(DATA, 1, 1), cuts, _ -> Progress.NONE).attempt(fresh, _ -> 1));
    Switchboard laidOut = new Switchboard();
    AtomicInteger founded = new AtomicInteger();
    Progress counting = stage -> founded.addAndGet(stage.equals("rows") ? 1 : 0);
    double score =
        score(
            new InProcessRound(
                    spec(DATA, 1, 1), cuts, site -> site < HUB ? counting : Progress.NONE)
                .onLayouts(layouts::get)
                .attempt(laidOut, _ -> 1));

    assertEquals(layoutsGivenUp, founded.get());
    assertTrue(freshScore > 0.97 && score > freshScore - 0.002, score + " against " + freshScore);
    assertTrue(
        laidOut.bytes() < 1.05 * fresh.bytes(), laidOut.bytes() + " against " + fresh.bytes());
  }

  /** By account, the one at its bank that played its part on the earlier night. */
  private static int[] swapped(double share) {
    Random random = new Random(1);
    int[] player = IntStream.range(0, ACCOUNTS).toArray();
    for (int bank = 0; bank < DATA.banks(); bank++) {
      List<Integer> movers = new ArrayList<>();
      for (int account = 0; account < ACCOUNTS; account++) {
        if (DATA.bank(account) == bank && random.nextDouble() < share) movers.add(account);
      }
      Collections.shuffle(movers, random);
      for (int i = 0; i < movers.size(); i++) {
        player[movers.get(i)] = movers.get((i + 1) % movers.size());
      }
    }
    return player;
  }

  private void pay(int[] player, int absent, String sign) {
    for (int chunk = 0; chunk < DATA.chunks(); chunk++) {
      DATA.transfers(
          chunk,
          (from, to, amount) -> {
            int payer = player[from];
            int payee = player[to];
            if (payer % TURNOVER == absent || payee % TURNOVER == absent) return;
            for (LocalLedger ledger : ledgers) {
              ledger.add(
                  DATA.bankNames().get(DATA.bank(payer)),
                  Dataset.accountName(payer),
                  DATA.bankNames().get(DATA.bank(payee)),
                  Dataset.accountName(payee),
                  sign + Math.round(100 * amount) / 100.0);
            }
          });
    }
  }

  private List<byte[]> layout(int bank) {
    Snapshot cut = ledgers.get(bank).cut();
    LedgerSource.Bank known =
        new LedgerSource.Bank(
            List.of(0, 1, 2), bank, cut.accounts().size(), cut.accounts().numbering(), new byte[1]);
    return Layout.make(new LedgerSource(known, Weighting.AMOUNT, cut, cut::namePage), 2).encode();
  }

  /** The share of clustered accounts that are of their cluster's commonest community. */
  private static double score(InProcessRound.Result result) {
    int[] label = labels(DATA, result);
    int[][] counts = new int[K][K];
    for (int account = 0; account < ACCOUNTS; account++) {
      boolean isClustered = label[account] >= 0 && label[account] < K;
      if (isClustered) counts[label[account]][DATA.clusterOf().applyAsInt(account)]++;
    }
    return Arrays.stream(counts).mapToDouble(row -> IntStream.of(row).max().orElseThrow()).sum()
        / Arrays.stream(counts).flatMapToInt(IntStream::of).sum();
  }
}
