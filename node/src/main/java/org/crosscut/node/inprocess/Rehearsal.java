package org.crosscut.node.inprocess;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.bank.round.Brief;
import org.crosscut.base.Method;
import org.crosscut.base.Parallel;
import org.crosscut.base.Progress;
import org.crosscut.base.Weighting;
import org.crosscut.base.files.Disk;
import org.crosscut.ledger.LocalLedger;
import org.crosscut.ledger.Snapshot;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.RoundSpec;

/**
 * A small round on made-up payments, which has a node compile its code before a real round needs
 * it. A first round otherwise costs several times a later one.
 *
 * <p>For a node that computes alone, a first and a later round each run once, with no parallel
 * loops, since threads in code that is still being profiled fight over its counters. Then only one
 * kind of site's part is repeated, against the messages that it got. A team takes other paths, so
 * its nodes run several nights in teams.
 *
 * @param hub whether that part is the hub's or a bank's
 * @param team whether real rounds are shared among several nodes
 */
public record Rehearsal(boolean hub, boolean team) {
  private static final List<String> BANKS = List.of("a", "b", "c");
  private static final int TEAM_RANKS = 3;
  private static final int TEAM_ROUNDS = 6;
  private static final int LARGE_SOLVES = 4;

  /** Replaces, and then deletes, the scratch folder. An interruption ends it early. */
  public void run(Path scratch) {
    delete(scratch);
    List<LocalLedger> ledgers = new ArrayList<>();
    try {
      for (String bank : BANKS) {
        ledgers.add(new LocalLedger(scratch.resolve(bank), BANKS, ledgers.size()));
      }
      rehearse(ledgers);
      // Building this codec takes tens of milliseconds.
      var _ = Json.MAPPER.readerFor(Brief.class);
    } finally {
      ledgers.forEach(LocalLedger::close);
      delete(scratch);
    }
  }

  private static void delete(Path scratch) {
    try {
      Disk.deleteTree(scratch);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void rehearse(List<LocalLedger> ledgers) {
    // The hub's code needs many clusters to take all its paths; a bank's needs large ones.
    int communities = hub ? 180 : 30;
    MadeUpPayments.fill(ledgers, BANKS, communities);
    List<Snapshot> snapshots = ledgers.stream().map(LocalLedger::cut).toList();
    int k = communities + MadeUpPayments.RINGS;
    if (team) {
      Parallel.alone(() -> rehearseInTeams(k, snapshots));
    } else {
      rehearseAlone(k, snapshots);
    }
  }

  private static void rehearseInTeams(int k, List<Snapshot> snapshots) {
    InProcessRound.Result last = inTeams(round(1, k, snapshots));
    for (int night = 2; night <= TEAM_ROUNDS; night++) {
      last = inTeams(round(night, k, snapshots).after(last));
    }
  }

  private static InProcessRound.Result inTeams(InProcessRound round) {
    return round.attempt(new Switchboard(), _ -> TEAM_RANKS);
  }

  private void rehearseAlone(int k, List<Snapshot> snapshots) {
    InProcessRound first = round(1, k, snapshots);
    InProcessRound later = round(2, k, snapshots);
    Switchboard firstLinks = new Switchboard();
    Switchboard laterLinks = new Switchboard();
    Parallel.alone(
        () -> later.after(first.attempt(firstLinks, _ -> 1)).attempt(laterLinks, _ -> 1));
    for (int bank = 0; bank < BANKS.size(); bank++) {
      int site = hub ? BANKS.size() : bank;
      first.replay(site, firstLinks);
      later.replay(site, laterLinks);
    }
    if (hub) {
      MadeUpGraph large = new MadeUpGraph();
      Parallel.alone(() -> IntStream.range(0, LARGE_SOLVES).forEach(large::solve));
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
            BANKS,
            false,
            Weighting.AMOUNT);
    return new InProcessRound(spec, snapshots, _ -> Progress.NONE);
  }
}
