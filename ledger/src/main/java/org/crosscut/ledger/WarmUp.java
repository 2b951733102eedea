package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.crosscut.graph.EdgeList;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.Run;

/**
 * Runs the ledger's share of a round on made-up data, so that it is compiled before a real round
 * runs it on every core. Threads in code that is still being profiled fight over its counters,
 * which makes a first round cost ten times a later one.
 */
public final class WarmUp {
  private static final int RUNS = 4;
  private static final int DECODES = 300;
  private static final int TABLES = 20;
  private static final int TABLE_ACCOUNTS = 10_000;

  private WarmUp() {}

  /** Takes a fraction of a second on the calling thread. */
  public static void run() {
    SplittableRandom random = new SplittableRandom(0);
    List<byte[]> runs = Stream.generate(() -> madeUpRun(random)).limit(RUNS).toList();
    for (int repeat = 0; repeat < DECODES; repeat++) {
      Shards.decode(Shards.encode(0, runs), Weighting.AMOUNT);
    }
    List<byte[]> names =
        random.longs(TABLE_ACCOUNTS, 0, 1L << 40).mapToObj(n -> ("A" + n).getBytes(UTF_8)).toList();
    int[] clusters = random.ints(TABLE_ACCOUNTS, 0, 2000).toArray();
    int[] candidates = random.ints(TABLE_ACCOUNTS, -1000, 10).map(n -> Math.max(n, -1)).toArray();
    for (int repeat = 0; repeat < TABLES; repeat++) {
      int[] someOrNone = repeat % 2 == 0 ? candidates : null;
      LabelTable.encode(TABLE_ACCOUNTS, names::get, clusters, someOrNone, new EdgeList());
    }
  }

  /** Gaps and amounts of every size, some negative, so that each branch is seen. */
  private static byte[] madeUpRun(SplittableRandom random) {
    Run.Writer run = new Run.Writer(0);
    Decimal amount = new Decimal();
    int payers = random.nextInt(200);
    for (int payer = 0; payer < payers; payer++) {
      for (int payee = 0; payee < 1 << 20; payee += random.nextInt(1 << random.nextInt(22))) {
        amount.set(random.nextLong(-100, 1L << random.nextInt(30)), random.nextInt(3));
        run.add(Run.key(payer, payee), amount, amount.signum());
      }
    }
    return run.finish();
  }
}
