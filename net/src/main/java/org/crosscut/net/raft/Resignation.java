package org.crosscut.net.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a leader whose disk is full, failing or hung give way, since it holds up all of its site's
 * data. An empty {@code raft.room} call fails unless the callee has a sound disk and has caught up.
 */
final class Resignation {
  private static final Logger LOG = LoggerFactory.getLogger(Resignation.class);
  private static final String METHOD = "raft.room";

  private final LogConfig config;
  private final Peers peers;
  private final DiskWatch disk;
  private final AtomicReference<@Nullable String> wish = new AtomicReference<>();
  private long earliestNanos = System.nanoTime();

  Resignation(LogConfig config, Peers peers, Voter voter, DiskWatch disk) {
    this.disk = disk;
    this.config = config;
    this.peers = peers;
    peers.serve(
        METHOD,
        (_, _) -> {
          if (disk.trouble().isEmpty() && voter.running().contact().caughtUp()) return Peers.EMPTY;
          throw new IOException(config.self() + " cannot take over");
        });
  }

  /** Has the next step give way for this reason, if it can. */
  void request(String why) {
    wish.set(why);
  }

  void step(Replica replica) throws IOException {
    Optional<String> wished = Optional.ofNullable(wish.getAndSet(null));
    if (System.nanoTime() - earliestNanos < 0 || !replica.isLeader()) return;
    Optional<String> trouble = disk.trouble().or(() -> wished);
    if (trouble.isEmpty()) return;
    Duration pause = config.electionTimeout();
    if (config.others().stream().anyMatch(this::couldTakeOver)) {
      LOG.warn("giving up the lead: {}", trouble.get());
      replica.resign();
      // If it is elected again after all, it should get some rounds done before the next try.
      pause = config.contactTimeout().multipliedBy(disk.hung() ? 1 : 10);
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
