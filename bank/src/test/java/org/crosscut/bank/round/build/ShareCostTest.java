package org.crosscut.bank.round.build;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.crosscut.bank.round.build.SyntheticBank.Shape;
import org.crosscut.base.codec.Packed;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.ledger.Snapshot;
import org.crosscut.spectral.sparsify.Prepared;
import org.crosscut.spectral.sparsify.Sample;
import org.crosscut.spectral.sparsify.Sparsifier;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What it costs a team to build and thin a share with processors. All figures are counts. */
class ShareCostTest {
  private static final int RANKS = 8;
  private static final Shape SHAPE = new Shape(300_000, 36, 1.8, 4, 10_000);

  /** For the classes of the JVM and of the product, and the smallest young generation. */
  private static final long EMPTY_HEAP_BYTES = 6 << 20;

  private static SyntheticBank bank;
  private static List<Cost> costs;

  private record Cost(Tape tape, long pairs, long halo, long bytes, long buildBytes, int repairs) {}

  @BeforeAll
  static void runTeam() {
    bank = new SyntheticBank(SHAPE, 1);
    List<EdgeList> shards =
        IntStream.range(0, Snapshot.SHARDS).parallel().mapToObj(bank::shard).toList();
    costs = LocalTeams.run(RANKS, team -> record(new Tape.Recorder(team), shards));
  }

  @Test
  void exchangesAreFew() {
    assertEquals(0, costs.getFirst().repairs);
    int exchanges = costs.getFirst().tape.exchanges;
    assertTrue(exchanges <= 100, exchanges + " exchanges");
  }

  @Test
  void fewBytesCrossRanks() {
    double build = mean(Cost::buildBytes) / mean(Cost::pairs);
    double rest = mean(cost -> cost.tape.sentBytes) / mean(Cost::pairs) - build;
    assertTrue(build <= 16.5 && rest <= 18, build + " and " + rest + " bytes a pair");
    assertTrue(mean(Cost::halo) <= 0.3 * mean(Cost::pairs), "a halo of " + mean(Cost::halo));
  }

  @Test
  void noRankHoldsOrSendsMuchMoreThanTheMean() {
    for (Cost cost : costs) {
      assertEquals(1, cost.bytes / mean(Cost::bytes), 0.1);
      assertEquals(1, cost.tape.sentBytes / mean(each -> each.tape.sentBytes), 0.2);
    }
  }

  /** It also sends the same bytes on another number of threads, as a spare must. */
  @Test
  void theFullestWorkerRunsInAHundredBytesAPairAndWithinItsEstimate(@TempDir Path folder)
      throws IOException, InterruptedException {
    long pairs = costs.stream().mapToLong(Cost::pairs).sum();
    long heapBytes =
        Math.min(100 * pairs / RANKS, ShareMemory.workerBytes(bank.names(), pairs, RANKS));
    // Rank 0 also searches a region, whose size does not follow its pairs.
    Tape fullest = costs.stream().skip(1).max(Comparator.comparingLong(Cost::bytes)).get().tape;
    ((Tape.Recorder) fullest).save(folder.resolve("tape"));
    Process replay =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-XX:MarkSweepDeadRatio=0",
                "-Xmn3m",
                "-Xmx" + (heapBytes + EMPTY_HEAP_BYTES) / 1024 + "k",
                "-Dcrosscut.threads=1",
                "-cp",
                System.getProperty("java.class.path"),
                Replay.class.getName(),
                folder.resolve("tape").toString(),
                String.valueOf(fullest.rank()),
                String.valueOf(bank.names()))
            .redirectErrorStream(true)
            .start();
    String output = new String(replay.getInputStream().readAllBytes(), UTF_8);
    assertEquals(0, replay.waitFor(), output);
    assertTrue(output.endsWith("sent " + fullest.sent.getValue()), output);
  }

  /** One rank, alone in its process. */
  static final class Replay {
    private Replay() {}

    static void main(String[] arguments) throws IOException {
      Tape.Player tape =
          new Tape.Player(Integer.parseInt(arguments[1]), RANKS, Path.of(arguments[0]));
      run(tape, Integer.parseInt(arguments[2]), tape::next);
      System.out.print("sent " + tape.sent.getValue());
    }
  }

  private static Cost record(Tape.Recorder tape, List<EdgeList> shards) {
    Places places = new Places(tape, bank.names());
    List<byte[]> inputs = new ArrayList<>(List.of(Packed.of(bank.hashes(tape))));
    int first = places.readers().first(tape.rank());
    for (EdgeList shard : shards.subList(first, first + places.readers().count(tape.rank()))) {
      inputs.addAll(
          List.of(Packed.of(shard.from()), Packed.of(shard.to()), Packed.of(shard.weight())));
    }
    return run(tape, bank.names(), () -> tape.note(inputs.removeFirst()));
  }

  private static Cost run(Tape tape, int names, Supplier<byte[]> inputs) {
    LongAdder pairs = new LongAdder();
    BuiltShare built = build(tape, names, inputs, pairs);
    long buildBytes = tape.sentBytes;
    Graph graph = built.share().graph();
    Prepared prepared =
        Sparsifier.prepare(graph, built.share().ghostBank(), SyntheticBank.BANKS, 0.5, 1, _ -> {});
    // Each ghost is as well connected at its own bank as an ordinary account here.
    byte[] classes = new byte[graph.owned()];
    Arrays.fill(classes, (byte) Math.getExponent(0x1p127f / 300));
    Sample sample = prepared.begin().finish(classes, _ -> {}, _ -> {});
    int halo = graph.slots() - graph.owned();
    long bytes = ShareMemory.bytes(graph.owned(), halo, graph.entries());
    Reference.reachabilityFence(built);
    return new Cost(tape, pairs.sum(), halo, bytes, buildBytes, sample.repairs());
  }

  private static BuiltShare build(Team team, int names, Supplier<byte[]> inputs, LongAdder pairs) {
    long[] hashes = Packed.longs(inputs.get());
    var readers = new Places(team, names).readers();
    EdgeList[] shards = new EdgeList[Snapshot.SHARDS];
    for (int shard = readers.first(team.rank()); shard < readers.first(team.rank() + 1); shard++) {
      int[] from = Packed.ints(inputs.get());
      pairs.add(from.length);
      shards[shard] =
          new EdgeList(from, Packed.ints(inputs.get()), Packed.floats(inputs.get()), from.length);
    }
    return SyntheticBank.build(team, names, shard -> shards[shard], hashes, Long.MAX_VALUE);
  }

  private static double mean(ToLongFunction<Cost> figure) {
    return costs.stream().mapToLong(figure).average().orElseThrow();
  }
}
