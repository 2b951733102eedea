package org.crosscut.net.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosscut.base.Unavailable;
import org.crosscut.net.rpc.Rpc;
import org.crosscut.net.socket.Threads;

/**
 * One voter's end of a site's log. An acknowledged entry is durable on a majority of the voters,
 * and survives any of their disks being emptied, damaged or swapped for an older copy, as long as
 * one disk that held it is left. Thread-safe; the queries are cheap enough to poll.
 */
public final class ReplicatedLog implements AutoCloseable {
  public static final int MAX_ENTRY_BYTES = 8 << 20;

  private final LiveVoter voter;
  private final Machine machine;
  private final Requests requests;

  private ReplicatedLog(LogConfig config, Peers peers, Machine machine, LiveVoter voter) {
    this.machine = machine;
    this.voter = voter;
    requests = new Requests(config, peers, voter);
  }

  /**
   * Restores the machine from the local checkpoint, then joins the other voters in the background.
   *
   * @throws IOException if the folder is in use or another voter's, or is damaged and the only copy
   */
  public static ReplicatedLog start(LogConfig config, Machine machine, Rpc rpc) throws IOException {
    Peers peers = new Peers(rpc, config.voters().all());
    VoterFolder folder = new VoterFolder(config);
    Closeable begun = folder;
    try {
      LiveVoter voter = new LiveVoter(config, machine, peers, folder);
      begun = voter;
      ReplicatedLog log = new ReplicatedLog(config, peers, machine, voter);
      voter.start();
      return log;
    } catch (IOException | RuntimeException | Error e) {
      begun.close();
      throw e;
    }
  }

  /**
   * Orders the voter in that folder to go on from the longest log among those that answer, giving
   * up whatever only lost disks held. It may be running, or start within ten minutes. A majority of
   * voters must run and have the order, and one of them must have a log.
   */
  public static void overrule(Path folder) throws IOException {
    VoterFolder.overrule(folder);
  }

  /** Whether the voter in that folder has such an order, and has yet to spend it. */
  public static boolean isOverruled(Path folder) {
    return VoterFolder.isOverruled(folder);
  }

  /**
   * Has this voter, as the leader, take nobody's {@link #append} while there is an objection. Those
   * wait as for an election.
   */
  public void holdDataWhile(Supplier<Optional<String>> objection) {
    requests.holdDataWhile(objection);
  }

  /**
   * Appends an entry, from any voter, and gives the machine's reply as applied on the leader. The
   * array must not change afterwards. Entries whose calls overlap may be in any order. Whatever is
   * chained on the result must not wait. Followers may apply a stream of entries two heartbeats
   * late.
   *
   * <p>The result fails with {@link Unavailable} without a quorum, or when this disk or the
   * leader's is below the floor. The entry is then in the log at most once.
   */
  public CompletableFuture<byte[]> append(byte[] entry) {
    return submit(Requests.Kind.DATA, entry);
  }

  /**
   * Like {@link #append}, but may use the reserve below the floor, so that rounds still run.
   * Followers apply it at once.
   */
  public CompletableFuture<byte[]> appendControl(byte[] entry) {
    return submit(Requests.Kind.CONTROL, entry);
  }

  /**
   * Returns once the local machine has applied every entry acknowledged before this call.
   *
   * @throws Unavailable if that cannot be shown within a few seconds
   */
  public void awaitCurrent() {
    requests.awaitCurrent();
    requireReadable();
  }

  /** The same, for a caller that would rather go on without. */
  public void awaitCurrent(Duration patience) {
    requests.awaitCurrent(patience);
    requireReadable();
  }

  private void requireReadable() {
    Optional<String> unreadable = machine.unreadable();
    if (unreadable.isPresent()) throw new Unavailable(unreadable.get());
  }

  /** The voters as this one knows them. The set may not be committed yet. */
  public VoterSet voters() {
    return voter.ask(Voter::voters);
  }

  /** The latest set that is known to be committed, while this voter takes part. */
  public Optional<VoterSet> committedVoters() {
    return voter.ask(own -> own.replica().map(Replica::committedVoters));
  }

  /** Whether the site has gone on without this voter, for good. */
  public boolean isRemoved() {
    return voter.ask(Voter::isRemoved);
  }

  /**
   * Has the leader take the next step toward a change, and gives what that now waits for. Call it
   * until that is nothing. The result fails with {@link Unavailable} without a quorum.
   */
  public CompletableFuture<Optional<String>> pursue(VoterChange change) {
    return requests
        .submit(Requests.Kind.VOTERS, change.encode())
        .thenApply(reply -> Optional.of(new String(reply, UTF_8)).filter(text -> !text.isEmpty()));
  }

  /** Whether this voter leads, has applied all earlier terms, and lately heard from a majority. */
  public boolean isLeader() {
    return holds(Replica::isLeader) && machine.unreadable().isEmpty();
  }

  /** Whether this voter leads and no later leader exists yet, provided that clocks keep pace. */
  public boolean unrivalled() {
    return holds(replica -> replica.leadership().filter(Leadership::isUnrivalled).isPresent());
  }

  /** The current term. No two leaders share one. */
  public long term() {
    return voter.ask(Voter::term);
  }

