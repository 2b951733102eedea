package org.crosscut.net.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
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

  /** Each new try aims at the leader's newer position, so under load a short one never arrives. */
  private static final Duration CATCH_UP_LIMIT = Duration.ofMinutes(10);

  private final Voter voter;
  private final Machine machine;
  private final Requests requests;
  private CompletableFuture<?> catchingUp = CompletableFuture.allOf();

  private ReplicatedLog(LogConfig config, Peers peers, Machine machine, Voter voter) {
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
    Peers peers = new Peers(rpc, config.voters());
    VoterFolder folder = new VoterFolder(config);
    try {
      ReplicatedLog log =
          new ReplicatedLog(config, peers, machine, new Voter(config, machine, peers, folder));
      log.voter.start(log::catchUp);
      return log;
    } catch (IOException | RuntimeException e) {
      folder.close();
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

  /**
   * Appends an entry, from any voter, and gives the machine's reply as applied on the leader. The
   * array must not change afterwards. Entries whose calls overlap may be in any order.
   *
   * <p>The result fails with {@link Unavailable} without a quorum, or when this disk or the
   * leader's is below the floor. The entry is then in the log at most once.
   */
  public CompletableFuture<byte[]> append(byte[] entry) {
    return submit(Requests.Kind.DATA, entry);
  }

  /** Like {@link #append}, but may use the reserve below the floor, so that rounds still run. */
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
    Optional<String> unreadable = machine.unreadable();
    if (unreadable.isPresent()) throw new Unavailable(unreadable.get());
  }

  /** Whether this voter leads, has applied all earlier terms, and lately heard from a majority. */
  public boolean isLeader() {
    Replica replica = voter.replica();
    return replica != null && replica.isLeader() && machine.unreadable().isEmpty();
  }

  /** Whether this voter leads and no later leader exists yet, provided that clocks keep pace. */
  public boolean unrivalled() {
    Replica replica = voter.replica();
    return replica != null && replica.isLeader() && replica.followers().unrivalled();
  }

  /** The current term. No two leaders share one. */
  public long term() {
    return voter.term();
  }

  /** Drawn when the log was founded, and never again. All voters that have caught up agree. */
  public String identity() {
    return voter.lineage().firstId();
  }

  /**
   * Drawn at the latest overrule, at which the log may have lost acknowledged entries. It never
   * repeats, and all voters that have caught up agree.
   */
  public Optional<String> lastOverrule() {
    return voter.lineage().lastOverrule();
  }

  /** The leader, if one is in contact. */
  public Optional<String> leader() {
    return Optional.ofNullable(voter.replica()).flatMap(Replica::leader);
  }

  /** Whether the machine has caught up with a leader, and been in contact with one ever since. */
  public boolean caughtUp() {
    Replica replica = voter.replica();
    return replica != null
        && (replica.isLeader() || replica.contact().caughtUp())
        && machine.unreadable().isEmpty();
  }

  /** For operators: what this voter is doing, or waiting for. */
  public String status() {
    if (voter.replica() == null) return voter.waitingFor();
    Optional<String> leader = leader();
    if (leader.isEmpty()) return voter.vacancy().explain("waiting for a leader");
    Optional<String> unreadable = machine.unreadable();
    if (unreadable.isPresent()) return unreadable.get();
    String role =
        isLeader() ? "leading" : (caughtUp() ? "following " : "catching up with ") + leader.get();
    return voter.disk().nearlyFull() ? role + "; the disk is nearly full" : role;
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
    return voter.diskTrouble();
  }

  /**
   * Has another folder that this voter writes to probed from now on. If it fails or hangs, that is
   * a {@link #diskTrouble}, for which a leader gives way, or else an {@link
   * #optionalFolderTrouble}.
   */
  public void watch(Path folder, FolderUse... uses) {
    boolean optional = List.of(uses).contains(FolderUse.OPTIONAL);
    (optional ? voter.disk().optionalFolders() : voter.disk().folders()).add(folder, uses);
  }

  /** What is wrong with a folder that is {@link FolderUse#OPTIONAL}. */
  public Optional<String> optionalFolderTrouble() {
    return voter.disk().optionalTrouble();
  }

  /**
   * Makes this voter resign soon, and stay out of the next election. Nothing happens unless it
   * leads and another could take over, or if it gave way in the last half minute.
   */
  public void giveWay(String why) {
    voter.giveWay(why);
  }

  /** Takes a checkpoint soon, on this voter, if anything was applied since the last. */
  public void requestCheckpoint() {
    voter.requestCheckpoint();
  }

  /** Says that the machine has found its own state damaged. It is restored, as after a throw. */
  public void reportDamage(Throwable cause) {
    voter.reportDamage(cause);
  }

  /** Stops. The machine is not called after this returns. */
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

  private void catchUp(Replica replica) {
    Contact contact = replica.contact();
    if (replica.isLeader()) contact.heard();
    if (!contact.caughtUp() && catchingUp.isDone() && replica.leader().isPresent()) {
      Runnable finish = contact.beginCatchingUp();
      catchingUp =
          CompletableFuture.runAsync(() -> requests.awaitCurrent(CATCH_UP_LIMIT), Threads.POOL)
              .thenRun(finish);
    }
  }
}
