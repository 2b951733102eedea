package org.crosscut.net.raft;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;

/**
 * Sends a leader's log to one follower, a batch at a time. Ratis's own appenders never lower what
 * they believe a follower holds, which is wrong once it comes back with an older disk. This one
 * forgets it all at the first failure or mismatch, and probes until the two logs meet again.
 */
final class Appender extends LogAppenderBase {
  private static final int BATCH_BYTES = 4 << 20;

  /** Only for a follower that answers heartbeats meanwhile; a silent one is given up sooner. */
  private static final Duration BATCH_TIMEOUT = Duration.ofMinutes(1);

  private final LogConfig config;
  private final Transport transport;
  private final Followers followers;

  /** Unlike Ratis's signal, this keeps a wake-up that comes just before the wait. */
  private final Semaphore news = new Semaphore(0);

  /** When the latest request that the follower accepted as its leader's was sent. */
  private final AtomicLong acceptedNanos = new AtomicLong(System.nanoTime() - Long.MAX_VALUE / 2);

  private volatile boolean heartbeatWanted = true;
  private CompletableFuture<?> sideBeat = CompletableFuture.allOf();
  private boolean probing = true;
  private long sentCommitIndex = RaftLog.INVALID_LOG_INDEX;

  Appender(
      RaftServer.Division server,
      LeaderState leader,
      FollowerInfo follower,
      LogConfig config,
      Transport transport,
      Followers followers) {
    super(server, leader, follower);
    this.config = config;
    this.transport = transport;
    this.followers = followers;
  }

  boolean acceptedSince(long nanos) {
    return acceptedNanos.get() - nanos >= 0;
  }

  @Override
  public void run() throws InterruptedException {
    while (isRunning()) {
      try {
        awaitNews();
        step();
      } catch (IOException | ExecutionException | TimeoutException | RuntimeException e) {
        // Nothing may escape: Ratis would demote the follower to one that is still being added.
        LOG.debug("{} failed", this, e);
        probeFrom(Long.MAX_VALUE);
        vouch();
        Thread.sleep(config.heartbeat());
      }
    }
  }

  @Override
  public void notifyLogAppender() {
    news.release();
  }

  @Override
  public void triggerHeartbeat() {
    heartbeatWanted = true;
    news.release();
  }

  @Override
  public long getCallId() {
    return CallId.get();
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return CallId.getComparator();
  }

  private void awaitNews() throws InterruptedException {
    news.drainPermits();
    while (!(probing || heartbeatWanted || hasAppendEntries())
        && sentCommitIndex >= getRaftLog().getLastCommittedIndex()) {
      if (!news.tryAcquire(config.heartbeat().toNanos(), NANOSECONDS)) break;
    }
    heartbeatWanted = false;
  }

  private void step()
      throws IOException, ExecutionException, TimeoutException, InterruptedException {
    long end = getRaftLog().getNextIndex();
    long next = Math.min(getFollower().getNextIndex(), end);
    TermIndex previous = getPrevious(next);
    if (previous == null) previous = followers.checkpointAt(next - 1);
    if ((previous == null && next > 0) || (next < end && getRaftLog().getTermIndex(next) == null)) {
      transport.tellBehind(getFollowerId());
      throw new IOException("entry " + next + " has been purged");
    }
    List<LogEntryProto> entries = probing ? List.of() : read(next, end);
    AppendEntriesRequestProto request = request(entries, previous, next - 1 + entries.size());
    AppendEntriesReplyProto reply = exchange(request);
    switch (reply.getResult()) {
      case SUCCESS -> {
        if (probing) getFollower().setNextIndex(next);
        probing = false;
        sentCommitIndex = request.getLeaderCommit();
        getFollower().increaseNextIndex(next + entries.size());
        if (getFollower().updateMatchIndex(next + entries.size() - 1)) {
          getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        }
      }
      case INCONSISTENCY -> {
        // Entries can also be refused because the follower has committed them already.
        boolean moves = reply.getNextIndex() < next || !entries.isEmpty();
        if (!moves || reply.getNextIndex() <= reply.getFollowerCommit()) {
          throw new IOException("the follower has committed a different history");
        }
        probeFrom(reply.getNextIndex());
      }
      default -> throw new IOException("the follower has another leader");
    }
  }

