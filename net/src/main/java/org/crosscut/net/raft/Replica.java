package org.crosscut.net.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.crosscut.base.Unavailable;
import org.crosscut.net.raft.Report.Standing;
import org.jspecify.annotations.Nullable;

/** One run of a Ratis server, from a repaired disk until it is closed or fails. */
final class Replica implements AutoCloseable {
  static final int MAX_PENDING_BYTES = 64 << 20;
  static final int MIN_ENTRY_COST_BYTES = 16 << 10;
  private static final Duration DISK_TIMEOUT = Duration.ofMinutes(1);

  private final LogConfig config;
  private final TermIndex floor;
  private final Lineage lineage;
  private final Stamp stamp;
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private long stoodNanos;
  private int idleLooks;
  private final Followers followers;
  private final Applier applier;
  private final Transport transport;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final ClientId client = ClientId.randomId();
  private final Semaphore pendingBytes = new Semaphore(MAX_PENDING_BYTES);

  /** Held while a leader's entries are stored, so that all earlier ones are durable by then. */
  private final ReentrantLock storing = new ReentrantLock();

  private final Contact contact;
  private final Pledge pledge;
  private final ElectionPace pace;
  private final Backlog backlog = new Backlog();
  private final DiskWatch disk;

  /** Bounds the threads that wait for the server's lock, should a disk hang under it. */
  private final Semaphore heartbeats = new Semaphore(8);

  private volatile boolean closing;
  private volatile boolean outvoted;

  /** Starts the server. The machine must be in the checkpoint's state. */
  Replica(
      LogConfig config,
      Peers peers,
      Machine machine,
      @Nullable Checkpoint restored,
      Survey.Admit admitted,
      VoterFolder folder,
      DiskWatch disk)
      throws IOException {
    this.config = config;
    floor = admitted.floor();
    lineage = admitted.lineage();
    stamp = new Stamp(lineage, machine.premise());
    this.disk = disk;
    contact = new Contact(config);
    followers = new Followers(config, this::fail);
    applier = new Applier(machine, restored, folder, RatisSettings.logFolder(config), this::fail);
    pledge = new Pledge(config.shortestElectionTimeout());
    // An earlier replica or process may have answered a leader a moment ago.
    if (!floor.equals(Positions.NONE) || Files.exists(RatisSettings.logFolder(config))) {
      pledge.give(System.nanoTime());
    }
    pace = new ElectionPace(config);
    transport = new Transport(config, peers, stamp, floor, followers, disk, pledge, pace);
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(config.self()))
            .setGroup(RatisSettings.group(config))
            .setProperties(RatisSettings.properties(config))
            .setParameters(transport.asParameters())
            .setStateMachine(applier)
            .setOption(RaftStorage.StartupOption.RECOVER)
            .build();
    try {
      server.start();
      division = server.getDivision(RatisSettings.GROUP);
      pace.steer(division);
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
  }

  Applier applier() {
    return applier;
  }

  Followers followers() {
    return followers;
  }

  Contact contact() {
    return contact;
  }

  long term() {
    return division.getInfo().getCurrentTerm();
  }

  void fail(Throwable cause) {
    failure.compareAndSet(null, cause);
  }

  /** Throws if this run cannot go on. */
  void checkHealth() throws IOException {
    Throwable cause = failure.get();
    if (cause != null) throw new IOException(cause.toString(), cause);
    if (!running()) throw new IOException("Ratis has stopped");
  }

  /**
   * Throws if this is a candidate that has asked for no vote in ten election timeouts, given one
   * call a heartbeat. Ratis's election ends for good if it cannot save a term.
   */
  void checkElection() throws IOException {
    pace.look(isLeader() || pledge.binds(System.nanoTime()));
    long stood = transport.stoodNanos();
    idleLooks = division.getInfo().isCandidate() && stood == stoodNanos ? idleLooks + 1 : 0;
    stoodNanos = stood;
    if (idleLooks > pace.timeout().multipliedBy(10).dividedBy(config.heartbeat())) {
      throw new IOException("its election has stopped");
    }
  }

  boolean isLeader() {
    return running() && division.getInfo().isLeaderReady() && followers.inContact();
  }

  Optional<String> leader() {
    if (isLeader()) return Optional.of(config.self());
    if (!running() || !division.getInfo().isFollower() || !contact.leaderSeemsAlive()) {
      return Optional.empty();
    }
    return Optional.ofNullable(division.getInfo().getLeaderId()).map(RaftPeerId::toString);
  }

  /** Whether the log holds all that this voter may ever have acknowledged. */
  boolean whole() {
    return Positions.reaches(last(), floor);
  }

