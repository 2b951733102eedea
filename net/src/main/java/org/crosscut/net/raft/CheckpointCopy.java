package org.crosscut.net.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.crosscut.base.files.ContentName;
import org.crosscut.base.files.Disk;
import org.crosscut.net.store.FileCopy;
import org.jspecify.annotations.Nullable;

/**
 * Brings a checkpoint to a voter whose next entry has been purged. A {@code raft.checkpoint} call
 * names the log's generation, returns the latest manifest and lends that checkpoint to the caller.
 * Files arrive in {@code incoming/} under their content names, so a copy resumes after a crash,
 * from another voter, or toward a newer checkpoint. An empty {@code raft.renew} call keeps the
 * loan, and the log after it, for as long as the borrower needs to check and restore its copy.
 */
final class CheckpointCopy {
  static final Duration RENEW_EVERY = Duration.ofMillis(500);

  private static final String RENEW = "raft.renew";

  private record Loan(Checkpoint checkpoint, long usedNanos) {}

  private final LogConfig config;
  private final Peers peers;
  private final Checkpoints checkpoints;
  private final Supplier<Optional<String>> generation;
  private final Path incoming;
  private final FileCopy files;
  private final Map<String, Loan> loans = new ConcurrentHashMap<>();
  private volatile @Nullable String lender;

  /** {@code generation} is that of this voter's log, while it is admitted. */
  CheckpointCopy(
      LogConfig config,
      Peers peers,
      Checkpoints checkpoints,
      Supplier<Optional<String>> generation,
      Consumer<Path> onDamage) {
    this.generation = generation;
    this.config = config;
    this.peers = peers;
    this.checkpoints = checkpoints;
    incoming = config.folder().resolve("incoming");
    files = new FileCopy(peers.rpc(), "raft.checkpoint", this::findLent, onDamage);
    peers.serve("raft.checkpoint", (voter, call) -> lend(voter, new String(call, UTF_8)).encode());
    peers.serve(
        RENEW,
        (voter, _) -> {
          touch(voter);
          return Peers.EMPTY;
        });
  }

  /** Tells the voter that lent the last checkpoint, if any, that this one still needs its log. */
  void renewLoan() {
    String voter = lender;
    if (voter == null) return;
    var _ = peers.call(voter, RENEW, Peers.EMPTY, config.electionTimeout());
  }

  /** Says that this voter answers its leader again, which then keeps what it needs. */
  void stopRenewing() {
    lender = null;
  }

  /**
   * The checkpoints that others still need, along with the log after them. A loan ends when its
   * borrower's log has passed it, or when the borrower has long been silent.
   */
  Collection<Checkpoint> onLoan(ToLongFunction<String> matchIndex) {
    Duration patience = config.contactTimeout().multipliedBy(10);
    loans.forEach((voter, loan) -> {
      if (matchIndex.applyAsLong(voter) >= loan.checkpoint.index()
          || System.nanoTime() - loan.usedNanos > patience.toNanos()) {
        loans.remove(voter, loan);
      }
    });
    return loans.values().stream().map(Loan::checkpoint).toList();
  }

  /** Makes a voter's latest checkpoint ours, unless it ends by {@code appliedIndex}. */
  boolean copyFrom(String voter, long appliedIndex, BooleanSupplier cancelled) throws IOException {
    Checkpoint wanted =
        Checkpoint.decode(
            peers.ask(
                voter,
                "raft.checkpoint",
                generation.get().orElseThrow().getBytes(UTF_8),
                config.contactTimeout()));
    if (wanted.index() <= appliedIndex) return false;
    lender = voter;
    dropLeftovers(wanted);
    for (Checkpoint.Part part : wanted.parts()) obtain(voter, part, cancelled);
    Path draft = checkpoints.startDraft();
    for (Checkpoint.Part part : wanted.parts()) {
      Path file = draft.resolve(part.path());
      Files.createDirectories(Disk.parent(file));
      Files.createLink(file, incoming.resolve(part.contentName()));
    }
    checkpoints.publishDraft(wanted);
    discardIncoming();
    return true;
  }

  /** Gives up any unfinished copy. */
  void discardIncoming() throws IOException {
    Disk.deleteTree(incoming);
  }

  private void dropLeftovers(Checkpoint wanted) throws IOException {
    Set<Path> useful = new HashSet<>();
    for (Checkpoint.Part part : wanted.parts()) {
      useful.add(incoming.resolve(part.contentName()));
      useful.add(incoming.resolve(part.contentName() + ".part"));
    }
    for (Path file : Disk.list(Disk.createFolder(incoming))) {
      if (!useful.contains(file)) Files.delete(file);
    }
  }

  private void obtain(String voter, Checkpoint.Part part, BooleanSupplier cancelled)
      throws IOException {
    String name = part.contentName();
    Path target = incoming.resolve(name);
    if (ContentName.matches(target, name)) return;
    Files.deleteIfExists(target);
    Checkpoint own = checkpoints.latest();
    Checkpoint.Part same = own == null ? null : own.withContent(name).orElse(null);
    if (own != null && same != null && ContentName.matches(checkpoints.fileOf(own, same), name)) {
      Files.createLink(target, checkpoints.fileOf(own, same));
    } else if (config.hasRoomForControl(part.bytes())) {
      files.fetch(voter, name, target, cancelled);
    } else {
      throw new IOException("the disk has no room for a file of " + part.bytes() + " bytes");
    }
  }

  /** The leader that offered a checkpoint may since have started on another disk. */
  private Checkpoint lend(String voter, String wanted) throws IOException {
    if (!generation.get().equals(Optional.of(wanted))) {
      throw new IOException(config.self() + " does not serve that log");
    }
    Checkpoint latest = checkpoints.latest();
    if (latest == null) throw new IOException(config.self() + " has no checkpoint");
    loans.put(voter, new Loan(latest, System.nanoTime()));
    return latest;
  }

  private @Nullable Loan touch(String voter) {
    return loans.computeIfPresent(voter, (_, old) -> new Loan(old.checkpoint, System.nanoTime()));
  }

  private Path findLent(String voter, String name) throws IOException {
    Loan loan = touch(voter);
    Checkpoint.Part part = loan == null ? null : loan.checkpoint.withContent(name).orElse(null);
    if (loan == null || part == null) throw new IOException("that checkpoint is no longer on loan");
    return checkpoints.fileOf(loan.checkpoint, part);
  }
}
