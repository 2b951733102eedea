package org.crosscut.net.raft;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Every setting in which Ratis differs from its defaults, and why. */
final class RatisSettings {
  /** Certificates keep the sites apart, so all can use one id. */
  static final RaftGroupId GROUP = RaftGroupId.valueOf(new UUID(0, 1));

  private static final TimeDuration NEVER = time(Duration.ofDays(3650));
  private static final long MAX_SEGMENT_BYTES = 8 << 20;
  private static final int ENTRY_FRAME_BYTES = 1024;

  private RatisSettings() {}

  /** The folder in which Ratis keeps its segments and its vote. */
  static Path logFolder(LogConfig config) {
    return config.folder().resolve("ratis").resolve(GROUP.getUuid().toString()).resolve("current");
  }

  /** Members have names but no addresses, so that a machine can move. */
  static RaftGroup group(LogConfig config) {
    return RaftGroup.valueOf(
        GROUP,
        config.voters().stream().map(name -> RaftPeer.newBuilder().setId(name).build()).toList());
  }

  static RaftProperties properties(LogConfig config) {
    RaftProperties properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new Transport.Type());
    RaftServerConfigKeys.setStorageDir(
        properties, List.of(config.folder().resolve("ratis").toFile()));
    setTimes(properties, config);
    setSizes(properties, config);
    // Commit records would double the syncs, and only save a restart one round trip.
    Log.setLogMetadataEnabled(properties, false);
    // Appends arrive one at a time, so there is nothing to reorder.
    Log.setAppendEntriesComposeEnabled(properties, false);
    Log.setPurgeGap(properties, 1);
    return properties;
  }

  private static void setTimes(RaftProperties properties, LogConfig config) {
    boolean alone = config.voters().size() == 1;
    Duration timeout = config.electionTimeout();
    // A follower checks once a timeout, so it notices a death within twice the maximum.
    // A split vote costs a third maximum, and all three must fit the 3 s that ingest may pause.
    Rpc.setTimeoutMin(properties, time(config.shortestElectionTimeout()));
    Rpc.setTimeoutMax(properties, time(timeout));
    // Standing early is harmless: the pre-vote protects a live leader.
    Duration first = alone ? Duration.ofMillis(5) : config.heartbeat();
    Rpc.setFirstElectionTimeoutMin(properties, time(first));
    Rpc.setFirstElectionTimeoutMax(properties, time(first.multipliedBy(3)));
    // Both the pause that unseats a leader, and how long an unseated one stays out of elections.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
        properties, alone ? NEVER : time(config.leadTimeout()));
    RaftServerConfigKeys.setCloseThreshold(properties, NEVER);
    // Nothing is ever submitted twice under one id, so cached replies only cost memory.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, time(Duration.ofSeconds(1)));
  }

  private static void setSizes(RaftProperties properties, LogConfig config) {
    long entryBytes = ReplicatedLog.MAX_ENTRY_BYTES + ENTRY_FRAME_BYTES;
    Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(entryBytes));
    Log.setWriteBufferSize(properties, SizeInBytes.valueOf(entryBytes + ENTRY_FRAME_BYTES));
    // Under load only whole segments are purged.
    long segmentBytes = Math.clamp(config.checkpointBytes() / 4, 4096, MAX_SEGMENT_BYTES);
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(segmentBytes));
    Log.setPreallocatedSize(properties, SizeInBytes.valueOf(64 << 10));
    Log.setSegmentCacheNumMax(properties, 3);
    // Replica admits half of this, because its refusals, unlike these, are safe to retry.
    SizeInBytes pendingBytes = SizeInBytes.valueOf(2L * Replica.MAX_PENDING_BYTES);
    int pendingEntries = 2 * Replica.MAX_PENDING_BYTES / Replica.MIN_ENTRY_COST_BYTES;
    RaftServerConfigKeys.Write.setByteLimit(properties, pendingBytes);
    RaftServerConfigKeys.Write.setElementLimit(properties, pendingEntries);
    Log.setQueueByteLimit(properties, pendingBytes);
    Log.setQueueElementLimit(properties, pendingEntries);
  }

  static TimeDuration time(Duration duration) {
    return TimeDuration.valueOf(duration.toMillis(), TimeUnit.MILLISECONDS);
  }
}
