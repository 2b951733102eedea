package org.crosscut.lab.faults.nemesis;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.crosscut.client.Tasks;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.http.NodeStatus;

/** Picks a blow's victims. */
record Aim(Testbed bed, Blow blow, SplittableRandom random) {
  /** No round may be running, and then a worker is struck at rest. */
  private static final Duration WAIT_FOR_STAGE = Duration.ofSeconds(10);

  private static final int LONGEST_HEAD_START_MILLIS = 500;
  private static final String RECEIVING = "sparsify";
  private static final String UPLOADED = "solve at hub";
  private static final List<String> BANK_STAGES =
      List.of(
          "build",
          "names",
          "resistances",
          "sample",
          "label table",
          UPLOADED,
          "refine",
          "score at hub");
  private static final List<String> HUB_STAGES =
      List.of(RECEIVING, "merge", "labels", "refine at banks", "score");

  List<String> victims(NodeStatus leader) {
    List<String> voters = shuffled(bed.voters(blow.site()));
    return switch (blow.kind()) {
      case KILL_LEADER, PAUSE_LEADER -> List.of(leader.node());
      case KILL_FOLLOWER, PAUSE_FOLLOWER -> follower(voters, leader);
      case KILL_PORTER, PAUSE_PORTER -> {
        awaitUploads();
        yield follower(voters, leader);
      }
      case KILL_ENGINE -> atWork(leader);
      case EMPTY_DISK, OLD_DISK, DAMAGED_DISK, RESTART -> voters.subList(0, 1);
      case HUNG_DISK, FAILING_DISK, FULL_DISK ->
          List.of(random.nextBoolean() ? leader.node() : voters.getFirst());
      case CLOCK_JUMP -> random.nextBoolean() ? voters : List.of(leader.node());
      case KILL_MAJORITY -> voters.subList(0, voters.size() / 2 + 1);
      case KILL_SITE, FAILING_DISKS, SLOW_DISKS -> voters;
      case STALL_FOLLOWERS -> voters.stream().filter(node -> !node.equals(leader.node())).toList();
      case BROKEN_ROUTE -> shuffled(bed.nodes(blow.site())).subList(0, 2);
      case LOST_HUB -> bed.nodes(blow.site());
      case KILL_WORKER, PAUSE_WORKER, BRIEF_PAUSE, SLOW_WORKER -> computing(1);
      case KILL_BUSY_WORKER -> {
        List<String> victim = computing(1);
        release();
        Tasks.sleep(Duration.ofMillis(random.nextInt(LONGEST_HEAD_START_MILLIS)));
        yield victim;
      }
      case PART_WORKERS -> computing(2);
      case SHORT_CUT,
          LONG_CUT,
          STALL_IN,
          STALL_OUT,
          CANCEL,
          PROMOTION,
          SPLIT_HUBS,
          ADMISSION,
          DEPARTURE,
          HOLD,
          RISE,
          ADD_VOTER,
          REMOVE_VOTER ->
          List.of();
    };
  }

  /** Lets the site's workers go on. */
  void release() {
    bed.workers(blow.site()).forEach(worker -> bed.hosts().holdAtStage(worker, ""));
  }

  /** Workers that have just begun some stage. They wait there until {@link #release}. */
  private List<String> computing(int count) {
    List<String> stages = blow.site().equals(NodeConfig.HUB) ? HUB_STAGES : BANK_STAGES;
    String stage = stages.get(random.nextInt(stages.size()));
    List<String> workers = shuffled(bed.workers(blow.site()));
    workers.forEach(worker -> bed.hosts().holdAtStage(worker, stage));
    Tasks.await(WAIT_FOR_STAGE, () -> heldAt(stage, workers).count() >= count);
    return Stream.concat(heldAt(stage, workers), workers.stream()).distinct().limit(count).toList();
  }

  /** A node of the team, some way into a round. It may be at rest if none begins. */
  private List<String> atWork(NodeStatus leader) {
    List<String> stages = leader.bank() ? BANK_STAGES : HUB_STAGES;
    List<String> late = stages.subList(random.nextInt(stages.size()), stages.size());
    Tasks.await(WAIT_FOR_STAGE, () -> late.contains(bed.stage(blow.site(), leader.node())));
    List<String> team =
        bed.cluster().client().site(blow.site()).status(leader.node()).orElse(leader).team();
    return Stream.concat(shuffled(team).stream(), bed.nodes(blow.site()).stream())
        .filter(node -> bed.engineOf(node).isPresent())
        .limit(1)
        .toList();
  }

  /** Keeps the hub's ranks from fetching, until one bank or all of them have uploaded. */
  private void awaitUploads() {
    List<String> workers = bed.workers(NodeConfig.HUB);
    workers.forEach(worker -> bed.hosts().holdAtStage(worker, RECEIVING));
    List<String> banks = shuffled(bed.cluster().client().banks());
    List<String> awaited = random.nextBoolean() ? banks : banks.subList(0, 1);
    Tasks.await(
        WAIT_FOR_STAGE,
        () ->
            heldAt(RECEIVING, workers).findAny().isPresent()
                && awaited.stream().allMatch(this::hasUploaded));
  }

  private boolean hasUploaded(String bank) {
    return bed.voters(bank).stream().anyMatch(voter -> bed.stage(bank, voter).equals(UPLOADED));
  }

  private static List<String> follower(List<String> voters, NodeStatus leader) {
    return voters.stream().filter(node -> !node.equals(leader.node())).limit(1).toList();
  }

  private Stream<String> heldAt(String stage, List<String> workers) {
    return workers.stream().filter(worker -> bed.hosts().isHeldAt(worker, stage));
  }

  private List<String> shuffled(List<String> nodes) {
    List<String> all = new ArrayList<>(nodes);
    Collections.shuffle(all, random);
    return all;
  }
}
