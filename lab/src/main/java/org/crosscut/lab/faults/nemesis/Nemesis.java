package org.crosscut.lab.faults.nemesis;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.crosscut.base.Troubles;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.lab.faults.history.HistoryWriter;
import org.crosscut.site.http.NodeStatus;

/**
 * Causes faults in a local cluster, and logs them. Different sites may be struck at once.
 *
 * @param leaving the voters that are being removed, which may end and need not recover
 */
public record Nemesis(Testbed bed, HistoryWriter history, Reporter reporter, Set<String> leaving) {
  private static final Duration RECOVERY_PATIENCE = Duration.ofMinutes(2);

  /** How long a node runs on after its disk was copied, or has stopped failing. */
  private static final Duration AGEING = Duration.ofSeconds(3);

  private interface Chore {
    void run(String node) throws IOException;
  }

  Nemesis without(String voter) {
    return new Nemesis(bed, history, reporter, Set.of(voter));
  }

  /** Returns whether the site recovered with no more help than having its nodes started. */
  public boolean strike(Blow blow) {
    Aim aim = new Aim(bed, blow, new SplittableRandom(blow.seed()));
    return strike(blow, aim::victims, aim, Harm::sustain);
  }

  /**
   * Promotes a hub, also one that is being struck. A promotion is logged as a fault, since it may
   * cost a round.
   */
  boolean promote(String hub) {
    Harm harm = new Harm(bed, new Blow(Fault.Kind.PROMOTION, hub, Duration.ZERO, 0), List.of());
    return order(Fault.Kind.PROMOTION, hub, () -> harm.promote(reporter));
  }

