package org.crosscut.bank.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.Packed;
import org.crosscut.base.files.Disk;
import org.crosscut.ledger.Ledger;
import org.crosscut.net.raft.ReplicatedLog;
import org.crosscut.protocol.control.BankEvent;
import org.crosscut.protocol.control.BankState;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.node.RoundState;
import org.crosscut.site.node.Voter;
import org.crosscut.upgrade.ErasedRows;
import org.crosscut.upgrade.OldData;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an earlier release's checkpoint and entries from the ledger, and has them converted at the
 * log's first new entry. A voter that waits for one logs it: {@code 81:u8}, which does nothing
 * else. If that has erased rows before their time, it logs a loss, and then frees their keys with
 * {@code 81:u8 Release}, as {@link ErasedRows} has it.
 */
final class Upgrade {
  private static final byte BEGIN = 81;
  private static final Duration LOOK_EVERY = Duration.ofMillis(200);

  private final String site;
  private final Path data;
  private final Ledger ledger;
  private final RoundState<BankState> rounds;
  private final OldData old;
  private final ErasedRows erased;
  private final AtomicBoolean unsaved = new AtomicBoolean();
  private volatile boolean hasLoggedLoss;

  Upgrade(NodeConfig config, Ledger ledger, RoundState<BankState> rounds) {
    this.site = config.site();
    this.ledger = ledger;
    this.rounds = rounds;
    data = Path.of(config.data());
    old = new OldData(data.resolve("ledger/old"), config.banks(), config.siteNumber());
    erased = new ErasedRows(data, site);
  }

  /** Until it is logged, this voter leads no round. */
  private boolean owesLoss() {
    return erased.isUnsettled() && !hasLoggedLoss;
  }

  void start(Voter<BankState, ?, ?> voter, Function<BankEvent, byte[]> entry) {
    ReplicatedLog log = voter.log();
    voter
        .node()
        .repeat(
            "upgrade",
            LOOK_EVERY,
            () -> {
              if (old.isWaiting()) {
                var _ = tryToLog(log, new byte[] {BEGIN});
              } else if (owesLoss()) {
                hasLoggedLoss =
                    tryToLog(log, entry.apply(new BankEvent.Lost(BankState.Loss.ERASED_EARLY)));
              } else if (unsaved.getAndSet(false)) {
                log.requestCheckpoint();
              } else if (erased.isUnsettled()) {
                releaseKeys(log);
              }
            });
  }

  /** With no leader yet, or a long conversion, this fails and is simply tried again. */
  private static boolean tryToLog(ReplicatedLog log, byte[] entry) {
    return log.appendControl(entry).handle((_, failure) -> failure == null).join();
  }

  private void releaseKeys(ReplicatedLog log) {
    try {
      for (byte[] release : erased.releases()) {
        if (!tryToLog(log, Packed.join(new byte[] {BEGIN}, release))) return;
      }
      erased.settle();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot free the keys of erased batches", e);
    }
  }

  static boolean takes(byte[] entry) {
    return entry[0] == BEGIN || OldData.isOld(entry);
  }

  /** Sees each entry first, and says whether that was all. */
  boolean apply(long index, byte[] entry) {
    try {
      if (OldData.isOld(entry)) {
        collect(index, entry);
      } else if (old.isWaiting()) {
        old.convertInto(ledger, erased, System.currentTimeMillis());
        // Release 0.2 kept a round's ids there, and may have been stopped during one.
        Disk.deleteTree(data.resolve("spill"));
        unsaved.set(true);
      }
      if (entry[0] == BEGIN) ErasedRows.release(new ByteReader(entry, 1, entry.length), ledger);
      return takes(entry);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot convert the ledger of an earlier release", e);
    }
  }

  private void collect(long index, byte[] entry) throws IOException {
    BankState before = rounds.get();
    BankState after =
        OldData.event(entry)
            .map(event -> before.apply(RoundState.decode(event, BankEvent.class), site))
            .orElse(before);
    long round = after.attempt().round();
    boolean publishes = after.latestAttempt().isAfter(before.latestAttempt());
    old.add(index, after.open() && !before.open() ? round : 0, publishes ? round : 0, entry);
    rounds.set(after);
  }

  boolean isWaiting() {
    return old.isWaiting();
  }

  Optional<String> unreadable() {
    return Optional.of(OldData.CONVERTING).filter(_ -> old.isWaiting() || owesLoss());
  }

  void checkpoint(Path emptyFolder) throws IOException {
    if (old.isWaiting()) {
      old.checkpoint(emptyFolder);
    } else {
      ledger.checkpoint(emptyFolder);
    }
  }

  void restore(@Nullable Path folder) throws IOException {
    boolean isOld = folder != null && OldData.isOld(folder);
    old.restore(isOld ? folder : null);
    ledger.restore(isOld ? null : folder);
  }

  /** Only a disk from before 0.4 is asked for them. */
  Map<String, String> traits() {
    try {
      return old.isWaiting() ? old.traits() : Map.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
