package org.crosscut.bank.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.crosscut.bank.groups.Collector;
import org.crosscut.bank.groups.Filing;
import org.crosscut.bank.round.BankRound;
import org.crosscut.bank.round.Brief;
import org.crosscut.bank.standing.Copy;
import org.crosscut.bank.standing.Standing;
import org.crosscut.base.Levels;
import org.crosscut.base.Unavailable;
import org.crosscut.ledger.Intake;
import org.crosscut.ledger.Ledger;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.backup.MarkBook;
import org.crosscut.site.engine.Computation;
import org.crosscut.site.engine.Engine;
import org.crosscut.site.engine.Part;
import org.crosscut.site.engine.Rank;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.ClusteringRoutes;
import org.crosscut.site.http.ServedClusterings;
import org.crosscut.site.http.StatusRoutes;
import org.crosscut.site.node.Node;
import org.crosscut.site.node.Voter;
import org.crosscut.site.node.Worker;
import org.crosscut.site.timeline.Informant;

/** Starts a node of a bank. */
public final class BankNode {
  /** In a node's data folder, for what it has prepared or copied. It may be deleted at any time. */
  public static final String STANDING_FOLDER = "standing";

  private static final long LARGE_ROWS = 400_000;

  private static final Duration TIDY_EVERY = Duration.ofSeconds(1);

  /** The log's cache, the server, and the newest rows, names and ids must fit at any size. */
  private static final long TOO_SMALL_HEAP_BYTES = 88 << 20;

  private BankNode() {}

  public static Node start(NodeConfig config, Engine.Launch engine) throws IOException {
    checkLimits(config);
    Node node = new Node(config, engine);
    Worker worker = new Worker(node);
    if (config.self().voter()) {
      Ledger ledger =
          node.own(new Ledger(node.path("ledger"), config.banks(), config.siteNumber()));
      SharedCurrency currency = new SharedCurrency(node.consortium()::members, ledger);
      MarkBook book = new MarkBook(node.path("watermarks"), config.banks().size());
      BankRole role = new BankRole(config, ledger, currency, node.path("origin"), book);
      var voter = Voter.start(node, worker, role);
      voter.admit(new Informant(voter));
      voter.log().watch(node.path("ledger"));
      ledger.onDamage(voter.log()::reportDamage);
      role.servedBy(voter);
      book.start(node, () -> !voter.log().identity().isEmpty());
      LabelTables tables = new LabelTables(voter.files());
      node.repeat("tidy", TIDY_EVERY, tables::tidy);
      node.repeat("sweep", TIDY_EVERY, () -> sweep(voter, ledger));
      VoterService service = new VoterService(ledger, voter.files(), tables);
      service.serve(node);
      AccountsCache.start(node, ledger);
      node.expectLargeRoundsOnce(() -> ledger.ownedRows() >= LARGE_ROWS);
      FlowFiles flowFiles = new FlowFiles(voter.files());
      ServedClusterings servedClusterings =
          new ServedClusterings(voter, kept -> flowFiles.of(kept).watchedFlows());
      Api api = new Api(voter, servedClusterings);
      StatusRoutes.add(api, voter);
      Preparer preparer = new Preparer(voter, ledger, role::entry, service.ofPins());
      preparer.start(api.metrics());
      role.countDistrictsBy(preparer::districts);
      ClusteringRoutes.add(api, servedClusterings, role.desk());
      Decisions decisions = new Decisions(voter, role.desk());
      CaseRoutes cases =
          new CaseRoutes(voter, servedClusterings, role.pins(), role.desk(), decisions);
      cases.add(api);
      FlowEvidenceRoutes flows =
          new FlowEvidenceRoutes(config.site(), flowFiles, servedClusterings, role.desk());
      flows.add(api, cases);
      new MemberRoutes(config.site(), servedClusterings, tables).add(api, cases);
      DeskRoutes leads = new DeskRoutes(servedClusterings, role.desk(), decisions);
      leads.add(api);
      OwnGroups groups =
          new OwnGroups(servedClusterings, tables, voter.files(), role.desk(), role.traces());
      new GroupEvidenceRoutes(voter, servedClusterings, groups, ledger.recent(), role.desk())
          .add(api, leads, cases);
      new WatchRoutes(voter, ledger, role.desk(), decisions, flows).add(api);
      Intake intake = new Intake(ledger, voter.log()::append);
      intake.takeChangesOnce(() -> voter.level().allows(Levels.FOURTH));

      intake.beforeRefusing(() -> catchUp(voter));
      intake.beforeOutsiders(role::requireCertainMembers);
      currency.start(node, voter.log(), intake);
      new TransferRoutes(api, voter, intake, role.aftermath(voter), role.senders(voter)).add(api);
      new SourceRoutes(voter, ledger, intake, role.aftermath(voter).profiles(intake)).add(api);
      new AccountRoutes(voter, servedClusterings, tables, flows, groups, role.desk()).add(api);
      ReconciliationRoutes.add(api, voter, ledger);
      LossRoutes.add(api, voter, role);
      new MotionRoutes(voter, role).add(api);
      role.serveTraces(api, voter);
      Collector.start(voter, role::entry);
      api.start();
    } else {
      new Copier(node).start();
    }
    return node;
  }

