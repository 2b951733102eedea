package org.crosscut.lab.faults.check;

import java.util.List;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.lab.faults.history.History;
import org.crosscut.protocol.Manifest;
import org.crosscut.site.NodeConfig;

/**
 * Holds the nodes' count of bytes against the link process's. The hub commits on the first, so what
 * that misses must fit into the room that it keeps, even in a round that is far from the bound.
 */
record MeterCheck(History history, Rounds rounds, Findings findings) {
  private static final long REPORT_BYTES_A_BANK = 24 << 10;
  private static final long RESTART_BYTES_A_BANK = 12 << 10;
  private static final long ELECTION_BYTES_A_BANK = 24 << 10;

  /** A site is healed once its own voters agree, and its handshakes with others may lag. */
  private static final long HANDSHAKE_MILLIS = 3000;

  void run() {
    if (rounds.manifests().stream().allMatch(manifest -> manifest.bytes().observed() == null)) {
      return;
    }
    for (Rounds.Round round : rounds.all()) {
      Manifest manifest = round.manifest();
      if (manifest != null) {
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

  /** The numbers are the documented ones, and on purpose not the hub's constants. */
  private long roomBytes(Rounds.Round round) {
    List<Fault> atEnd =
        history.faults().stream()
            .filter(fault ->
                fault.overlaps(round.endedMillis() - HANDSHAKE_MILLIS, round.endedMillis()))
            .toList();
    int restarts =
        atEnd.stream()
            .mapToInt(fault -> fault.nodes().size() * (fault.site().equals(NodeConfig.HUB) ? 2 : 1))
            .sum();
    long handshakes = Math.min(restarts * RESTART_BYTES_A_BANK, ELECTION_BYTES_A_BANK);
    return history.plan().banks().size() * (REPORT_BYTES_A_BANK + handshakes);
  }
}
