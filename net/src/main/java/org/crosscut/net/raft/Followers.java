package org.crosscut.net.raft;

import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;

/** What a leader has lately heard from its followers. */
final class Followers {
  private final LogConfig config;
  private final Consumer<Throwable> onFailure;
  private final Map<String, Appender> appenders = new ConcurrentHashMap<>();
  private final NavigableMap<Long, TermIndex> checkpointed = new ConcurrentSkipListMap<>();

  Followers(LogConfig config, Consumer<Throwable> onFailure) {
    this.config = config;
    this.onFailure = onFailure;
  }

  /** Replaces the appender of an earlier term. */
  void add(Appender appender) {
    appenders.put(appender.getFollowerId().toString(), appender);
  }

  /**
   * Remembers where checkpoints were taken, back to {@code neededIndex}. A follower that stands at
   * one needs its term, which Ratis knows only for the latest.
   */
  void noteCheckpoint(TermIndex latest, long neededIndex) {
    checkpointed.put(latest.getIndex(), latest);
    checkpointed.headMap(neededIndex).clear();
  }

  @Nullable TermIndex checkpointAt(long index) {
    return checkpointed.get(index);
  }

  synchronized void onAnswer() {
    notifyAll();
  }

  /** The leader cannot read its own log. */
  void onUnreadableLog(Throwable cause) {
    onFailure.accept(cause);
  }

  /** Whether a majority has lately accepted this leader. False at once after a long pause. */
  boolean inContact() {
    return majorityAnswered(System.nanoTime() - config.leadTimeout().toNanos());
  }

  /**
   * Whether a majority accepted this leader so lately that each one's {@link Pledge} still binds
   * it.
   */
  boolean unrivalled() {
    return majorityAnswered(System.nanoTime() - config.shortestElectionTimeout().toNanos());
  }

  /**
   * Waits until a majority accepts this leader anew, which proves that no other had committed
   * anything when the call began. It relies on no clock.
   */
  synchronized boolean confirmLeadership() throws InterruptedException {
    long startNanos = System.nanoTime();
    appenders.values().forEach(Appender::triggerHeartbeat);
    while (!majorityAnswered(startNanos)) {
      long leftNanos = startNanos + config.leadTimeout().toNanos() - System.nanoTime();
      if (leftNanos <= 0) return false;
      TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
    }
    return true;
  }

  long matchIndex(String follower) {
    Appender appender = appenders.get(follower);
    return appender != null && appender.isRunning()
        ? appender.getFollower().getMatchIndex()
        : RaftLog.INVALID_LOG_INDEX;
  }

  /** The index that every follower in contact has reached. Silent ones hold nothing back. */
  long reachedByAllInContact() {
    return answered(System.nanoTime() - config.leadTimeout().toNanos())
        .mapToLong(appender -> appender.getFollower().getMatchIndex())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private boolean majorityAnswered(long sinceNanos) {
    return 1 + answered(sinceNanos).count() >= config.majority();
  }

  private Stream<Appender> answered(long sinceNanos) {
    return appenders.values().stream()
        .filter(each -> each.isRunning() && each.acceptedSince(sinceNanos));
  }
}
