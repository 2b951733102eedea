package org.crosscut.client.inprocess;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.crosscut.client.Folders;
import org.crosscut.graph.Method;
import org.crosscut.graph.Parallel;
import org.crosscut.graph.Progress;
import org.crosscut.graph.Weighting;
import org.crosscut.ledger.LocalLedger;
import org.crosscut.ledger.Snapshot;
import org.crosscut.protocol.RoundSpec;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a small round on made-up payments, on one thread, so that its code is compiled before a real
 * round runs it on every core. Threads in code that is still being profiled fight over its
 * counters, which makes a first round cost several times a later one.
 *
 * <p>A first and a later round each run once. Then only one kind of site's part is repeated,
 * against the messages that it got.
 */
public final class Rehearsal {
  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);

  /** Fewer threads hardly fight, and have no core to spare. */
  private static final int FEWEST_CORES = 8;

  private static final Duration POLL = Duration.ofMillis(500);
  private static final List<String> BANKS = List.of("a", "b", "c");

  private Rehearsal() {}

  /** Rehearses in the background once it is worthwhile, unless this machine has few cores. */
  public static void schedule(boolean hub, Path scratch, BooleanSupplier worthwhile) {
    if (Runtime.getRuntime().availableProcessors() < FEWEST_CORES) {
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
    // Not in the background: a load would then starve it, and leave the first round cold.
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
    // The hub's code needs many clusters to take all its paths; a bank's needs large ones.
    int communities = hub ? 180 : 30;
    MadeUpPayments.fill(ledgers, BANKS, communities);
    List<Snapshot> snapshots = ledgers.stream().map(LocalLedger::cut).toList();
    int k = communities + MadeUpPayments.RINGS;
    InProcessRound first = round(1, k, snapshots);
    Switchboard firstLinks = new Switchboard();
    InProcessRound second = round(2, k, snapshots).after(first.attempt(firstLinks, _ -> 1));
    Switchboard secondLinks = new Switchboard();
    second.attempt(secondLinks, _ -> 1);
    for (int bank = 0; bank < BANKS.size(); bank++) {
      first.replay(hub ? BANKS.size() : bank, firstLinks);
      second.replay(hub ? BANKS.size() : bank, secondLinks);
    }
  }

  private static InProcessRound round(long round, int k, List<Snapshot> snapshots) {
    RoundSpec spec =
        new RoundSpec(
            round,
            k,
            RoundSpec.DEFAULT_EPSILON,
            round,
            Method.MULTILEVEL,
            1,
            BANKS,
            false,
            Weighting.AMOUNT);
    return new InProcessRound(spec, snapshots, _ -> Progress.NONE);
  }
}
