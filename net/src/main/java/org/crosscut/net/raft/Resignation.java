package org.crosscut.net.raft;

import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a leader whose disk is nearly full give way, since it refuses all of its site's data. An
 * empty {@code raft.room} call fails unless the callee has room and has caught up.
 */
final class Resignation {
  private static final Logger LOG = LoggerFactory.getLogger(Resignation.class);
  private static final String METHOD = "raft.room";

  private final LogConfig config;
  private final Peers peers;
  private long earliestNanos = System.nanoTime();

  Resignation(LogConfig config, Peers peers, Voter voter) {
    this.config = config;
    this.peers = peers;
    peers.serve(
        METHOD,
        (_, _) -> {
          if (config.hasRoomForData() && voter.running().contact().caughtUp()) return Peers.EMPTY;
          throw new IOException(config.self() + " cannot take over");
        });
  }

  void step(Replica replica) throws IOException {
    if (System.nanoTime() - earliestNanos < 0 || !replica.isLeader() || config.hasRoomForData()) {
      return;
    }
    Duration pause = config.electionTimeout();
    if (config.others().stream().anyMatch(this::couldTakeOver)) {
      LOG.warn("the disk of {} is nearly full, so it gives up the lead", config.self());
      replica.resign();
      // If it is elected again after all, it should get some rounds done before the next try.
      pause = config.contactTimeout().multipliedBy(10);
    }
    earliestNanos = System.nanoTime() + pause.toNanos();
  }

  private boolean couldTakeOver(String voter) {
    return peers
        .call(voter, METHOD, Peers.EMPTY, config.electionTimeout())
        .handle((_, failure) -> failure == null)
        .join();
  }
}
