package org.crosscut.hub.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Optional;
import org.crosscut.base.files.Disk;
import org.crosscut.protocol.control.Ended;
import org.crosscut.protocol.control.HubState;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.node.Voter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks for the nightly round whenever it is due and this node leads. */
final class Scheduler {
  private static final Logger LOG = LoggerFactory.getLogger(Scheduler.class);
  private static final String BY = "schedule";
  private static final Duration LOOK = Duration.ofSeconds(5);

  private final Voter<HubState, ?, ?> voter;
  private final RoundDesk desk;
  private final Nightly nightly;
  private final RoundRequest request;
  private final Path sinceFile;
  private Instant upSince;
  private String lastObstacle = "";

  private Scheduler(Voter<HubState, ?, ?> voter, RoundDesk desk, NodeConfig.Schedule schedule) {
    this.voter = voter;
    this.desk = desk;
    this.nightly = Nightly.of(schedule);
    this.request = RoundRequest.withDefaults(schedule.k());
    // A wrong k must stop the node now, not the round at night.
    request.spec(1, voter.node().config(), voter.node().consortium().members());
    this.sinceFile = voter.node().path("scheduled-since");
    this.upSince = firstStart(sinceFile, Instant.now());
  }

  static void start(Voter<HubState, ?, ?> voter, RoundDesk desk, NodeConfig.Schedule schedule) {
    voter
        .node()
        .troubles()
        .watch(
            "round",
            () -> failing(voter.state().ended()).filter(_ -> voter.state().office().publishes()));
    voter.node().repeat("schedule", LOOK, new Scheduler(voter, desk, schedule)::look);
  }

  /** One refusal may be bad luck. Whatever refuses the retry as well needs an operator. */
  static Optional<String> failing(List<Ended> ended) {
    List<Ended> refused =
        ended.reversed().stream()
            .takeWhile(round -> round.refusal() != null)
            .filter(round -> BY.equals(round.requestedBy()))
            .limit(2)
            .toList();
    return refused.size() < 2
        ? Optional.empty()
        : Optional.of("scheduled rounds keep being refused: " + refused.getFirst().refusal());
  }

  /** The file holds it as text, so that a first night which is missed runs late like any other. */
  static Instant firstStart(Path file, Instant now) {
    try {
      Instant first = Instant.parse(Files.readString(file));
      if (!first.isAfter(now)) return first;
    } catch (IOException | DateTimeParseException e) {
      LOG.debug("no earlier start is known: {}", e.toString());
    }
    try {
      Disk.write(file, now.toString().getBytes(UTF_8));
    } catch (IOException e) {
      LOG.warn("cannot save {}: {}", file, e.toString());
    }
    return now;
  }

  private void look() {
    Instant now = Instant.now();
    if (now.isBefore(upSince)) {
      // The node started under a clock that was ahead.
      upSince = firstStart(sinceFile, now);
    }
    HubState state = voter.state();
    if (voter.tenure().isEmpty()
        || !state.office().publishes()
        || state.current() != null
        || !nightly.due(now, upSince, state.ended())) {
      return;
    }
    try {
      LOG.info("began the scheduled round {}", desk.open(request, BY, null));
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