  /** Drawn when the log was founded, and never again. All voters that have caught up agree. */
  public String identity() {
    return voter.ask(Voter::lineage).firstId();
  }

  /**
   * Drawn at the latest overrule, at which the log may have lost acknowledged entries. It never
   * repeats, and all voters that have caught up agree.
   */
  public Optional<String> lastOverrule() {
    return voter.ask(Voter::lineage).lastOverrule();
  }

  /** The leader, if one is in contact. */
  public Optional<String> leader() {
    return voter.ask(own -> own.replica().flatMap(Replica::leader));
  }

  /** Whether the machine has caught up with a leader, and been in contact with one ever since. */
  public boolean caughtUp() {
    return isAbreast() && machine.unreadable().isEmpty();
  }

  /** The same, even if the machine is {@linkplain Machine#unreadable unreadable}. */
  public boolean isAbreast() {
    return holds(Replica::isCaughtUp);
  }

  /** Whether it lacks committed entries that its disk was too full to take, or hung on. */
  public boolean isHeldBack() {
    return holds(Replica::isHeldBack);
  }

  /** For operators: what this voter is doing, or waiting for. */
  public String status() {
    Optional<String> leader = leader();
    if (leader.isEmpty()) return voter.ask(ReplicatedLog::whyNoLeader);
    Optional<String> unreadable = machine.unreadable();
    if (unreadable.isPresent()) return unreadable.get();
    String role =
        isLeader() ? "leading" : (caughtUp() ? "following " : "catching up with ") + leader.get();
    role +=
        voter
            .ask(Voter::voucher)
            .map(name -> "; a voter is gone, and " + name + " vouches for this one")
            .orElse("");
    return voter.storage().watch().nearlyFull() ? role + "; the disk is nearly full" : role;
  }

  /** Whether a voter with that {@link #status} waits for lost disks, or has a wrong one. */
  public static boolean needsAnOperator(String status) {
    return Survey.needsAnOperator(status);
  }

  /**
   * Why this voter's disk cannot take data, if it is full, failing, hung or not the site's. Waits
   * for no write.
   */
  public Optional<String> diskTrouble() {
    return voter.ask(Voter::diskTrouble);
  }

  /**
   * Has another folder that this voter writes to probed from now on. If it fails or hangs, that is
   * a {@link #diskTrouble}, for which a leader gives way, or else an {@link
   * #optionalFolderTrouble}.
   */
  public void watch(Path folder, FolderUse... uses) {
    boolean optional = List.of(uses).contains(FolderUse.OPTIONAL);
    (optional ? voter.storage().watch().optionalFolders() : voter.storage().watch().folders())
        .add(folder, uses);
  }

  /** What is wrong with a folder that is {@link FolderUse#OPTIONAL}. */
  public Optional<String> optionalFolderTrouble() {
    return voter.storage().watch().optionalTrouble();
  }

  /**
   * Makes this voter hand the lead to another, and stay out of the next election. Nothing happens
   * unless it leads and another could take over, or if it gave way in the last half minute.
   */
  public void giveWay(String why) {
    voter.tell(own -> own.giveWay(why));
  }

  /** Takes a checkpoint soon, on this voter, if anything was applied since the last. */
  public void requestCheckpoint() {
    voter.storage().requestCheckpoint();
  }

  /**
   * Makes a folder that any voter of the site can start on, of hard links to a checkpoint that has
   * all that was acknowledged before this call. Returns its files, with their content names.
   *
   * @throws Unavailable if this voter is not current, or the copy is no longer wanted
   */
  public Map<Path, String> linkInto(Path folder, BooleanSupplier wanted) throws IOException {
    awaitCurrent();
    long index =
        voter
            .ask(own -> own.replica().map(Replica::appliedIndex))
            .orElseThrow(() -> new Unavailable(status()));
    while (wanted.getAsBoolean() && !voter.isClosed()) {
      Optional<Map<Path, String>> linked = voter.storage().linkCheckpoint(index, folder);
      if (linked.isPresent()) return linked.get();
      Optional<String> trouble = diskTrouble();
      if (trouble.isPresent()) throw new Unavailable(trouble.get());
      LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
    }
    throw new Unavailable("it was stopped");
  }

  /** Says that the machine has found its own state damaged. It is restored, as after a throw. */
  public void reportDamage(Throwable cause) {
    voter.storage().markMachineBroken();
    Threads.POOL.execute(() -> voter.fail(cause));
  }

  /**
   * Stops, after handing the lead to another voter if it can. The machine is not called after this
   * returns.
   */
  @Override
  public void close() {
    try {
      voter.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private CompletableFuture<byte[]> submit(Requests.Kind kind, byte[] entry) {
    if (entry.length > MAX_ENTRY_BYTES) {
      throw new IllegalArgumentException(
          "an entry may have %d bytes, got %d".formatted(MAX_ENTRY_BYTES, entry.length));
    }
    return requests.submit(kind, entry);
  }

  private boolean holds(Predicate<Replica> test) {
    return voter.ask(own -> own.replica().filter(test).isPresent());
  }

  private static String whyNoLeader(Voter voter) {
    if (voter.replica().isEmpty()) return voter.waitingFor();
    return Stream.concat(Stream.of("waiting for a leader"), voter.obstacles().stream())
        .collect(Collectors.joining("; "));
  }
}
