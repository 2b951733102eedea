package org.crosscut.bank.round.build;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.crosscut.bank.round.build.SyntheticBank.Shape;
import org.crosscut.base.Progress;
import org.crosscut.base.codec.Packed;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.ledger.Snapshot;
import org.crosscut.spectral.sparsify.Sample;
import org.crosscut.spectral.sparsify.Sparsifier;
import org.crosscut.spectral.sparsify.boundary.Peers;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What it costs a team to build and thin a share with processors. All figures are counts. */
class ShareCostTest {
  private static final int RANKS = 8;
  private static final Shape SHAPE = new Shape(300_000, 36, 1.8, 4, 10_000);

  /** For the classes of the JVM and of the product, and the smallest young generation. */
  private static final long EMPTY_HEAP_BYTES = 6 << 20;

  private static List<Cost> costs;

  private record Cost(Tape tape, ShareMemory size, long fileBytes, long buildBytes, int repairs) {}

  @BeforeAll
  static void runTeam() {
    SyntheticBank bank = new SyntheticBank(SHAPE, 1, 1);
    byte[] holders = new byte[bank.accounts()];
    long[] hashes = new long[holders.length];
    for (int id = 0; id < holders.length; id++) {
      holders[id] = (byte) bank.holder(id);
      hashes[id] = bank.hash(id);
    }
    List<byte[]> accounts = List.of(holders, Packed.of(hashes), Packed.of(bank.order()));
    costs = LocalTeams.run(RANKS, team -> record(new Tape.Recorder(team), bank, accounts));
  }

  @Test
  void exchangesAreFew() {
    assertEquals(0, costs.getFirst().repairs);
    int exchanges = costs.getFirst().tape.exchanges;
    assertTrue(exchanges <= 100, exchanges + " exchanges");
  }

  /** Most of them are numbers by account, of which every rank needs all. */
  @Test
  void fewBytesCrossRanks() {
    double pairs = (double) costs.getFirst().size.pairs() / RANKS;
    double build = mean(Cost::buildBytes) / pairs;
    double rest = mean(cost -> cost.tape.sentBytes) / pairs - build;
    assertTrue(build <= 25 && rest <= 135, build + " and " + rest + " bytes a pair");
  }

  /** It also sends the same bytes on another number of threads, as a spare must. */
  @Test
  void theFullestWorkerRunsInAHundredBytesAPairAndWithinItsEstimate(@TempDir Path folder)
      throws IOException, InterruptedException {
    Cost fullest = costs.stream().max(Comparator.comparingLong(Cost::fileBytes)).orElseThrow();
    long heapBytes = Math.min(100 * fullest.size.pairs() / RANKS, fullest.size.peakBytes());
    ((Tape.Recorder) fullest.tape).save(folder.resolve("tape"));
    Process replay =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-modules=jdk.incubator.vector",
                "-XX:+UseSerialGC",
                "-XX:MarkSweepDeadRatio=0",
                "-XX:EliminateAllocationArraySizeLimit=0",
                "-Xmn3m",
                "-Xmx" + (heapBytes + EMPTY_HEAP_BYTES) / 1024 + "k",
                "-Dcrosscut.threads=1",
                "-cp",
                System.getProperty("java.class.path"),
                Replay.class.getName(),
                folder.resolve("tape").toString(),
                String.valueOf(fullest.tape.rank()))
            .redirectErrorStream(true)
            .start();
    String output = new String(replay.getInputStream().readAllBytes(), UTF_8);
    assertEquals(0, replay.waitFor(), output);
    assertTrue(output.endsWith("sent " + fullest.tape.sent.getValue()), output);
  }

  /** One rank, alone in its process. */
  static final class Replay {
    private Replay() {}

    static void main(String[] arguments) throws IOException {
      Tape.Player tape =
          new Tape.Player(Integer.parseInt(arguments[1]), RANKS, Path.of(arguments[0]));
      run(tape, tape::next);
      System.out.print("sent " + tape.sent.getValue());
    }
  }

  private static Cost record(Tape.Recorder tape, SyntheticBank bank, List<byte[]> accounts) {
    List<byte[]> inputs = new ArrayList<>(accounts);
    for (int number : BuiltShare.shardsOf(tape)) {
      EdgeList shard = bank.shard(number);
      inputs.addAll(
          List.of(Packed.of(shard.from()), Packed.of(shard.to()), Packed.of(shard.weight())));
    }
    return run(tape, () -> tape.note(inputs.removeFirst()));
  }

  private static Cost run(Tape tape, Supplier<byte[]> inputs) {
    GivenSource.Result heard = new GivenSource.Result();
    try (BuiltShare built = build(tape, inputs, heard)) {
      long buildBytes = tape.sentBytes;
      Pairs pairs = built.share().pairs();
      try (Sample sample =
          Sparsifier.sample(pairs, new SilentPeers(built.share()), 0.5, 1, Progress.NONE)) {
        int ghosts = pairs.vertices() - pairs.own();
        ShareMemory size =
            new ShareMemory(heard.vertexOfId.length, pairs.own(), ghosts, pairs.count());
        return new Cost(tape, size, pairs.bytes(), buildBytes, sample.repairs());
      }
    }
  }

  private static BuiltShare build(Tape tape, Supplier<byte[]> inputs, BuiltShare.Listener heard) {
    EdgeList[] shards = new EdgeList[Snapshot.SHARDS];
    Taped source =
        new Taped(inputs.get(), Packed.longs(inputs.get()), Packed.ints(inputs.get()), shards);
    for (int shard : BuiltShare.shardsOf(tape)) {
      int[] from = Packed.ints(inputs.get());
      shards[shard] =
          new EdgeList(from, Packed.ints(inputs.get()), Packed.floats(inputs.get()), from.length);
    }
    KeptBlocks none = new KeptBlocks(1, List.of(), _ -> new byte[0]);
    return BuiltShare.of(tape, source, none, heard, Progress.NONE);
  }

  private static double mean(ToLongFunction<Cost> figure) {
    return costs.stream().mapToLong(figure).average().orElseThrow();
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Taped(byte[] holders, long[] hashes, int[] order, EdgeList[] shards)
      implements GivenSource {
    @Override
    public int accounts() {
      return holders.length;
    }

    @Override
    public int holder(int id) {
      return holders[id];
    }

    @Override
    public long hash(int id) {
      return hashes[id];
    }

    @Override
    public EdgeList shard(int shard) {
      return shards[shard];
    }
  }

  /** They pay nobody here. Each ghost is as well connected at its bank as an account is here. */
  private record SilentPeers(Share share) implements Peers {
    @Override
    public int banks() {
      return SyntheticBank.BANKS;
    }

    @Override
    public int self() {
      return 0;
    }

    @Override
    public byte[] ghostBank() {
      return share.ghostBank();
    }

    @Override
    public int rows() {
      return share.pairs().own();
    }

    @Override
    public int[] paid(int peer) {
      return new int[0];
    }

    @Override
    public byte[][] swapSupport(byte[] byVertex) {
      return new byte[banks()][0];
    }

    @Override
    public byte[] swapClasses(byte[] byRow) {
      byte[] classes = new byte[share.pairs().vertices()];
      Arrays.fill(classes, (byte) Math.getExponent(0x1p127f / 300));
      return classes;
    }
  }
}
