package org.crosscut.bank.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.crosscut.base.Unavailable;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.Intake;
import org.crosscut.ledger.Ledger;
import org.crosscut.net.raft.ReplicatedLog;
import org.crosscut.net.socket.Threads;
import org.crosscut.protocol.control.Participant;
import org.crosscut.protocol.members.Membership;
import org.crosscut.site.node.Node;
import org.jspecify.annotations.Nullable;

/**
 * Makes the first currency that any bank is sent the cluster's. A bank that has none saves no batch
 * that names one until the hub, or a bank that has one, has said which. Its leader then logs that.
 * Only names from a fixed list cross links, and no text from rows.
 *
 * <p>Any voter takes batches, so it tells its leader of the wish through the log, in an entry that
 * changes no state:
 *
 * <pre>
 * Wish = 80:u8 currency:u8*
 * </pre>
 */
final class SharedCurrency implements Participant.Currency {
  private static final byte WISH = 80;
  private static final Duration FORGET_EVERY = Duration.ofSeconds(1);
  private static final Duration LOOK = Duration.ofMillis(10);
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private record Wish(String code, long sinceNanos) {}

  private final Supplier<Membership> members;
  private final Ledger ledger;
  private final Map<Integer, String> ofPeers = new ConcurrentSkipListMap<>();
  private volatile @Nullable Wish wish;
  private volatile @Nullable String granted;
  private volatile Runnable adoption = () -> {};
  private final Semaphore adopting = new Semaphore(1);

  SharedCurrency(Supplier<Membership> members, Ledger ledger) {
    this.members = members;
    this.ledger = ledger;
  }

  void start(Node node, ReplicatedLog log, Intake intake) {
    adoption = () -> adopt(log, intake);
    node.repeat("currency", FORGET_EVERY, adoption);
    node.troubles().watch("currency", this::clash);
    intake.agreeOnCurrency(code -> {
      if (members.get().numbers().size() > 1) await(log, code);
    });
  }

  static boolean isWish(byte[] entry) {
    return entry[0] == WISH;
  }

  /** Says whether the entry was a wish. */
  boolean apply(byte[] entry) {
    if (entry[0] == WISH) {
      wish = new Wish(new String(entry, 1, entry.length - 1, UTF_8), System.nanoTime());
    }
    return entry[0] == WISH;
  }

  private void await(ReplicatedLog log, String code) {
    long since = System.nanoTime();
    var logged = log.append(Packed.join(new byte[] {WISH}, code.getBytes(UTF_8)));
    while (own() == null) {
      if (logged.isCompletedExceptionally() && logged.exceptionNow() instanceof Unavailable why) {
        throw why;
      }
      if (System.nanoTime() - since > PATIENCE.toNanos()) {
        throw new Unavailable(
            "this bank has no currency yet, and the hub has not said which the cluster keeps."
                + " Nothing was saved; send the batch again once the hub is in reach");
      }
      LockSupport.parkNanos(LOOK.toNanos());
    }
  }

  @Override
  public @Nullable String own() {
    String own = ledger.currency();
    return own.isEmpty() ? null : own;
  }

  @Override
  public @Nullable String wanted() {
    Wish last = wish;
    return last == null || own() != null || System.nanoTime() - last.sinceNanos > PATIENCE.toNanos()
        ? null
        : last.code;
  }

  @Override
  public void granted(String code) {
    granted = code;
    adoptSoon();
  }

  @Override
  public void heard(int bank, @Nullable String code) {
    if (code == null) {
      ofPeers.remove(bank);
    } else {
      ofPeers.put(bank, code);
      adoptSoon();
    }
  }

  private void adoptSoon() {
    if (own() == null && adopting.tryAcquire()) {
      var _ =
          CompletableFuture.runAsync(adoption, Threads.POOL)
              .whenComplete((_, _) -> adopting.release());
    }
  }

  private void adopt(ReplicatedLog log, Intake intake) {
    String code = ofPeers.values().stream().findFirst().orElse(granted);
    granted = null;
    if (!log.isLeader()) {
      // Only a leader hears, so what another voter remembers may no longer be true.
      ofPeers.clear();
    } else if (own() == null && code != null) {
      try {
        intake.adoptCurrency(code);
      } catch (Unavailable notNow) {
        // The next ping brings it back.
        ofPeers.clear();
      }
    }
  }

  @Override
  public Optional<String> clash() {
    String own = own();
    return ofPeers.entrySet().stream()
        .filter(
            peer -> members.get().has(peer.getKey()) && own != null && !own.equals(peer.getValue()))
        .findFirst()
        .map(peer ->
            "this bank's amounts are in %s, but %s's are in %s; empty the voters of all banks that keep the wrong one, at the same time, and ingest their files again with --rates"
                .formatted(own, members.get().nameOf(peer.getKey()), peer.getValue()));
  }
}
