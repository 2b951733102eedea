package org.crosscut.hub.groups;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.crosscut.base.Background;
import org.crosscut.base.Halt;
import org.crosscut.base.Levels;
import org.crosscut.base.Refusal;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.Grouped;
import org.crosscut.protocol.groups.Lots;
import org.crosscut.site.engine.Rank;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An engine's work on groups. A new round halts it, as any work between rounds. */
public final class Workshop {
  private static final Logger LOG = LoggerFactory.getLogger(Workshop.class);

  /** A rank with no more entries stores them before it ends, while the banks add up their sums. */
  private static final int FEW_ENTRIES = 2 * Lots.ACCOUNTS_A_LOT;

  private static final int HEAP_A_BYTE_OF_ROWS = 24;

  /** Only a voter in trouble takes so long. */
  private static final long MOST_WAIT_MILLIS = 2000;

  /**
   * Either to store the rows that ranks have left, or to group a lot.
   *
   * @param rows the lot's part of every stripe
   * @param taken its part of the commons' result
   */
  record Order(
      String sample,
      @Nullable Piecework work,
      List<Depot.Reading> rows,
      Depot.@Nullable Reading taken) {
    static Order toKeep(String sample) {
      return new Order(sample, null, List.of(), null);
    }
  }

  private record Left(String sample, int rank) {}

  private final Map<Left, Sample> left = new ConcurrentHashMap<>();

  /** Takes the rank's sample, once it has one. It is closed as the rank ends. */
  public final class Handover implements Consumer<Sample>, AutoCloseable {
    private final Rank rank;
    private final CountDownLatch stored = new CountDownLatch(1);
    private boolean isStoring;

    public Handover(Rank rank) {
      this.rank = rank;
      // The round needs the memory of earlier ones. Another of its own ranks may have run here.
      left.keySet().removeIf(key -> !key.sample.equals(name()));
    }

    private String name() {
      return Sample.nameOf(rank.spec().round(), rank.team());
    }

    @Override
    public void accept(Sample sample) {
      if (rank.spec().level() < Levels.FOURTH) return;
      Left key = new Left(name(), rank.team().rank());
      left.put(key, sample);
      dropLater(key);
      isStoring = sample.graph().entryCount() <= FEW_ENTRIES;
      if (isStoring) Background.start("sample", () -> store(key));
    }

    private void store(Left key) {
      try {
        keep(key, rank.voters());
      } catch (RuntimeException e) {
        LOG.info("the sample is left for after the round: {}", e.toString());
      } finally {
        stored.countDown();
      }
    }

    @Override
    public void close() {
      try {
        if (isStoring) {
          var _ = stored.await(MOST_WAIT_MILLIS, TimeUnit.MILLISECONDS);
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private void dropLater(Left key) {
    CompletableFuture.delayedExecutor(Grouped.PATIENCE.toSeconds(), TimeUnit.SECONDS)
        .execute(() -> left.remove(key));
  }

  private void keep(Left key, Rank.Voters voters) {
    Sample sample = left.get(key);
    if (sample == null) return;
    AtomicInteger turn = new AtomicInteger(key.rank);
    sample.write((file, bytes) ->
        voters.ask(turn.getAndIncrement(), Depot.PUT, Depot.parcel(key.sample, file, bytes)));
    left.remove(key);
  }

  /** Carries out an order of the node's {@link GroupService}. */
  public byte[] run(byte[] json, Rank.Voters voters) {
    Order order = Json.read(json, Order.class);
    Piecework work = order.work;
    if (work == null) {
      left.keySet().stream()
          .filter(key -> key.sample.equals(order.sample))
          .forEach(key -> keep(key, voters));
      return new byte[0];
    }
    Map<Integer, byte[]> rows = new TreeMap<>();
    for (Depot.Reading reading : order.rows) {
      List<byte[]> parts = read(reading, voters);
      for (int i = 0; i < parts.size(); i++) {
        rows.put(
            Stripes.Span.of(reading.files().get(i)).findAny().orElseThrow().first(), parts.get(i));
      }
    }
    requireHeap(rows.values().stream().mapToLong(part -> part.length).sum());
    byte[] taken = order.taken == null ? new byte[0] : read(order.taken, voters).getFirst();
    byte[] result = Bundle.of(work.run(List.copyOf(rows.values()), taken));
    return voters.ask(work.lot(), Depot.PUT, Depot.parcel(order.sample, work.file(), result));
  }

  /** A full heap would end the engine, and the next round would find it cold. */
  private static void requireHeap(long rowBytes) {
    long needed = HEAP_A_BYTE_OF_ROWS * rowBytes;
    if (needed > Runtime.getRuntime().maxMemory()) {
      throw new Refusal(
          "an engine needs %d MiB of heap for the largest clusters. Give it more, or raise k"
              .formatted(needed >> 20));
    }
  }

  private static List<byte[]> read(Depot.Reading reading, Rank.Voters voters) {
    Halt.check();
    return reading.parts(voters.ask(0, Depot.READ, Json.write(reading)));
  }
}
