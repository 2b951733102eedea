package org.crosscut.bank.node;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.crosscut.base.Unavailable;
import org.crosscut.ledger.Intake;
import org.crosscut.ledger.Ledger;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.ClusteringRoutes;
import org.crosscut.site.http.ServedClusterings;
import org.crosscut.site.http.StatusRoutes;
import org.crosscut.site.node.Heap;
import org.crosscut.site.node.Node;
import org.crosscut.site.node.Voter;
import org.crosscut.site.node.Worker;
import org.jspecify.annotations.Nullable;

/** Starts a node of a bank. */
public final class BankNode {
  private static final long LARGE_ROWS = 400_000;
  private static final Duration HEAP_WATCH = Duration.ofSeconds(1);

  private static final Duration TIDY_EVERY = Duration.ofSeconds(1);
  private static final Duration FOLLOW_EVERY = Duration.ofSeconds(15);

  /** A share needs about ten times its stored pairs. */
  private static final int HEAP_OVER_COPY = 12;

  /** A round keeps sets of banks in the bits of a long. The ledger would take 256. */
  private static final int MOST_BANKS = Long.SIZE;

  /** The log's cache, the server, and the newest rows, names and ids must fit at any size. */
  private static final long TOO_SMALL_HEAP_BYTES = 88 << 20;

  private BankNode() {}

  public static Node start(NodeConfig config) throws IOException {
    checkLimits(config);
    Node node = new Node(config);
    var local = new AtomicReference<@Nullable VoterService>();
    LedgerCopy copy = new LedgerCopy(Runtime.getRuntime().maxMemory() / HEAP_OVER_COPY);
    Worker worker =
        new Worker(
            node,
            spec ->
                BankRole.computation(
                    spec,
                    config.siteNumber(),
                    new VoterCalls(node, spec.round(), local.get(), copy)));
    if (config.self().voter()) {
      Ledger ledger =
          node.own(new Ledger(node.path("ledger"), config.banks(), config.siteNumber()));
      SharedCurrency currency = new SharedCurrency(config, ledger);
      BankRole role = new BankRole(config, ledger, currency, node.path("origin"));
      var voter = Voter.start(node, worker, role);
      voter.log().watch(node.path("ledger"));
      ledger.onDamage(voter.log()::reportDamage);
      role.servedBy(voter);
      LabelTables tables = new LabelTables(voter.files());
      node.repeat("tidy", TIDY_EVERY, tables::tidy);
      VoterService service = new VoterService(ledger, voter.files(), tables);
      service.serve(node);
      local.set(service);
      node.expectLargeRoundsOnce(() -> ledger.ownedRows() >= LARGE_ROWS);
      node.repeat(
          "heap-watch",
          HEAP_WATCH,
          () -> Heap.reserve(voter.expectRound(ledger.accounts()) + servingBytes(node)));
      Api api = new Api(voter);
      ServedClusterings servedClusterings = new ServedClusterings(voter);
      StatusRoutes.add(api, voter);
      ClusteringRoutes.add(api, servedClusterings);
      Intake intake = new Intake(ledger, voter.log()::append);
      intake.beforeRefusing(() -> catchUp(voter));
      currency.start(node, voter.log(), intake);
      new TransferRoutes(api, voter, intake).add(api);
      new SourceRoutes(voter, ledger, intake).add(api);
      new AccountRoutes(voter, servedClusterings, tables).add(api);
      ReconciliationRoutes.add(api, voter, ledger);
      LossRoutes.add(api, voter, role);
      api.start();
    } else {
      VoterCalls calls = new VoterCalls(node, 0, null, copy);
      node.repeat(
          "follow-ledger",
          FOLLOW_EVERY,
          () -> {
            if (!node.inRound()) calls.follow();
          });
    }
    return node;
  }

  /** With no quorum, a voter that has once caught up may still say what is wrong with a batch. */
  private static void catchUp(Voter<?, ?, ?> voter) {
    try {
      voter.log().awaitCurrent();
    } catch (Unavailable e) {
      if (!voter.log().caughtUp()) throw e;
    }
  }

  /**
   * Room beside a round's for the log's cache and the young space, where clients are served
   * throughout. A tight heap pauses often, and a pause that touches new pages is twice as long.
   */
  private static long servingBytes(Node node) {
    if (!node.expectsLargeRounds()) return 0;
    // A lone voter has no follower for which to keep the log's entries.
    return Heap.initialBytes() / (node.config().voters().size() > 1 ? 1 : 2);
  }

  private static void checkLimits(NodeConfig config) throws IOException {
    if (config.banks().size() > MOST_BANKS) {
      throw new IllegalArgumentException(
          "at most " + MOST_BANKS + " banks, got " + config.banks().size());
    }
    long heapBytes = Runtime.getRuntime().maxMemory();
    if (config.self().voter() && heapBytes <= TOO_SMALL_HEAP_BYTES) {
      throw new IOException(
          "%s cannot take batches in a heap of %d MiB. Start it with -Xmx256m or more"
              .formatted(config.name(), heapBytes >> 20));
    }
  }
}
