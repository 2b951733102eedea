package org.crosscut.bank.node;

import static org.crosscut.bank.node.BankNeeds.ROUND_BYTES;
import static org.crosscut.bank.node.BankNeeds.STANDING_BYTES;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import org.crosscut.bank.round.build.Layout;
import org.crosscut.bank.standing.Standing;
import org.crosscut.base.files.Disk;
import org.crosscut.ledger.Ledger;
import org.jspecify.annotations.Nullable;

/** The {@link Standing} districts at one voter, as its node sees them. */
final class Districts {

  /** A district that a round could fold now. */
  record Ready(Standing.Prepared prepared, long postings, long sinceMillis) {}

  private final Path folder;
  private final Ledger ledger;
  private final IntSupplier windowDays;
  private final long[] preparedMillis = new long[Standing.HALVES];

  Districts(Path folder, Ledger ledger, IntSupplier windowDays) {
    this.folder = folder;
    this.ledger = ledger;
    this.windowDays = windowDays;
  }

  Path folder() {
    return folder;
  }

  /** By number. The others are deleted, since they may hold sums that have left the window. */
  Map<Integer, Ready> tidy(@Nullable Layout layout) throws IOException {
    Map<Integer, Ready> ready = new TreeMap<>();
    if (Files.notExists(folder)) return ready;
    for (int half = 0; half < Standing.HALVES; half++) {
      Standing.Prepared found = Standing.describe(folder, half).orElse(null);
      OptionalLong postings =
          found == null || layout == null || found.layout() != layout.name()
              ? OptionalLong.empty()
              : ledger.postingsSince(found.mark(), windowDays.getAsInt());
      if (found != null && postings.isPresent() && hasRoom(0)) {
        ready.put(half, new Ready(found, postings.getAsLong(), preparedMillis[half]));
      } else {
        Standing.drop(folder, half);
      }
    }
    return ready;
  }

  /** Is told once a district is whole. */
  void prepared(int half, Layout layout, long nowMillis) throws IOException {
    preparedMillis[half] = nowMillis;
    tidy(layout).values().stream()
        .min(Comparator.comparingLong(Ready::sinceMillis))
        .ifPresent(oldest -> ledger.dropTailBefore(oldest.prepared.mark()));
  }

  /** The other district serves only if its range is lost, so it must leave room for both. */
  boolean hasRoomToPrepare(Layout layout, boolean isOwn) {
    long pairs = layout.pairs() / Math.min(Standing.HALVES, layout.districts());
    return hasRoom(pairs * STANDING_BYTES + (isOwn ? pairs : layout.pairs()) * ROUND_BYTES);
  }

  boolean leavesRoomForARound(Layout layout) {
    return hasRoom(layout.pairs() * ROUND_BYTES);
  }

  private boolean hasRoom(long bytes) {
    return Disk.parent(folder).toFile().getUsableSpace() - bytes >= 2 * Disk.FLOOR_BYTES;
  }
}
