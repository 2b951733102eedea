package org.crosscut.lab.faults.nemesis;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.crosscut.client.Failure;
import org.crosscut.client.Folders;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.lab.faults.host.HostFaults.Disk;
import org.crosscut.site.NodeConfig;

/** What one blow does to its victims, and how that is undone. */
record Harm(Testbed bed, Blow blow, List<String> nodes) {
  /** Certificates are valid from a day before the cluster was made. */
  private static final int MOST_HOURS_BACK = 20;

  private static final int MOST_DAYS_AHEAD = 730;

  private static final Duration PROMOTION_PATIENCE = Duration.ofMinutes(2);
  private static final Duration AWAKE = Duration.ofMillis(100);
  private static final Duration ASLEEP = AWAKE.multipliedBy(9);
  private static final Duration BETWEEN_STALLS = Duration.ofMillis(150);

  void cause(SplittableRandom random, Reporter reporter) throws IOException {
    LocalCluster cluster = bed.cluster();
    switch (blow.kind()) {
      case KILL_LEADER,
          KILL_FOLLOWER,
          KILL_PORTER,
          KILL_WORKER,
          KILL_BUSY_WORKER,
          KILL_MAJORITY,
          KILL_SITE ->
          kill();
      case PAUSE_LEADER, PAUSE_FOLLOWER, PAUSE_PORTER, PAUSE_WORKER, BRIEF_PAUSE, SLOW_WORKER ->
          nodes.forEach(cluster::pause);
      case EMPTY_DISK, LOST_HUB -> {
        kill();
        for (String node : nodes) {
          Folders.delete(cluster.data(node));
        }
      }
      case OLD_DISK -> {
        kill();
        Disks.restore(cluster.data(nodes.getFirst()), backup());
      }
      case DAMAGED_DISK -> {
        kill();
        reporter.note("Damaged " + Disks.damage(cluster.data(nodes.getFirst()), random));
      }
      case HUNG_DISK -> setDisks(Disk.HUNG);
      case FAILING_DISK, FAILING_DISKS -> setDisks(Disk.FAILING);
      case FULL_DISK -> setDisks(Disk.FULL);
      case CLOCK_JUMP ->
          setClocks(
              random.nextInt(3) == 0
                  ? Duration.ofHours(-random.nextInt(1, MOST_HOURS_BACK))
                  : Duration.ofDays(random.nextInt(1, MOST_DAYS_AHEAD)));
      case PART_WORKERS -> {
        bed.hosts().cutFromPort(nodes.getFirst(), port(nodes.getLast()));
        bed.hosts().cutFromPort(nodes.getLast(), port(nodes.getFirst()));
      }
      case BROKEN_ROUTE -> bed.hosts().cutFromPort(nodes.getFirst(), port(nodes.getLast()));
      case STALL_FOLLOWERS -> nodes.forEach(cluster::pause);
      case SLOW_DISKS -> setDisks(Disk.SLOW);
      case CANCEL -> new RoundWatch(cluster.client().hub()).cancel();
      case SHORT_CUT, LONG_CUT -> cluster.link().cut(blow.site());
      case STALL_IN, STALL_OUT -> setStalled(true);
      case SPLIT_HUBS -> bed.splitHubs(true);
      case PROMOTION -> promote(reporter);
      case KILL_ENGINE ->
          nodes.forEach(node -> bed.engineOf(node).ifPresent(ProcessHandle::destroyForcibly));
      case RESTART -> nodes.forEach(cluster::stop);
      case ADMISSION, DEPARTURE, HOLD, RISE, ADD_VOTER, REMOVE_VOTER ->
          throw new Failure(blow.kind() + " is no blow.");
    }
  }

  /** Keeps it up for the blow's length. */
  void sustain() {
    if (blow.kind() == Fault.Kind.STALL_FOLLOWERS) {
      Tasks.sleep(blow.length());
      nodes.forEach(bed.cluster()::resume);
      Tasks.sleep(BETWEEN_STALLS);
      nodes.forEach(bed.cluster()::pause);
    }
    if (blow.kind() != Fault.Kind.SLOW_WORKER) {
      Tasks.sleep(blow.length());
      return;
    }
    for (long naps = blow.length().dividedBy(ASLEEP.plus(AWAKE)); naps > 0; naps--) {
      Tasks.sleep(ASLEEP);
      nodes.forEach(bed.cluster()::resume);
      Tasks.sleep(AWAKE);
      nodes.forEach(bed.cluster()::pause);
    }
  }

  void undo() {
    LocalCluster cluster = bed.cluster();
    switch (blow.kind()) {
      case PAUSE_LEADER, PAUSE_FOLLOWER, PAUSE_PORTER, PAUSE_WORKER, BRIEF_PAUSE, SLOW_WORKER ->
          nodes.forEach(cluster::resume);
      case HUNG_DISK, FAILING_DISK, FAILING_DISKS, FULL_DISK, SLOW_DISKS -> setDisks(Disk.SOUND);
      case STALL_FOLLOWERS -> nodes.forEach(cluster::resume);
      case CANCEL, PROMOTION, KILL_ENGINE -> {}
      case SPLIT_HUBS -> bed.splitHubs(false);
      case CLOCK_JUMP -> setClocks(Duration.ZERO);
      case PART_WORKERS, BROKEN_ROUTE -> nodes.forEach(node -> bed.hosts().cutFromPort(node, 0));
      case SHORT_CUT, LONG_CUT -> cluster.link().heal(blow.site());
      case STALL_IN, STALL_OUT -> setStalled(false);
      default -> nodes.forEach(cluster::launch);
    }
  }

  /** Where the old copy of the victim's disk waits. */
  Path backup() {
    return bed.cluster().data(nodes.getFirst()).resolveSibling("backup");
  }

  /** Like an operator, it asks again while other faults stand in the way. */
  void promote(Reporter reporter) {
    long deadline = System.nanoTime() + PROMOTION_PATIENCE.toNanos();
    while (true) {
      try {
        bed.cluster().client().hubs().promote(blow.site(), Reporter.SILENT);
        return;
      } catch (Failure notYet) {
        if (System.nanoTime() - deadline > 0) throw notYet;
        reporter.note("Promoting again: " + notYet.getMessage());
      }
    }
  }

  private void kill() {
    bed.cluster().kill(nodes.toArray(String[]::new));
  }

  private void setDisks(Disk disk) {
    nodes.forEach(node -> bed.hosts().setDisk(node, disk));
  }

  private void setClocks(Duration ahead) {
    nodes.forEach(node -> bed.hosts().setClock(node, ahead));
  }

  private int port(String node) {
    return NodeConfig.read(bed.cluster().folder().config(node)).self().rpcPort();
  }

  /** Only a bank's link with the hub stalls, so other banks must hear of it from the hub. */
  private void setStalled(boolean stalled) {
    int bank = bed.sites().indexOf(blow.site());
    int hub = bed.sites().indexOf(NodeConfig.HUB);
    boolean inward = blow.kind() == Fault.Kind.STALL_IN;
    bed.hosts().setStalled(inward ? hub : bank, inward ? bank : hub, stalled);
  }
}
