package org.crosscut.bank.round.build;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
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

/** What it costs two ranges to build and thin a share with processors. All figures are counts. */
class ShareCostTest {
  private static final int RANKS = 2;

  /** The limits are in bytes for so many pairs. */
  private static final int PAIRS = 8;

  private static final Shape SHAPE = new Shape(300_000, 36, 1.8, 4, 10_000);

  /** For the classes of the JVM and of the product, and the smallest young generation. */
  private static final long EMPTY_HEAP_BYTES = 6 << 20;

  private static final String DIVIDED = "crosscut.dividedPairs";

  @TempDir private static Path folder;
  private static List<Cost> costs;

  private record Cost(Tape tape, ShareMemory size, long fileBytes, long buildBytes, int repairs) {}

  @BeforeAll
  static void runTeam() throws IOException {
    SyntheticBank bank = new SyntheticBank(SHAPE, 1, 1);
    byte[] holders = new byte[bank.accounts()];
    long[] hashes = new long[holders.length];
    for (int id = 0; id < holders.length; id++) {
      holders[id] = (byte) bank.holder(id);
      hashes[id] = bank.hash(id);
    }
    Files.write(folder.resolve("holders"), holders);
    Files.write(folder.resolve("hashes"), Packed.of(hashes));
    for (int number = 0; number < Snapshot.SHARDS; number++) {
      EdgeList shard = bank.shard(number);
      Files.write(folder.resolve("from" + number), Packed.of(shard.from()));
      Files.write(folder.resolve("to" + number), Packed.of(shard.to()));
      Files.write(folder.resolve("weight" + number), Packed.of(shard.weight()));
    }
    System.setProperty(DIVIDED, "1");
    try {
      costs = LocalTeams.run(RANKS, team -> run(new Tape.Recorder(team), folder));
    } finally {
      System.clearProperty(DIVIDED);
    }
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
    double pairs = (double) costs.getFirst().size.pairs() / PAIRS;
    double build = mean(Cost::buildBytes) / pairs;
    double rest = mean(cost -> cost.tape.sentBytes) / pairs - build;
    assertTrue(build <= 25 && rest <= 135, build + " and " + rest + " bytes a pair");
  }

  @Test
  void neitherRangeHoldsMuchMoreThanHalf() {
    for (Cost cost : costs) assertEquals(1, cost.fileBytes / mean(Cost::fileBytes), 0.25);
  }

  /** It also sends the same bytes on another number of threads, as a spare must. */
  @Test
  void theFullerRangeRunsInAHundredBytesForEightPairsAndWithinItsEstimate()
      throws IOException, InterruptedException {
    Cost fullest = costs.stream().max(Comparator.comparingLong(Cost::fileBytes)).orElseThrow();
    long heapBytes = Math.min(100 * fullest.size.pairs() / PAIRS, fullest.size.peakBytes());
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
                "-D" + DIVIDED + "=1",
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
      run(tape, Path.of(arguments[0]).resolveSibling(""));
      System.out.print("sent " + tape.sent.getValue());
    }
  }

  private static Cost run(Tape tape, Path inputs) {
    try (Share share =
        Shares.build(tape, new Filed(inputs), null, null, Shares.Listener.NONE, Progress.NONE)) {
      long buildBytes = tape.sentBytes;
      Pairs pairs = share.pairs();
      try (Sample sample =
          Sparsifier.sample(pairs, new SilentPeers(share), 0.5, 1, Progress.NONE)) {
        int ghosts = pairs.vertices() - pairs.own();
        ShareMemory size =
            new ShareMemory(share.vertexOfId().length, pairs.own(), ghosts, pairs.count());
        return new Cost(tape, size, pairs.bytes(), buildBytes, sample.repairs());
      }
    }
  }

  private static double mean(ToLongFunction<Cost> figure) {
    return costs.stream().mapToLong(figure).average().orElseThrow();
  }

  /** It holds as little as a ledger's reader does. */
  private record Filed(Path files) implements GivenSource {
    private byte[] bytes(String name) {
      try {
        return Files.readAllBytes(files.resolve(name));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public int accounts() {
      return bytes("holders").length;
    }

    @Override
    public Names names(int page) {
      return new Page(bytes("holders"), Packed.longs(bytes("hashes")));
    }

    @Override
    public int holder(int id) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long hash(int id) {
      throw new UnsupportedOperationException();
    }

    @Override
    public EdgeList shard(int shard) {
      int[] from = Packed.ints(bytes("from" + shard));
      return new EdgeList(
          from,
          Packed.ints(bytes("to" + shard)),
          Packed.floats(bytes("weight" + shard)),
          from.length);
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Page(byte[] holders, long[] hashes) implements ShareSource.Names {
    @Override
    public int holder(int id) {
      return holders[id];
    }

    @Override
    public long hash(int id) {
      return hashes[id];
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