  /** The last entry that was synced, and so may have been acknowledged. Valid after closing. */
  long syncedIndex() {
    return division.getRaftLog().getFlushIndex();
  }

  /** The first entry that is in the log but not yet on its disk. */
  OptionalLong unsyncedEntry() {
    RaftLog log = division.getRaftLog();
    long next = log.getFlushIndex() + 1;
    return running() && next < log.getNextIndex() ? OptionalLong.of(next) : OptionalLong.empty();
  }

  Report report() {
    long term = term();
    boolean leading = division.getInfo().isLeader() && term == term();
    Standing standing = leading ? Standing.LEADING : whole() ? Standing.WHOLE : Standing.UNPROVEN;
    TermIndex last = last();
    History history = applier.historyUpTo(last.getIndex(), division.getRaftLog());
    if (!Positions.reaches(history.last(), last)) return Report.LOADING;
    if (leading && history.last().getTerm() == term) {
      history = history.with(history.last(), client.toByteString());
    }
    return new Report(term, history, floor, standing, lineage, 0);
  }

  /**
   * Appends as the leader.
   *
   * @throws NotSubmitted if the entry is sure not to be in the log
   */
  CompletableFuture<byte[]> submit(ByteString entry) throws IOException {
    if (!isLeader()) throw new NotSubmitted(config.self() + " does not lead");
    int costBytes = Math.max(entry.size(), MIN_ENTRY_COST_BYTES);
    if (!pendingBytes.tryAcquire(costBytes)) throw new NotSubmitted("the log is overloaded");
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setServerId(server.getId())
            .setGroupId(RatisSettings.GROUP)
            .setCallId(CallId.getAndIncrement())
            .setMessage(Message.valueOf(entry))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    try {
      // The server would only pass this on to its division, through another thread.
      return ((RaftClientAsynchronousProtocol) division)
          .submitClientRequestAsync(request)
          .whenComplete((_, _) -> pendingBytes.release(costBytes))
          .thenApply(this::resultOf);
    } catch (IOException | RuntimeException e) {
      pendingBytes.release(costBytes);
      throw e;
    }
  }

  /**
   * A position that covers every entry acknowledged before this call. Ratis's own read index skips
   * the majority check while the commit index stands still, as a deposed leader's does.
   */
  TermIndex confirmCommitted() throws InterruptedException {
    long term = term();
    if (isLeader()) {
      long index = division.getRaftLog().getLastCommittedIndex();
      if (followers.confirmLeadership() && term == term()) return TermIndex.valueOf(term, index);
    }
    throw new NotSubmitted(config.self() + " does not lead");
  }

  /** Steps down, and stays out of the election that follows. */
  void resign() throws IOException {
    transport.abstain();
    long term = term();
    long timeoutMillis = config.electionTimeout().toMillis();
    var _ =
        server
            .transferLeadershipAsync(
                new TransferLeadershipRequest(
                    client,
                    server.getId(),
                    RatisSettings.GROUP,
                    CallId.getAndIncrement(),
                    null,
                    timeoutMillis))
            .thenRun(() -> {
              if (!division.getInfo().isLeader()) transport.tellResignation(term);
            });
  }

  void onResignation(byte[] body) throws IOException {
    transport.noteResignation(stamp.open(body, TermIndexProto.parser()).getTerm());
  }

  byte[] onVote(byte[] body) throws IOException {
    RequestVoteRequestProto request = stamp.open(body, RequestVoteRequestProto.parser());
    transport.checkCandidate(request);
    if (request.getPreVote()) return server.requestVote(request).toByteArray();
    if (!pledge.beginVote(System.nanoTime())) throw new IOException("it has a leader");
    long beganNanos = System.nanoTime();
    try {
      // Ratis does not sync the vote's name. Losing that is an old disk, which the survey covers.
      return server.requestVote(request).toByteArray();
    } finally {
      pace.voteTook(beganNanos);
      pledge.endVote();
    }
  }

  /** A leader of another log has a majority behind it, so this voter must compare logs anew. */
  void checkLeader(byte[] call) throws IOException {
    if (!stamp.sharesLogWith(call)) {
      outvoted = true;
      fail(new IOException("the site has a leader with another log"));
    }
    stamp.check(call);
  }

  boolean outvoted() {
    return outvoted;
  }

