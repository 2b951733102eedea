package org.crosscut.net.raft;

import static org.crosscut.net.raft.RatisSettings.time;

import java.lang.reflect.Field;
import java.time.Duration;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;

/**
 * Lengthens elections until they fit the disks. A vote is synced before it is answered, so with
 * slow syncs every vote comes too late for a fixed timeout. The timeouts therefore grow by the
 * longest that a vote has taken, until a leader has lasted. They are never below the configured
 * ones, on which a {@link Pledge} relies.
 */
final class ElectionPace {
  private final LogConfig config;
  private RaftServer.@Nullable Division division;
  private Duration slack = Duration.ZERO;
  private long vacantNanos = System.nanoTime();
  private long ledNanos = vacantNanos;

  ElectionPace(LogConfig config) {
    this.config = config;
  }

  synchronized void steer(RaftServer.Division started) {
    division = started;
    if (!slack.isZero()) setSlack(slack);
  }

  /**
   * Notes that saving or getting a vote, begun at that time, has just ended. One that the election
   * did without says nothing of the time that it needs: its voter may have been paused.
   */
  synchronized void voteTook(long sinceNanos) {
    if (ledNanos - sinceNanos > 0) return;
    Duration took = Duration.ofNanos(System.nanoTime() - sinceNanos);
    if (took.compareTo(config.electionTimeout().dividedBy(2)) < 0) return;
    if (took.compareTo(config.longestVote()) > 0) took = config.longestVote();
    if (took.compareTo(slack) > 0) setSlack(took);
  }

  /** Called every heartbeat. */
  synchronized void look(boolean hasLeader) {
    long nowNanos = System.nanoTime();
    if (hasLeader) {
      ledNanos = nowNanos;
    } else {
      vacantNanos = nowNanos;
    }
    if (!slack.isZero() && nowNanos - vacantNanos > config.contactTimeout().plus(slack).toNanos()) {
      setSlack(Duration.ZERO);
    }
  }

  /** The longest that a candidate now waits for its votes. */
  synchronized Duration timeout() {
    return config.electionTimeout().plus(slack.multipliedBy(2));
  }

  private void setSlack(Duration newSlack) {
    slack = newSlack;
    if (division == null) return;
    TimeDuration least = time(config.shortestElectionTimeout().plus(slack));
    TimeDuration most = time(timeout());
    Rpc.setFirstElectionTimeoutMax(division.getRaftServer().getProperties(), most);
    Rpc.setFirstElectionTimeoutMin(division.getRaftServer().getProperties(), least);
    // Ratis reads them unlocked, so the range must hold at every moment.
    DivisionProperties properties = division.properties();
    boolean grows = most.compareTo(properties.maxRpcTimeout()) > 0;
    if (grows) set(properties, "rpcTimeoutMax", most);
    set(properties, "rpcTimeoutMin", least);
    set(properties, "rpcTimeoutMax", most);
  }

  /** Ratis has no call for this, and a new server would mean restoring the whole machine. */
  private static void set(DivisionProperties properties, String name, TimeDuration value) {
    try {
      Field field = properties.getClass().getDeclaredField(name);
      field.setAccessible(true);
      field.set(properties, value);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("this release of Ratis keeps its timeouts elsewhere", e);
    }
  }
}