  private void probeFrom(long nextIndex) {
    probing = true;
    // The only call that lowers the match index.
    getFollower().setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
    getFollower().setNextIndex(nextIndex);
  }

  private List<LogEntryProto> read(long from, long end) throws IOException {
    List<LogEntryProto> entries = new ArrayList<>();
    for (long index = from, bytes = 0; index < end && bytes < BATCH_BYTES; index++) {
      try {
        LogEntryProto entry = getRaftLog().get(index);
        if (entry == null) throw new IOException("entry " + index + " has been purged");
        entries.add(entry);
        bytes += entry.getSerializedSize();
      } catch (RaftLogIOException e) {
        if (isRunning() && getRaftLog().getTermIndex(index) != null) followers.onUnreadableLog(e);
        throw e;
      }
    }
    return entries;
  }

  /** The follower may commit only as far as this request proves that the logs match. */
  private AppendEntriesRequestProto request(
      List<LogEntryProto> entries, @Nullable TermIndex previous, long matchedIndex) {
    return getLeaderState()
        .newAppendEntriesRequestProto(getFollower(), entries, previous, CallId.getAndIncrement())
        .toBuilder()
        .setLeaderCommit(Math.min(getRaftLog().getLastCommittedIndex(), matchedIndex))
        .build();
  }

  /** Sends and waits. Heartbeats go on beside it, so that a slow disk unseats no leader. */
  private AppendEntriesReplyProto exchange(AppendEntriesRequestProto request)
      throws IOException, ExecutionException, TimeoutException, InterruptedException {
    long sentNanos = System.nanoTime();
    CompletableFuture<byte[]> call = transport.send(getFollowerId(), request, BATCH_TIMEOUT);
    try {
      while (true) {
        try {
          return onReply(call.get(config.heartbeat().toNanos(), NANOSECONDS), sentNanos);
        } catch (TimeoutException slow) {
          long limitNanos = System.nanoTime() - config.leadTimeout().toNanos();
          if (sentNanos - limitNanos < 0 && !acceptedSince(limitNanos)) throw slow;
          vouch();
          if (sideBeat.isDone()) sideBeat = beat();
        }
      }
    } finally {
      call.cancel(false);
    }
  }

  /**
   * Ratis unseats a leader after one election timeout without answers, so a patient one tells it
   * that they come. Nothing that must be safe goes by Ratis's record of them.
   */
  private void vouch() {
    if (config.patient().getAsBoolean()
        && acceptedSince(System.nanoTime() - config.leadTimeout().toNanos())) {
      getFollower().updateLastRpcResponseTime();
    }
  }

  private CompletableFuture<?> beat() throws IOException {
    long sentNanos = System.nanoTime();
    AppendEntriesRequestProto request = request(List.of(), null, RaftLog.INVALID_LOG_INDEX);
    return transport
        .send(getFollowerId(), request, config.leadTimeout().dividedBy(2))
        .thenAccept(reply -> {
          try {
            onReply(reply, sentNanos);
          } catch (InvalidProtocolBufferException e) {
            LOG.warn("{} got a malformed reply", this, e);
          }
        });
  }

  private AppendEntriesReplyProto onReply(byte[] bytes, long sentNanos)
      throws InvalidProtocolBufferException {
    AppendEntriesReplyProto reply = AppendEntriesReplyProto.parseFrom(bytes);
    if (reply.getResult() == AppendResult.NOT_LEADER) {
      // Not under the server's lock: a leader that steps down holds it while it waits for us.
      getLeaderState().onFollowerTerm(getFollower(), reply.getTerm());
    } else {
      getFollower().updateLastRpcResponseTime();
      acceptedNanos.updateAndGet(old -> sentNanos - old > 0 ? sentNanos : old);
      followers.onAnswer();
    }
    return reply;
  }
}
