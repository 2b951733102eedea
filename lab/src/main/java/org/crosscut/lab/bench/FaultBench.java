package org.crosscut.lab.bench;

import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.crosscut.base.Weighting;
import org.crosscut.client.Failure;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.ClusterSpec.Size;
import org.crosscut.lab.faults.host.HostFaults.Disk;
import org.crosscut.lab.faults.nemesis.Testbed;
import org.crosscut.lab.feed.Feeder;
import org.crosscut.lab.feed.MadeUpGraph;
import org.crosscut.lab.feed.Scorer;
import org.crosscut.lab.generate.AccountIds;
import org.crosscut.lab.generate.Market;
import org.crosscut.protocol.Manifest;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.http.NodeStatus;
import org.crosscut.site.node.Node;

/**
 * What one fault costs a round, under a live feed. Two divided banks and a hub of five run as large
 * ones do. Clean rounds take turns with rounds in which one node fails, and stays so until the end.
 */
public final class FaultBench {
  private static final List<String> BANKS = List.of("bank0", "bank1");
  private static final Size BANK = new Size(3, 0);
  private static final Size HUB = new Size(5, 0);
  private static final int TRANSFERS_AN_ACCOUNT = 15;
  private static final int DAYS = 7;
  private static final int LIVE_RATE = 4000;
  private static final Duration LIVE_LENGTH = Duration.ofDays(1);
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  /** Two clean rounds differ by less, through their pseudonyms and cuts. */
  private static final double MOST_INDEX_LOST = 0.03;

  private enum Harm {
    KILLED,
    PAUSED,
    SLOW,
    SLOW_DISK
  }

  private record Target(Harm harm, boolean atHub, boolean leads) {}

  private record Outcome(Manifest manifest, double seconds, long gapMillis, double randIndex) {}

  private final Rig rig;
  private final MadeUpGraph graph;
  private final Random random;
  private final Testbed bed;
  private final Machines machines;
  private final AtomicLong spans = new AtomicLong();
  private final AtomicLong worstMicros = new AtomicLong();
  private volatile boolean feeds = true;

  /** Faults are timed by this, so that none comes after its round. */
  private double quickestSeconds = Double.MAX_VALUE;

  public FaultBench(Rig rig, int accounts, int k, long seed) {
    this.rig = rig;
    this.graph =
        new MadeUpGraph(
            accounts,
            k,
            k / 10,
            seed,
            0.15,
            0,
            null,
            AccountIds.NUMBERS,
            Market.TIDY,
            false,
            0,
            false);
    this.random = new Random(seed);
    int cores = Math.max(1, Machines.cores().length / (BANKS.size() * BANK.nodes() + HUB.nodes()));
    this.bed =
        Testbed.at(
            rig.scratch("bed"),
            "-XX:ActiveProcessorCount=" + cores,
            "-Dcrosscut.threads=" + cores,
            "-D" + Node.DIVIDED_PROPERTY + "=1",
            "-Dcrosscut.newDealAccounts=1",
            "-Dcrosscut.longUploadEdges=1");
    this.machines = new Machines(bed.cluster(), cores);
  }

  /** Every sixteen faults have each harm once at a leader and a follower, of a bank and the hub. */
  public void run(int faults) {
    try (bed) {
      NodeConfig.Policy large =
          new NodeConfig.Policy(2, Weighting.AMOUNT, null, null, 1L, null, true, true, null);
      Set<String> apart = Set.of(BANKS.getFirst(), BANKS.getLast(), NodeConfig.HUB);
      double mbps = ClusterSpec.DEFAULT_WAN_MBPS;
      bed.cluster()
          .up(
              new ClusterSpec(BANKS, BANK, HUB, mbps, false, false, large, false, apart),
              rig.reporter());
      feeder(0, (long) TRANSFERS_AN_ACCOUNT * graph.accounts(), DAYS).load(rig.reporter());
      CompletableFuture<Long> feed = CompletableFuture.supplyAsync(this::feed);
      try {
        var _ = cleanRound(feed);
        List<Target> targets = new ArrayList<>();
        for (int fault = 0; fault < faults; fault++) {
          if (targets.isEmpty()) targets.addAll(allTargets());
          measure(targets.removeLast(), feed);
        }
      } finally {
        feeds = false;
      }
      Tasks.result(feed);
    }
  }

  private List<Target> allTargets() {
    List<Target> all = new ArrayList<>();
    for (Harm harm : Harm.values()) {
      for (int place = 0; place < 4; place++) all.add(new Target(harm, place < 2, place % 2 == 0));
    }
    Collections.shuffle(all, random);
    return all;
  }