  byte[] onEntries(byte[] body) throws IOException, InterruptedException {
    checkLeader(body);
    AppendEntriesRequestProto request = stamp.open(body, AppendEntriesRequestProto.parser());
    int count = request.getEntriesCount();
    if (disk.hung() && request.getLeaderTerm() > term()) {
      throw new IOException("the disk of " + config.self() + " hangs, and cannot save a new term");
    }
    if (count == 0 && !request.hasPreviousLog()) return onHeartbeat(request);
    if (count > 0 && !config.hasRoomForControl(body.length)) {
      throw new IOException("the disk of " + config.self() + " is full");
    }
    if (count > 0) awaitRoomInBacklog();
    if (!storing.tryLock(config.heartbeat().toNanos(), TimeUnit.NANOSECONDS)) {
      throw new IOException(config.self() + " is still storing earlier entries");
    }
    try {
      checkHealth();
      AppendEntriesReplyProto reply = store(request);
      if (reply.getResult() == AppendResult.SUCCESS) backlog.add(request.getEntriesList());
      return reply.toByteArray();
    } finally {
      storing.unlock();
    }
  }

  /** Deletes the log up to an index that the latest checkpoint covers. */
  void purge(long index) throws IOException, InterruptedException {
    RaftLog log = division.getRaftLog();
    if (log.getLastEntryTermIndex() == null || log.getStartIndex() > index) return;
    awaitDisk(log.purge(index));
    if (last().getIndex() != index) return;
    // Ratis never purges its open segment, except after installing a snapshot. That drops queued
    // writes, so shut out both sources of them: the leader's requests and this voter's own.
    CompletableFuture<Long> emptied;
    storing.lock();
    try {
      synchronized (division) {
        if (last().getIndex() != index || log.getFlushIndex() != index) return;
        emptied = log.onSnapshotInstalled(index);
      }
    } finally {
      storing.unlock();
    }
    awaitDisk(emptied);
  }

  @Override
  public void close() throws IOException {
    closing = true;
    applier.stop();
    // Closing waits for the thread that applies, which spins for good if it fails after that.
    RaftLog log = division.getRaftLog();
    await(() ->
        applier.offeredIndex() >= log.getLastCommittedIndex() || !division.getInfo().isAlive());
    server.close();
    // If Ratis had begun to close by itself, the call above did not wait.
    await(() -> division.getInfo().getLifeCycleState() == LifeCycle.State.CLOSED);
  }

  private boolean running() {
    return !closing
        && failure.get() == null
        && division.getInfo().isAlive()
        && division.getRaftLog().isOpened();
  }

  private TermIndex last() {
    TermIndex last = division.getRaftLog().getLastEntryTermIndex();
    if (last != null) return last;
    SnapshotInfo checkpoint = applier.getLatestSnapshot();
    return checkpoint == null ? Positions.NONE : checkpoint.getTermIndex();
  }

  /** The leader's heartbeats go on beside a batch that waits here. */
  private void awaitRoomInBacklog() throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + config.contactTimeout().toNanos();
    RaftLog log = division.getRaftLog();
    for (TermIndex applied = applier.getLastAppliedTermIndex();
        backlog.isFull(applied.getIndex(), log.getLastCommittedIndex());
        applied = applier.getLastAppliedTermIndex()) {
      TermIndex next = TermIndex.valueOf(applied.getTerm(), applied.getIndex() + 1);
      if (!applier.awaitApplied(next, deadlineNanos)) {
        throw new IOException(config.self() + " is still applying earlier entries");
      }
    }
  }

  private byte[] onHeartbeat(AppendEntriesRequestProto request)
      throws IOException, InterruptedException {
    if (!heartbeats.tryAcquire()) throw new IOException(config.self() + " is not keeping up");
    try {
      return store(request).toByteArray();
    } finally {
      heartbeats.release();
    }
  }

  private AppendEntriesReplyProto store(AppendEntriesRequestProto request)
      throws IOException, InterruptedException {
    if (request.getLeaderTerm() >= term() && !pledge.give(System.nanoTime())) {
      throw new IOException(config.self() + " is voting");
    }
    AppendEntriesReplyProto reply = awaitDisk(server.appendEntriesAsync(request));
    if (reply.getResult() != AppendResult.NOT_LEADER) contact.heard();
    return reply;
  }

  private <T> T awaitDisk(CompletableFuture<T> write) throws IOException, InterruptedException {
    try {
      return write.get(DISK_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException e) {
      // Entries may now be in memory but not on disk, and a retry would acknowledge them.
      fail(e);
      throw new IOException("cannot write the log: " + e, e);
    }
  }

  private byte[] resultOf(RaftClientReply reply) {
    if (reply.isSuccess() && !Applier.NOT_APPLIED.equals(reply.getMessage())) {
      return reply.getMessage().getContent().toByteArray();
    }
    throw new Unavailable(config.self() + " stopped leading before it applied the entry");
  }

  private static void await(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + DISK_TIMEOUT.toNanos();
    while (!condition.getAsBoolean() && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
    }
  }
}
