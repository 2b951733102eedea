package org.crosscut.client.inprocess;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.crosscut.client.Folders;
import org.crosscut.graph.Method;
import org.crosscut.graph.Parallel;
import org.crosscut.graph.Progress;
import org.crosscut.ledger.LocalLedger;
import org.crosscut.protocol.RoundSpec;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a small round on made-up payments, on one thread, so that its code is compiled before a real
 * round runs it on every core. Threads in code that is still being profiled fight over its
 * counters, which makes a first round cost several times a later one.
 *
 * <p>The whole round runs once. Then only one site's part is repeated, against the messages that it
 * got the first time.
 */
public final class Rehearsal {
  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);

  /** Fewer threads hardly fight, and have no core to spare. */
  private static final int FEWEST_THREADS = 8;

  private static final Duration POLL = Duration.ofMillis(500);
  private static final List<String> BANKS = List.of("a", "b", "c");
  private static final int COMMUNITIES = 30;
  private static final int ACCOUNTS_A_COMMUNITY = 600;
  private static final int TRANSFERS_AN_ACCOUNT = 15;
  private static final int RINGS = 6;
  private static final int REPEATS = 6;

  private Rehearsal() {}

  /** Rehearses in the background once it is worthwhile, unless this machine has few cores. */
  public static void schedule(boolean hub, Path scratch, BooleanSupplier worthwhile) {
    if (Parallel.threads() < FEWEST_THREADS) {
      return;
    }
    Runnable task =
        () -> {
          try {
            while (!worthwhile.getAsBoolean()) {
              Thread.sleep(POLL);
            }
            run(hub, scratch);
            LOG.info("rehearsed a round");
          } catch (InterruptedException | RuntimeException e) {
            LOG.warn("the rehearsal failed, so the first round will be slower", e);
          }
        };
    Thread.ofPlatform().daemon().name("rehearsal").start(task);
  }

  /** Rehearses the hub's part or a bank's. It replaces, and then deletes, the scratch folder. */
  public static void run(boolean hub, Path scratch) {
    Folders.delete(scratch);
    List<LocalLedger> ledgers = new ArrayList<>();
    try {
      for (String bank : BANKS) {
        ledgers.add(new LocalLedger(scratch.resolve(bank), BANKS, ledgers.size()));
      }
      Parallel.alone(() -> rehearse(hub, ledgers));
    } finally {
      ledgers.forEach(LocalLedger::close);
      Folders.delete(scratch);
    }
  }

  private static void rehearse(boolean hub, List<LocalLedger> ledgers) {
    fill(ledgers, new SplittableRandom(0));
    RoundSpec spec =
        new RoundSpec(
            1,
            COMMUNITIES + RINGS,
            RoundSpec.DEFAULT_EPSILON,
            0,
            Method.MULTILEVEL,
            1,
            BANKS,
            false);
    InProcessRound round =
        new InProcessRound(
            spec, ledgers.stream().map(LocalLedger::cut).toList(), _ -> Progress.NONE);
    Switchboard links = new Switchboard();
    round.attempt(links, _ -> 1);
    for (int repeat = 0; repeat < REPEATS; repeat++) {
      round.replay(hub ? spec.hub() : repeat % BANKS.size(), links);
    }
  }

  /** Uneven activity and amounts, leaves and rings: a branch never taken would be compiled out. */
  private static void fill(List<LocalLedger> ledgers, SplittableRandom random) {
    int accounts = COMMUNITIES * ACCOUNTS_A_COMMUNITY;
    for (int transfer = 0; transfer < TRANSFERS_AN_ACCOUNT * accounts; transfer++) {
      int community = random.nextInt(COMMUNITIES);
      int other = random.nextInt(5) == 0 ? random.nextInt(COMMUNITIES) : community;
      int payee = random.nextInt(300) == 0 ? accounts + transfer : member(other, random);
      pay(ledgers, member(community, random), payee, Math.exp(8 + 1.5 * random.nextGaussian()));
    }
    for (int ring = 0; ring < RINGS; ring++) {
      int first = random.nextInt(accounts / 2, accounts - 100);
      int size = random.nextInt(6, 60);
      for (int member = 0; member < size; member++) {
        pay(ledgers, first + member, first + (member + 1) % size, random.nextDouble(2e6, 3e6));
      }
    }
  }

  /** Accounts are dealt to communities in turn, and the low ones are far busier. */
  private static int member(int community, SplittableRandom random) {
    return community
        + COMMUNITIES * (int) (ACCOUNTS_A_COMMUNITY * Math.pow(random.nextDouble(), 2));
  }

  private static void pay(List<LocalLedger> ledgers, int payer, int payee, double cents) {
    String amount = (long) cents / 100 + "." + (long) cents % 100;
    for (LocalLedger ledger : ledgers) {
      ledger.add(bank(payer), "ACCOUNT" + payer, bank(payee), "ACCOUNT" + payee, amount);
    }
  }

  private static String bank(int account) {
    int away = account / COMMUNITIES % 20 == 19 ? 1 : 0;
    return BANKS.get((account + away) % BANKS.size());
  }
}