  private void measure(Target target, CompletableFuture<Long> feed) {
    Outcome clean = cleanRound(feed);
    SiteClient site =
        client().site(target.atHub ? NodeConfig.HUB : BANKS.get(random.nextInt(BANKS.size())));
    List<String> followers = new ArrayList<>(site.nodes());
    String leader = site.findLeader().orElseThrow();
    followers.remove(leader);
    String victim = target.leads ? leader : followers.get(random.nextInt(followers.size()));
    quickestSeconds = Math.min(quickestSeconds, clean.seconds);
    double share = random.nextDouble(0.95);
    List<Runnable> cure = new ArrayList<>();
    Outcome hit =
        round(
            feed,
            () -> {
              Tasks.sleep(Duration.ofMillis((long) (1000 * share * quickestSeconds)));
              cure.add(strike(target.harm, victim));
            },
            () -> cure.forEach(Runnable::run));
    rig.print(
        "round %d, %s %s %s at %.0f%%: %+.1f s on %.1f, attempts %d, %+.0f%% bytes, slowest acknowledgment %d ms (%d), Rand index %.3f (%.3f)",
        hit.manifest.id(),
        target.harm,
        target.leads ? "leader" : "follower",
        victim,
        100 * share,
        hit.seconds - clean.seconds,
        clean.seconds,
        hit.manifest.attempts(),
        100.0 * hit.manifest.bytes().total() / clean.manifest.bytes().total() - 100,
        hit.gapMillis,
        clean.gapMillis,
        hit.randIndex,
        clean.randIndex);
    if (hit.randIndex < clean.randIndex - MOST_INDEX_LOST) {
      throw new Failure("round " + hit.manifest.id() + " found other clusters than a clean one.");
    }
  }

  private Runnable strike(Harm harm, String node) {
    return switch (harm) {
      case KILLED -> machines.kill(node);
      case PAUSED -> machines.pause(node);
      case SLOW -> machines.slow(node);
      case SLOW_DISK -> {
        bed.hosts().setDisk(node, Disk.SLOW);
        yield () -> bed.hosts().setDisk(node, Disk.SOUND);
      }
    };
  }

  private Outcome cleanRound(CompletableFuture<Long> feed) {
    if (!Tasks.await(PATIENCE, () -> BANKS.stream().allMatch(this::isPrepared))) {
      throw new Failure("the banks' followers have not prepared their districts.");
    }
    machines.pin();
    return round(feed, () -> {}, () -> {});
  }

  private boolean isPrepared(String bank) {
    SiteClient site = client().site(bank);
    return site.nodes().stream()
        .allMatch(node -> site.status(node).filter(FaultBench::isPrepared).isPresent());
  }

  private static boolean isPrepared(NodeStatus voter) {
    return voter.leads() || String.valueOf(voter.standing()).matches("(\\d+) of \\1 .*");
  }

  /** The scorer fails unless each cut holds exactly what was acknowledged up to it. */
  private Outcome round(CompletableFuture<Long> feed, Runnable meanwhile, Runnable afterwards) {
    worstMicros.set(0);
    long id = client().startRound(RoundRequest.of(graph.k()));
    Manifest manifest;
    try {
      meanwhile.run();
      manifest = client().awaitRound(id, rig.reporter());
    } finally {
      afterwards.run();
    }
    long span = spans.get();
    bed.cluster().awaitHealthy(PATIENCE);
    Tasks.await(PATIENCE, () -> spans.get() > span || feed.isDone());
    if (feed.isDone()) Tasks.result(feed);
    long gapMillis = worstMicros.get() / 1000;
    return new Outcome(
        manifest, manifest.seconds().total(), gapMillis, new Scorer(client(), id).score().ari());
  }

  private long feed() {
    return feeder(1, LIVE_RATE * LIVE_LENGTH.toSeconds(), 1)
        .live(
            LIVE_RATE,
            LIVE_LENGTH,
            (_, micros) -> {
              worstMicros.accumulateAndGet(micros.getMaxValue(), Math::max);
              spans.incrementAndGet();
              return feeds;
            });
  }

  private Feeder feeder(int night, long transfers, int days) {
    Feeder.Columns dated = new Feeder.Columns(LocalDate.now(ZoneOffset.UTC), days, true);
    return new Feeder(client(), graph, BANKS, night, transfers, dated);
  }

  private ClusterClient client() {
    return bed.cluster().client();
  }
}
