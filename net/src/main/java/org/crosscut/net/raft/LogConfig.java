package org.crosscut.net.raft;

import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.crosscut.base.files.Disk;

/**
 * The settings of one voter.
 *
 * @param folder holds the log and its checkpoints; on the same file system as the machine's files
 * @param voters a set that was once committed, with names as the site's {@code Rpc} knows them. Any
 *     later one in a log counts instead.
 * @param electionTimeout the least that a follower waits in silence before it stands
 * @param checkpointBytes how much log forces a checkpoint; a quarter of it does for a small state
 * @param checkpointIdle how long the log must be idle before a checkpoint empties it
 * @param floorBytes the free space below which only control entries are accepted
 * @param freeBytes measures the free space under {@code folder}
 * @param patient whether the voters are so loaded just now that silence seldom means a death
 */
public record LogConfig(
    Path folder,
    String self,
    VoterSet voters,
    Duration electionTimeout,
    long checkpointBytes,
    Duration checkpointIdle,
    long floorBytes,
    LongSupplier freeBytes,
    BooleanSupplier patient) {

  public LogConfig {
    if (checkpointBytes <= 0 || floorBytes < 0 || electionTimeout.toMillis() < 10) {
      throw new IllegalArgumentException(
          "need checkpointBytes > 0, floorBytes >= 0 and electionTimeout >= 10 ms, got %d, %d, %s"
              .formatted(checkpointBytes, floorBytes, electionTimeout));
    }
  }

  /** The defaults. */
  public static LogConfig of(Path folder, String self, VoterSet voters) {
    return new LogConfig(
        folder,
        self,
        voters,
        Duration.ofMillis(850),
        64L << 20,
        Duration.ofSeconds(5),
        Disk.FLOOR_BYTES,
        folder.toFile()::getUsableSpace,
        () -> false);
  }

  public LogConfig withElectionTimeout(Duration timeout) {
    return new LogConfig(
        folder,
        self,
        voters,
        timeout,
        checkpointBytes,
        checkpointIdle,
        floorBytes,
        freeBytes,
        patient);
  }

  public LogConfig withCheckpoints(long bytes, Duration idle) {
    return new LogConfig(
        folder, self, voters, electionTimeout, bytes, idle, floorBytes, freeBytes, patient);
  }

  public LogConfig withFreeBytes(LongSupplier gauge) {
    return new LogConfig(
        folder,
        self,
        voters,
        electionTimeout,
        checkpointBytes,
        checkpointIdle,
        floorBytes,
        gauge,
        patient);
  }

  public LogConfig withPatience(BooleanSupplier when) {
    return new LogConfig(
        folder,
        self,
        voters,
        electionTimeout,
        checkpointBytes,
        checkpointIdle,
        floorBytes,
        freeBytes,
        when);
  }

  /** The pace of heartbeats, and of every retry. */
  Duration heartbeat() {
    return electionTimeout.dividedBy(8);
  }

  /** How often a voter looks at its clock. */
  Duration tick() {
    return heartbeat().dividedBy(4);
  }

  /** How often a voter calls each other one, whoever leads. */
  Duration pulse(VoterSet among) {
    return heartbeat().multipliedBy(among.isTrio() ? 2 : 4);
  }

  /**
   * The silence after which two voters of three go on without the third: see {@link Bonds}. It is
   * long, since that one may only be cut off, and can then help neither until both have heard it.
   */
  Duration goneAfter() {
    return contactTimeout().multipliedBy(12);
  }

  /** The least silence after which a follower supports a candidate. */
  Duration shortestElectionTimeout() {
    return electionTimeout.multipliedBy(3).dividedBy(4);
  }

  /** The silence after which a leader stops counting on a follower, or a patient follower on it. */
  Duration leadTimeout() {
    return electionTimeout.multipliedBy(patient.getAsBoolean() ? 6 : 2);
  }

  /** The longest that a candidate waits for a vote. A disk that is slower counts as hung. */
  Duration longestVote() {
    return electionTimeout.multipliedBy(5);
  }

  /** Longer than any election, however slow the disks. */
  Duration longestElection() {
    return contactTimeout().plus(longestVote().multipliedBy(2));
  }

  /** After this much silence a follower may have fallen behind. */
  Duration contactTimeout() {
    return electionTimeout.multipliedBy(3);
  }

  boolean hasRoomForData() {
    return freeBytes.getAsLong() >= floorBytes;
  }

  /** Whether a write leaves the last eighth of the floor, which keeps elections possible. */
  boolean hasRoomForControl(long bytes) {
    return freeBytes.getAsLong() - bytes >= floorBytes / 8;
  }
}