  /** Strikes so long after an operator's work has begun. Returns whether both went well. */
  boolean strikeDuring(BooleanSupplier work, Blow blow, Duration delay) {
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      Future<Boolean> recovered =
          thread.submit(() -> {
            Tasks.sleep(delay);
            return strike(blow);
          });
      boolean done = work.getAsBoolean();
      return Tasks.result(recovered) && done;
    }
  }

  /** Logs an operator's order as lasting until it is carried out. Returns whether it was. */
  boolean order(Fault.Kind kind, String site, Runnable order) {
    return order(kind, site, order, List::of);
  }

  /** The same for an order about nodes, whose names may be known only afterwards. */
  boolean order(Fault.Kind kind, String site, Runnable order, Supplier<List<String>> nodes) {
    long began = history.nowMillis();
    String problem = null;
    try {
      order.run();
    } catch (Failure e) {
      problem = e.getMessage();
    }
    long ended = history.nowMillis();
    return log(new Fault(kind, site, nodes.get(), began, ended, ended, null, problem));
  }

  /** Keeps the fault in force while {@code meanwhile} runs. */
  boolean strike(Blow blow, Runnable meanwhile) {
    Aim aim = new Aim(bed, blow, new SplittableRandom(blow.seed()));
    return strike(blow, aim::victims, aim, _ -> meanwhile.run());
  }

  /**
   * Strikes the nodes that {@code choice} names, given their leader. It may wait for its moment.
   */
  boolean strike(Blow blow, Function<NodeStatus, List<String>> choice, Runnable meanwhile) {
    return strike(
        blow, choice, new Aim(bed, blow, new SplittableRandom(blow.seed())), _ -> meanwhile.run());
  }

  private boolean strike(
      Blow blow, Function<NodeStatus, List<String>> choice, Aim aim, Consumer<Harm> meanwhile) {
    long began = history.nowMillis();
    long undone = began;
    long healed;
    List<String> nodes = List.of();
    String stage = null;
    String problem = null;
    try {
      NodeStatus leader = awaitWhole(blow.site(), Set.of());
      nodes = choice.apply(leader);
      Harm harm = new Harm(bed, blow, nodes);
      if (blow.kind() == Fault.Kind.OLD_DISK) {
        restart(blow.site(), nodes, node -> Disks.copy(cluster().data(node), harm.backup()));
        Tasks.sleep(AGEING);
      }
      stage = bed.stage(blow.site(), leader.node());
      began = history.nowMillis();
      harm.cause(aim.random(), reporter);
      aim.release();
      meanwhile.accept(harm);
      undone = history.nowMillis();
      harm.undo();
      awaitWhole(blow.site());
      if (blow.kind() == Fault.Kind.LOST_HUB) {
        awaitBanks(blow.site());
      }
      healed = history.nowMillis();
      if (blow.kind() == Fault.Kind.FAILING_DISK || blow.kind() == Fault.Kind.FAILING_DISKS) {
        // Only now are the bytes of the failed syncs gone, which shows whether any were trusted.
        Tasks.sleep(AGEING);
        restart(blow.site(), nodes, bed.hosts()::remount);
      }
    } catch (Failure | IOException e) {
      aim.release();
      healed = history.nowMillis();
      problem = e.getMessage();
    }
    return log(new Fault(blow.kind(), blow.site(), nodes, began, undone, healed, stage, problem));
  }

  private boolean log(Fault fault) {
    history.add(fault);
    reporter.note(fault.problem() == null ? fault.toString() : fault + ": " + fault.problem());
    return fault.problem() == null;
  }

  /** Stops voters for work on their disks. That is a fault of its own, and is logged as one. */
  private void restart(String site, List<String> nodes, Chore chore) throws IOException {
    boolean leads = nodes.contains(awaitWhole(site).node());
    Fault.Kind kind =
        nodes.size() > 1
            ? Fault.Kind.KILL_SITE
            : leads ? Fault.Kind.KILL_LEADER : Fault.Kind.KILL_FOLLOWER;
    long began = history.nowMillis();
    cluster().kill(nodes.toArray(String[]::new));
    for (String node : nodes) {
      chore.run(node);
    }
    long undone = history.nowMillis();
    nodes.forEach(cluster()::launch);
    awaitWhole(site);
    history.add(new Fault(kind, site, nodes, began, undone, history.nowMillis(), null, null));
  }

  /** Waits until a new hub has heard each bank, though another fault may take one away again. */
  private void awaitBanks(String site) {
    Set<String> unheard = new TreeSet<>(cluster().client().banks());
    BooleanSupplier allHeard =
        () -> {
          NodeStatus hub = awaitWhole(site);
          unheard.retainAll(hub.unreachable());
          return unheard.isEmpty();
        };
    if (!Tasks.await(RECOVERY_PATIENCE, allHeard)) {
      throw new Failure("the new hub never heard " + unheard);
    }
  }

  private static boolean isOfAnotherSite(Troubles.Trouble trouble) {
    return trouble.kind().equals("standby");
  }

  private LocalCluster cluster() {
    return bed.cluster();
  }

  /** Waits until every voter of the site is ready, and returns its leader's status. */
  private NodeStatus awaitWhole(String name) {
    return awaitWhole(name, leaving);
  }

  private NodeStatus awaitWhole(String name, Set<String> excused) {
    SiteClient site = cluster().client().site(name);
    long deadline = System.nanoTime() + RECOVERY_PATIENCE.toNanos();
    while (true) {
      List<String> voters = site.nodes().stream().filter(node -> !excused.contains(node)).toList();
      List<NodeStatus> ready =
          voters.stream()
              .flatMap(node -> site.status(node).stream())
              .filter(status ->
                  status.ready() && status.troubles().stream().allMatch(Nemesis::isOfAnotherSite))
              .toList();
      Optional<NodeStatus> leader =
          ready.stream().filter(status -> status.leads() && status.down().isEmpty()).findFirst();
      if (ready.size() == voters.size() && leader.isPresent()) {
        return leader.get();
      }
      for (String node : bed.nodes(name)) {
        if (!excused.contains(node) && !cluster().isRunning(node)) {
          throw new Failure(node + " ended by itself; see " + cluster().log(node));
        }
      }
      if (System.nanoTime() - deadline > 0) {
        throw new Failure(
            "only %s are ready".formatted(ready.stream().map(NodeStatus::node).toList()));
      }
      Tasks.sleep(Duration.ofMillis(200));
    }
  }
}
