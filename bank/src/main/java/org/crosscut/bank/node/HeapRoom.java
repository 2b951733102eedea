package org.crosscut.bank.node;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.Ledger;
import org.crosscut.net.raft.ReplicatedLog;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.metrics.Metrics;
import org.crosscut.site.node.Node;

/**
 * Stops new accounts while every voter can still hold the ledger, serve it and start again. All
 * hold the same ledger, so the smallest heap decides, even while its voter is down. An empty {@code
 * ledger.heap} call returns the callee's heap limit as a varint.
 */
final class HeapRoom {
  private static final String METHOD = "ledger.heap";
  private static final Duration ASK_EVERY = Duration.ofSeconds(1);

  /** The rest is for batches in progress, rounds, reads and the collector's own slack. */
  private static final double LEDGERS_SHARE = 0.6;

  /** What a voter needs at any size: the log's cache, the newest rows and the server. */
  private static final long FIXED_BYTES = 64 << 20;

  private static final long LAST_BYTES = 4 << 20;

  private static final double ALERT_SHARE = 0.8;

  private final LongSupplier ledgerBytes;
  private final Map<String, Long> heaps = new ConcurrentHashMap<>();

  HeapRoom(LongSupplier ledgerBytes, String self, long heapBytes) {
    this.ledgerBytes = ledgerBytes;
    learn(self, heapBytes);
  }

  static HeapRoom guard(Node node, ReplicatedLog log, Ledger ledger, Metrics metrics) {
    LongSupplier ledgerBytes = ledger::heapBytes;
    long heapBytes = Runtime.getRuntime().maxMemory();
    HeapRoom room = new HeapRoom(ledgerBytes, node.config().name(), heapBytes);
    node.rpc().handle(METHOD, (_, _) -> new ByteWriter().writeVarLong(heapBytes).toArray());
    node.repeat("heap-room", ASK_EVERY, () -> room.askOthers(node));
    log.refuseDataWhile(entry -> room.refusal(() -> ledger.addsAccounts(entry)));
    node.troubles().watch("memory", room::trouble);
    metrics.gauge(
        "ledger_heap_bytes",
        "The heap that the ledger's account ids take.",
        () -> Optional.of(ledgerBytes.getAsLong()));
    metrics.gauge(
        "ledger_heap_limit_bytes",
        "The size of the ledger in the heap at which ingest is refused.",
        () -> Optional.of(room.limitBytes()));
    return room;
  }

  /** A heap in which a ledger of this size could grow by a tenth before the alert. */
  static long ampleHeapBytes(long ledgerBytes) {
    long bytes = (long) ((1.1 * ledgerBytes / ALERT_SHARE + FIXED_BYTES) / LEDGERS_SHARE);
    return Math.ceilDiv(bytes, FIXED_BYTES) * FIXED_BYTES;
  }

  void learn(String voter, long heapBytes) {
    heaps.put(voter, heapBytes);
  }

  Optional<String> refusal() {
    return ledgerBytes.getAsLong() < limitBytes()
        ? Optional.empty()
        : Optional.of(
            "memory is exhausted, so transfers with new account ids are refused: " + figures());
  }

  /**
   * Other batches add little, but for their keys and loads. They stop just before a voter would
   * end.
   */
  Optional<String> refusal(BooleanSupplier addsAccounts) {
    long lastBytes = LeastHeap.mostBytes(smallest().getValue()) - LAST_BYTES;
    return refusal()
        .filter(_ -> ledgerBytes.getAsLong() >= lastBytes || addsAccounts.getAsBoolean());
  }

  Optional<String> trouble() {
    return ledgerBytes.getAsLong() < ALERT_SHARE * limitBytes()
        ? Optional.empty()
        : refusal().or(() -> Optional.of("memory is running out: " + figures()));
  }

  private long limitBytes() {
    return limitBytes(smallest().getValue());
  }

  /** The size of the ledger at which a voter with this heap stops ingest. */
  static long limitBytes(long heapBytes) {
    return Math.max((long) (LEDGERS_SHARE * heapBytes) - FIXED_BYTES, heapBytes / 16);
  }

  private Map.Entry<String, Long> smallest() {
    return heaps.entrySet().stream().min(Map.Entry.comparingByValue()).orElseThrow();
  }

  private String figures() {
    Map.Entry<String, Long> smallest = smallest();
    return "account ids take %d MiB of the %d that they may in the %d MiB heap of %s; restart the voters with -Xmx%dm or more"
        .formatted(
            ledgerBytes.getAsLong() >> 20,
            limitBytes() >> 20,
            smallest.getValue() >> 20,
            smallest.getKey(),
            ampleHeapBytes(ledgerBytes.getAsLong()) >> 20);
  }

  private void askOthers(Node node) {
    for (Member voter : node.config().voters()) {
      if (!voter.name().equals(node.config().name())) {
        // One that does not answer keeps its last figure.
        var _ =
            node.rpc()
                .call(voter.name(), METHOD, new byte[0], ASK_EVERY)
                .thenAccept(reply -> learn(voter.name(), new ByteReader(reply).readVarLong()));
      }
    }
  }
}
