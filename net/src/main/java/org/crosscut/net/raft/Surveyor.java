package org.crosscut.net.raft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.crosscut.net.raft.Survey.Order;

/**
 * Exchanges {@link Report}s with the other voters, as the reply to an empty {@code raft.report}.
 */
final class Surveyor {
  /** How many contact timeouts an overrule gives silent voters, which may be starting. */
  private static final int GRACE = 4;

  private final LogConfig config;
  private final Peers peers;
  private long begunNanos = System.nanoTime();
  private long unorderedNanos = begunNanos;

  Surveyor(LogConfig config, Peers peers, Supplier<Report> own) {
    this.config = config;
    this.peers = peers;
    peers.serve("raft.report", (_, _) -> own.get().encode());
  }

  /** Says that the voter has just stopped voting, or has been given another disk. */
  void begin() {
    begunNanos = System.nanoTime();
    unorderedNanos = begunNanos;
  }

  /** Asks every other voter once. */
  Survey survey(Report own, boolean overruled) {
    long nowNanos = System.nanoTime();
    long timeoutNanos = config.contactTimeout().toNanos();
    boolean settled = nowNanos - begunNanos > config.longestElection().toNanos();
    if (!overruled) unorderedNanos = nowNanos;
    Order given = nowNanos - unorderedNanos > GRACE * timeoutNanos ? Order.RIPE : Order.FRESH;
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
    return new Survey(
        config.self(), config.voters(), reports, settled, overruled ? given : Order.NONE);
  }
}
