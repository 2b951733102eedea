package org.crosscut.lab.faults.nemesis;

import java.time.Duration;
import java.util.SplittableRandom;
import org.crosscut.lab.faults.history.Fault;

/**
 * A fault to cause.
 *
 * @param length how long it lasts before it is undone
 * @param seed picks among the nodes and files that fit
 */
public record Blow(Fault.Kind kind, String site, Duration length, long seed) {
  /**
   * Short cuts end before a round may be refused, and long ones after it must be. A hung disk
   * outlasts the time in which its leader must give way, and a broken route that in which a round
   * must move or the status fail.
   */
  static Blow draw(Fault.Kind kind, String site, SplittableRandom random) {
    int millis =
        switch (kind) {
          case KILL_LEADER,
              KILL_FOLLOWER,
              KILL_PORTER,
              EMPTY_DISK,
              OLD_DISK,
              DAMAGED_DISK,
              KILL_MAJORITY,
              KILL_SITE,
              LOST_HUB ->
              random.nextInt(4000);
          case PAUSE_LEADER, PAUSE_FOLLOWER, PAUSE_PORTER -> random.nextInt(500, 12_000);
          case SHORT_CUT -> random.nextInt(1000, 5000);
          case LONG_CUT, STALL_IN, STALL_OUT, SPLIT_HUBS -> random.nextInt(18_000, 22_000);
          case HUNG_DISK, FAILING_DISKS -> random.nextInt(12_000, 15_000);
          case FAILING_DISK, FULL_DISK, CLOCK_JUMP, PAUSE_WORKER, PART_WORKERS, SLOW_WORKER ->
              random.nextInt(4000, 13_000);
          case KILL_WORKER, KILL_BUSY_WORKER, BRIEF_PAUSE -> random.nextInt(1000, 4000);
          case BROKEN_ROUTE -> random.nextInt(50_000, 55_000);
          case STALL_FOLLOWERS -> random.nextInt(800, 1200);
          case SLOW_DISKS -> random.nextInt(10_000, 20_000);
          case CANCEL,
              PROMOTION,
              ADMISSION,
              DEPARTURE,
              KILL_ENGINE,
              RESTART,
              HOLD,
              RISE,
              ADD_VOTER,
              REMOVE_VOTER ->
              0;
        };
    return new Blow(kind, site, Duration.ofMillis(millis), random.nextLong());
  }
}
