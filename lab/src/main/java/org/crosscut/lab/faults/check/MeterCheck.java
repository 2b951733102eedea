package org.crosscut.lab.faults.check;

import java.util.List;
import java.util.Optional;
import org.crosscut.lab.faults.history.Call;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.lab.faults.history.History;
import org.crosscut.protocol.Manifest;
import org.crosscut.site.NodeConfig;

/**
 * Holds the nodes' count of bytes against the link process's. The hub commits on the first, so what
 * that misses must fit into the room that it keeps, even in a round that is far from the bound.
 * Every round, refused or not, must also stay under that bound.
 */
record MeterCheck(History history, Rounds rounds, Findings findings) {
  private static final long REPORT_BYTES_A_BANK = 24 << 10;
  private static final long RESTART_BYTES_A_BANK = 12 << 10;
  private static final long ELECTION_BYTES_A_BANK = 24 << 10;

  /** A site is healed once its own voters agree, and its handshakes with others may lag. */
  private static final long HANDSHAKE_MILLIS = 3000;

  private static final long OVERHEAD_BYTES_A_BANK = 128 << 10;
  private static final double EPSILON = 0.5;

  void run() {
    history.calls(Call.Kind.COUNT_BYTES).forEach(this::checkBound);
    if (rounds.manifests().stream().allMatch(manifest -> manifest.bytes().observed() == null)) {
      return;
    }
    for (Rounds.Round round : rounds.all()) {
      Manifest manifest = round.manifest();
      if (manifest != null && !isUndated(round, manifest)) {
        Long observed = manifest.bytes().observed();
        long room = roomBytes(round);
        findings.expect(
            Promise.TRAFFIC,
            observed != null && observed - manifest.bytes().total() <= room,
            "in round %d the nodes counted %d bytes and the link %s, with room kept for %d more",
            round.id(),
            manifest.bytes().total(),
            observed,
            room);
      }
    }
  }

  /** A refused round names no vertices, so it gets the most that any clustering had. */
  private void checkBound(Call count) {
    Optional<Rounds.Round> round = rounds.find(count.subject());
    double n =
        round
            .map(Rounds.Round::manifest)
            .map(Manifest::vertices)
            .orElse(rounds.manifests().stream().mapToLong(Manifest::vertices).max().orElse(1));
    double bound =
        n * Math.log(n) / Math.log(2) / (EPSILON * EPSILON)
            + OVERHEAD_BYTES_A_BANK
                * round
                    .map(Rounds.Round::manifest)
                    .map(Manifest::banks)
                    .orElse(history.plan().banks())
                    .size();
    findings.expect(
        Promise.TRAFFIC,
        Long.parseLong(count.reply()) <= bound,
        "round %d (%s) sent %s bytes, and its bound is %.0f",
        count.subject(),
        round.map(each -> each.last().state()).orElse("unknown"),
        count.reply(),
        bound);
  }

  /** The link's count of a clustering needs the hub's times to be true. */
  private boolean isUndated(Rounds.Round round, Manifest manifest) {
    return manifest.bytes().observed() == null
        && history.had(
            Fault.Kind.CLOCK_JUMP, NodeConfig.HUB, round.askedMillis(), round.endedMillis());
  }

  /** The numbers are the documented ones, and on purpose not the hub's constants. */
  private long roomBytes(Rounds.Round round) {
    List<Fault> atEnd =
        history.faults().stream()
            .filter(fault ->
                fault.overlaps(round.endedMillis() - HANDSHAKE_MILLIS, round.endedMillis()))
            .toList();
    int restarts =
        atEnd.stream()
            .filter(fault -> fault.kind().hindersVoters())
            .mapToInt(fault -> fault.nodes().size() * (history.isHub(fault.site()) ? 2 : 1))
            .sum();
    long handshakes = Math.min(restarts * RESTART_BYTES_A_BANK, ELECTION_BYTES_A_BANK);
    return history.plan().banks().size() * (REPORT_BYTES_A_BANK + handshakes);
  }
}