  /** An entry that is lost, or that meets a new cut, is simply logged again. */
  private static void sweep(Voter<?, ?, ?> voter, Ledger ledger) {
    if (voter.log().isLeader()) {
      ledger
          .guardsEntry()
          .or(ledger::sweepEntry)
          .ifPresent(entry -> voter.log().appendControl(entry).exceptionally(_ -> entry).join());
    }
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
   * Whether a data folder, or a backup, has ever been used with this voter's {@code bank.secret}.
   */
  public static boolean ranWithSecretOf(NodeConfig voter, Path data) throws IOException {
    byte[] secret = Files.readAllBytes(Path.of(voter.keys(), NodeConfig.SECRET_FILE));
    return Origin.keysIn(data.resolve("origin")).contains(WatermarkSeal.keyOf(secret));
  }

  /** The program of every rank. {@code standing} is its node's {@link #STANDING_FOLDER}. */
  public static Computation computation(RoundSpec spec, int bank, Path standing, boolean isVoter) {
    return rank -> {
      // A leader of release 0.6 may seat more than one.
      if (rank.part() == Part.WHOLE && rank.team().rank() > 0) return new byte[0];
      Brief brief = Json.read(rank.brief(), Brief.class);
      try (VoterCalls voters = new VoterCalls(rank.voters(), spec.round())) {
        BankRound round = new BankRound(spec, bank, brief, rank.courier(), voters, rank.progress());
        Standing folder =
            isVoter
                ? Standing.atVoter(standing, voters::tailSince)
                : new Standing(standing, new Copy(voters::askOffers));
        return switch (rank.part()) {
          case WHOLE -> round.runAlone(folder).encode();
          case SPEAKER -> round.speak().encode();
          case RANGE -> {
            round.runRange(rank.team(), rank.survivors(), rank.untilDeserted(), folder);
            yield new byte[0];
          }
        };
      }
    };
  }

  /** The engine's work between rounds. */
  public static byte[] prepare(byte[] order, Rank.Voters own) {
    if (Filing.takes(order)) return Filing.run(order);
    return Json.write(Json.read(order, Chore.class).run(own));
  }

  private static void checkLimits(NodeConfig config) throws IOException {
    long heapBytes = Runtime.getRuntime().maxMemory();
    if (config.self().voter() && heapBytes <= TOO_SMALL_HEAP_BYTES) {
      throw new IOException(
          "%s cannot take batches in a heap of %d MiB. Start it with -Xmx256m or more"
              .formatted(config.name(), heapBytes >> 20));
    }
  }
}
