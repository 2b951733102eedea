package org.crosscut.bank.node;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.crosscut.ledger.Intake;
import org.crosscut.ledger.Ledger;
import org.crosscut.net.raft.LogConfig;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.BankState;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.ClusteringRoutes;
import org.crosscut.site.http.ServedClusterings;
import org.crosscut.site.http.StatusRoutes;
import org.crosscut.site.node.Heap;
import org.crosscut.site.node.Node;
import org.crosscut.site.node.Rank;
import org.crosscut.site.node.Voter;
import org.crosscut.site.node.Worker;

/** Starts a node of a bank. */
public final class BankNode {
  private static final long LARGE_ROWS = 400_000;
  private static final Duration HEAP_WATCH = Duration.ofSeconds(1);

  private static final Duration TIDY_EVERY = Duration.ofSeconds(1);

  private BankNode() {}

  public static Node start(NodeConfig config) throws IOException {
    Node node = new Node(config);
    ShardSource shards = new ShardSource(node);
    var first = new CompletableFuture<BiFunction<BankWork, Rank, byte[]>>();
    Worker worker =
        new Worker(
            node,
            spec ->
                new BankWork(
                    spec,
                    config.siteNumber(),
                    shards,
                    (work, rank) -> first.join().apply(work, rank)));
    if (config.self().voter()) {
      Ledger ledger =
          node.own(new Ledger(node.path("ledger"), config.banks(), config.siteNumber()));
      Depots depots =
          new Depots(
              node.path("spill"), Runtime.getRuntime().maxMemory(), LogConfig.DEFAULT_FLOOR_BYTES);
      BankRole role = new BankRole(config, ledger, depots);
      var voter = Voter.start(node, worker, role);
      first.complete((work, rank) -> Json.write(role.lead(voter, work, rank)));
      node.repeat("tidy", TIDY_EVERY, () -> tidy(voter, depots));
      shards.serve(ledger, voter.log()::reportDamage);
      node.expectLargeRoundsOnce(() -> ledger.ownedRows() >= LARGE_ROWS);
      node.repeat(
          "heap-watch",
          HEAP_WATCH,
          () ->
              Heap.reserve(
                  (node.computes() ? voter.heapBytes(ledger.accounts()) : 0) + servingBytes(node)));
      Api api = new Api(voter);
      ServedClusterings servedClusterings = new ServedClusterings(voter);
      StatusRoutes.add(api, voter);
      HeapRoom.guard(node, voter.log(), ledger::heapBytes, api.metrics());
      ClusteringRoutes.add(api, servedClusterings);
      TransferRoutes.add(
          api, new Intake(config.banks(), config.siteNumber(), voter.log()::append, ledger::stamp));
      new AccountRoutes(voter, servedClusterings).add(api);
      ReconciliationRoutes.add(api, voter, ledger);
      api.start();
    }
    return node;
  }

  /** Frees the disk of what a round left behind, however it ended. */
  private static void tidy(Voter<BankState, ?, ?> voter, Depots depots) {
    BankState state = voter.state();
    depots.end(state.newestRoundOver());
    if (!state.open()) {
      voter.files().abandonBeginning();
    }
  }

  /**
   * Room beside a round's for the log's cache and the young space, where clients are served
   * throughout. A tight heap pauses often, and a pause that touches new pages is twice as long.
   */
  private static long servingBytes(Node node) {
    return node.config().voters().size() > 1 && node.expectsLargeRounds() ? Heap.initialBytes() : 0;
  }
}
