package org.crosscut.net.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Ratis's way out: the site's own calls, in place of a gRPC server. There is thus no second port,
 * and no administrative call for a certificate to open.
 *
 * <p>Each call begins with a {@link Stamp}.
 *
 * <pre>
 * raft.vote      RequestVoteRequestProto    →  RequestVoteReplyProto
 * raft.entries   AppendEntriesRequestProto  →  AppendEntriesReplyProto
 * raft.behind    empty: the callee needs the caller's checkpoint  →  empty
 * raft.resigned  TermIndexProto: the caller no longer leads in that term  →  empty
 * </pre>
 */
final class Transport implements ServerFactory, RaftServerRpc {
  static final String VOTE = "raft.vote";
  static final String ENTRIES = "raft.entries";
  static final String BEHIND = "raft.behind";
  static final String RESIGNED = "raft.resigned";

  /** Ratis makes this by reflection, and it hands back the transport from the parameters. */
  public static final class Type implements RpcType {
    public Type() {}

    @Override
    public String name() {
      return Type.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      return parameters.getNonNull(name(), Transport.class);
    }
  }

  private final LogConfig config;
  private final Peers peers;
  private final Stamp stamp;
  private final TermIndex floor;
  private final Pledge pledge;
  private final Followers followers;
  private final DiskWatch disk;
  private final ElectionPace pace;
  private volatile long abstainUntilNanos = System.nanoTime();
  private volatile long vacatedTerm = -1;
  private volatile long stoodNanos;
  private volatile long canvassedNanos = System.nanoTime();

  Transport(
      LogConfig config,
      Peers peers,
      Stamp stamp,
      TermIndex floor,
      Followers followers,
      DiskWatch disk,
      Pledge pledge,
      ElectionPace pace) {
    this.pace = pace;
    this.disk = disk;
    this.config = config;
    this.peers = peers;
    this.stamp = stamp;
    this.floor = floor;
    this.pledge = pledge;
    this.followers = followers;
  }

  Parameters asParameters() {
    Parameters parameters = new Parameters();
    parameters.put(new Type().name(), this, Transport.class);
    return parameters;
  }

  /**
   * Refuses a candidate, this voter included, that may lack an entry which it acknowledged, and any
   * while its {@link Pledge} binds it or its patience lasts. With a hung disk it refuses all, since
   * Ratis would save the vote while it holds the server's lock.
   */
  void checkCandidate(RequestVoteRequestProto request) throws IOException {
    if (disk.hung()) throw new IOException("the disk of " + config.self() + " hangs");
    TermIndex last = TermIndex.valueOf(request.getCandidateLastEntry());
    if (!Positions.reaches(last, floor)) {
      throw new IOException("the candidate's log ends at " + last + ", before " + floor);
    }
    long nowNanos = System.nanoTime();
    long endingTerm = request.getCandidateTerm() - (request.getPreVote() ? 0 : 1);
    boolean waits =
        config.patient().getAsBoolean()
            && endingTerm != vacatedTerm
            && pledge.givenWithin(config.leadTimeout().toNanos(), nowNanos);
    if (waits || pledge.binds(nowNanos)) throw new IOException("it has a leader");
  }

  /** Keeps this voter from standing for as long as the others may need to elect one of them. */
  void abstain() {
    long electionNanos =
        Math.max(config.contactTimeout().toNanos(), config.leadTimeout().toNanos());
    abstainUntilNanos = System.nanoTime() + 2 * electionNanos;
  }

  /** Patience is for a leader that may only be busy, so none is spent on one that has resigned. */
  void noteResignation(long term) {
    vacatedTerm = term;
  }

  /** Tells all voters, once this one has stepped down. Those that miss it only wait longer. */
  void tellResignation(long term) {
    noteResignation(term);
    for (String voter : config.others()) {
      try {
        byte[] call = stamp.on(TermIndexProto.newBuilder().setTerm(term).build());
        var _ = peers.call(voter, RESIGNED, call, config.electionTimeout());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** When this voter last tried to ask for a vote. */
  long stoodNanos() {
    return stoodNanos;
  }

  CompletableFuture<byte[]> send(RaftPeerId to, AppendEntriesRequestProto request, Duration timeout)
      throws IOException {
    return peers.call(to.toString(), ENTRIES, stamp.on(request), timeout);
  }

  void tellBehind(RaftPeerId follower) throws IOException {
    peers.ask(follower.toString(), BEHIND, stamp.alone(), config.electionTimeout());
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    stoodNanos = System.nanoTime();
    checkCandidate(request);
    if (System.nanoTime() - abstainUntilNanos < 0) throw new IOException("it has just resigned");
    String voter = request.getServerRequest().getReplyId().toStringUtf8();
    long sentNanos = System.nanoTime();
    Duration limit = request.getPreVote() ? config.electionTimeout() : config.longestVote();
    CompletableFuture<byte[]> call = peers.call(voter, VOTE, stamp.on(request), limit);
    if (request.getPreVote()) {
      canvassedNanos = sentNanos;
    } else {
      // It has saved its own vote since the pre-vote. The answer counts even if Ratis has given up.
      pace.voteTook(canvassedNanos);
      var _ = call.thenRun(() -> pace.voteTook(sentNanos));
    }
    byte[] reply = Peers.await(voter, call);
    // Ratis ignores the votes of empty logs. The floor covers that case, and lets them count.
    return RequestVoteReplyProto.parseFrom(reply).toBuilder().clearLastEntry().build();
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
    Appender appender = new Appender(server, leader, follower, config, this, followers);
    followers.add(appender);
    return appender;
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
    throw new UnsupportedOperationException("Appender sends its own entries");
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
    throw new UnsupportedOperationException("followers copy checkpoints themselves");
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(
      StartLeaderElectionRequestProto request) {
    throw new UnsupportedOperationException("a leader only resigns, and names no successor");
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new Type();
  }

  /** Only for Ratis's messages: it listens nowhere. */
  @Override
  public InetSocketAddress getInetSocketAddress() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  }

  // The site's Rpc owns the connections, so the rest have nothing to do.

  @Override
  public void start() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> added) {}

  @Override
  public void handleException(RaftPeerId peer, Exception e, boolean reconnect) {}

  @Override
  public void close() {}
}
