package org.crosscut.hub.node;

import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.crosscut.protocol.control.HubState;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.node.Voter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks for the nightly round whenever it is due and this node leads. */
final class Scheduler {
  private static final Logger LOG = LoggerFactory.getLogger(Scheduler.class);
  private static final long LOOK_SECONDS = 5;

  private final Voter<HubState, ?, ?> voter;
  private final RoundDesk desk;
  private final Nightly nightly;
  private final RoundRequest request;
  private final Instant upSince = Instant.now();
  private String lastObstacle = "";

  private Scheduler(Voter<HubState, ?, ?> voter, RoundDesk desk, NodeConfig.Schedule schedule) {
    this.voter = voter;
    this.desk = desk;
    this.nightly = Nightly.of(schedule);
    this.request = RoundRequest.withDefaults(schedule.k());
    // A wrong k must stop the node now, not the round at night.
    request.spec(1, voter.node().config());
  }

  static void start(Voter<HubState, ?, ?> voter, RoundDesk desk, NodeConfig.Schedule schedule) {
    Scheduler scheduler = new Scheduler(voter, desk, schedule);
    ScheduledExecutorService timer =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("schedule").factory());
    timer.scheduleWithFixedDelay(scheduler::look, LOOK_SECONDS, LOOK_SECONDS, TimeUnit.SECONDS);
    voter.node().<AutoCloseable>own(timer::shutdownNow);
  }

  private void look() {
    HubState state = voter.state();
    if (voter.tenure().isEmpty()
        || state.current() != null
        || !nightly.due(Instant.now(), upSince, state.ended())) {
      return;
    }
    try {
      LOG.info("began the scheduled round {}", desk.open(request, "schedule"));
      lastObstacle = "";
    } catch (RuntimeException e) {
      String obstacle = String.valueOf(e.getMessage());
      if (!obstacle.equals(lastObstacle)) {
        LOG.warn("the scheduled round must wait: {}", obstacle);
      }
      lastObstacle = obstacle;
    }
  }
}
