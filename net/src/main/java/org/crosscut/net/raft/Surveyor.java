package org.crosscut.net.raft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Exchanges {@link Report}s with the other voters, as the reply to an empty {@code raft.report}.
 */
final class Surveyor {
  private final LogConfig config;
  private final Peers peers;
  private final long startedNanos = System.nanoTime();

  Surveyor(LogConfig config, Peers peers, Supplier<Report> own) {
    this.config = config;
    this.peers = peers;
    peers.serve("raft.report", (_, _) -> own.get().encode());
  }

  /** Asks every other voter once. */
  Survey survey(Report own, boolean overruled) {
    boolean settled = System.nanoTime() - startedNanos > config.contactTimeout().toNanos();
    List<String> others = config.others();
    List<CompletableFuture<byte[]>> calls =
        others.stream()
            .map(voter -> peers.call(voter, "raft.report", Peers.EMPTY, config.electionTimeout()))
            .toList();
    Map<String, Report> reports = new HashMap<>(Map.of(config.self(), own));
    for (int i = 0; i < others.size(); i++) {
      byte[] reply = calls.get(i).exceptionally(_ -> Peers.EMPTY).join();
      if (reply.length > 0) reports.put(others.get(i), Report.decode(reply));
    }
    return new Survey(config.voters(), reports, settled, overruled);
  }
}
