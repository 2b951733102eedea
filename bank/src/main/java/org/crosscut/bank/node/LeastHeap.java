package org.crosscut.bank.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import org.crosscut.ledger.Ledger;
import org.crosscut.ledger.store.HeapWatch;
import org.crosscut.site.node.Node;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a voter whose heap cannot hold its ledger, before the JVM does, and says what it needs.
 * {@link HeapRoom} stops ingest long before, so this is a voter that was given a smaller heap.
 *
 * <p>How far a replay of the log will go is known only from the run before, which leaves the
 * ledger's size in the file {@code ledger/heap-bytes}. That file changes nothing but the advice.
 */
final class LeastHeap implements HeapWatch {
  private static final Logger LOG = LoggerFactory.getLogger(LeastHeap.class);
  private static final Duration NOTE_EVERY = Duration.ofSeconds(1);

  /**
   * What is left beside the ledger must hold the log that is being replayed (journal/witness.md).
   */
  private static final double LEDGERS_SHARE = 0.8;

  private static final long FIXED_BYTES = 88 << 20;
  private static final long UNDER_WAY_BYTES = 24 << 20;
  private static final long NOTED_STEP_BYTES = 4 << 20;

  private final String name;
  private final Path note;
  private final long heapBytes = Runtime.getRuntime().maxMemory();
  private volatile long notedBytes;

  private LeastHeap(String name, Path note) {
    this.name = name;
    this.note = note;
    try {
      notedBytes = Long.parseLong(Files.readString(note));
    } catch (IOException | NumberFormatException unknown) {
      notedBytes = 0;
    }
  }

  /** Call it before the log starts. */
  static void guard(Node node, Ledger ledger) throws IOException {
    LeastHeap least =
        new LeastHeap(node.config().name(), node.path("ledger").resolve("heap-bytes"));
    if (least.heapBytes <= FIXED_BYTES) {
      throw new IOException(
          "%s cannot take batches in a heap of %d MiB. Start it with -Xmx256m or more"
              .formatted(least.name, least.heapBytes >> 20));
    }
    ledger.watchHeap(least);
    node.repeat("heap-note", NOTE_EVERY, () -> least.note(ledger.heapBytes()));
  }

  @Override
  public void check(long heldBytes, long expectedBytes) {
    if (heldBytes > mostBytes(heapBytes)) {
      long neededBytes = Math.max(expectedBytes, notedBytes);
      System.err.printf(
          Locale.ROOT,
          "%s cannot hold its data in a heap of %d MiB: its account ids take %s %d MiB. Start it"
              + " with -Xmx%dm or more. Nothing was lost.%n",
          name,
          heapBytes >> 20,
          notedBytes >= expectedBytes ? "about" : "at least",
          neededBytes >> 20,
          HeapRoom.ampleHeapBytes(neededBytes) >> 20);
      // An exception would pass for a damaged disk, and an exit would wait for this very thread.
      Runtime.getRuntime().halt(1);
    }
  }

  /** Never so little that the batches under way when ingest stops could pass it. */
  static long mostBytes(long heapBytes) {
    long stoppedBytes = HeapRoom.limitBytes(heapBytes) + Math.min(UNDER_WAY_BYTES, heapBytes / 5);
    return Math.max((long) (LEDGERS_SHARE * heapBytes) - FIXED_BYTES, stoppedBytes);
  }

  private void note(long bytes) {
    if (bytes > notedBytes + NOTED_STEP_BYTES) {
      try {
        Files.writeString(note, Long.toString(bytes));
        notedBytes = bytes;
      } catch (IOException e) {
        LOG.debug("cannot write {}", note, e);
      }
    }
  }
}
