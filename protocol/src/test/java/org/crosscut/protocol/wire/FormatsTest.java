package org.crosscut.protocol.wire;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosscut.base.Levels;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.Packed;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.graph.Tables;
import org.junit.jupiter.api.Test;

/** Each message comes back as it was written, and is refused if any of its end is missing. */
class FormatsTest {
  private static final int SEEDS = 40;

  @Test
  void rosters() {
    forEachSeed(random -> {
      Roster roster = roster(random, random.nextInt(200));
      int[] rows = roster.rows();
      int split = random.nextInt(rows.length + 1);
      byte[] page = RosterPage.encode(roster, rows, rows.length, 0, split);
      int[][] head = RosterPage.decode(page, rows.length).paidRows();
      int[][] tail =
          RosterPage.decode(
                  RosterPage.encode(roster, rows, rows.length, split, rows.length), rows.length)
              .paidRows();
      int[][] read = new int[head.length][];
      Arrays.setAll(read, peer -> Tables.join(List.of(head[peer], tail[peer])));
      assertArrayEquals(roster.paidRows(rows), read);
      assertTruncationRefused(page, bytes -> RosterPage.decode(bytes, rows.length));
    });
  }

  @Test
  void aPageInTwoLayersWhicheverPairsCameFirst() {
    forEachSeed(random -> {
      int rows = 1 + random.nextInt(60);
      int targets = rows + random.nextInt(40);
      EdgePage page = page(random, 0, rows, targets);
      int[] blockStarts = {0, random.nextInt(rows), rows};
      int[] early = subset(random, 0, page.target().length);
      byte[] first =
          pairs(page, e -> Arrays.binarySearch(early, e) >= 0).encodePairs(blockStarts, targets);
      byte[] added =
          pairs(page, e -> Arrays.binarySearch(early, e) < 0).encodePairs(blockStarts, targets);
      byte[] rest = EdgeLayers.encodeRest(added, EdgeLayers.encodeWeights(page, rows));
      EdgeLayers layers = new EdgeLayers(0, rows, targets);
      EdgePage read = layers.decode(List.of(first, rest), _ -> {});
      assertArrayEquals(page.start(), read.start());
      assertArrayEquals(page.target(), read.target());
      assertArrayEquals(page.step(), read.step());
      assertThrows(FormatException.class, () -> layers.decode(List.of(first), _ -> {}));
      assertTruncationRefused(first, bytes -> layers.decode(List.of(bytes, rest), _ -> {}));
      assertTruncationRefused(rest, bytes -> layers.decode(List.of(first, bytes), _ -> {}));
    });
  }

  @Test
  void aPatchAddsPairsAndReplacesWeights() {
    forEachSeed(random -> {
      int rows = 1 + random.nextInt(60);
      int targets = rows + random.nextInt(40);
      EdgePage page = page(random, 0, rows, targets);
      SortedMap<Integer, Integer> changes = steps(page(random, 0, rows, targets), targets);
      byte[] coded =
          new Patch(
                  changes.keySet().stream().mapToInt(pair -> pair / targets).toArray(),
                  changes.keySet().stream().mapToInt(pair -> pair % targets).toArray(),
                  changes.values().stream().mapToInt(step -> step).toArray())
              .encode();
      SortedMap<Integer, Integer> expected = steps(page, targets);
      expected.putAll(changes);
      EdgePage patched = Patch.decode(coded, rows, targets).applyTo(page);
      assertEquals(expected, steps(patched, targets));
      assertEquals(expected.size(), patched.target().length);
      assertTruncationRefused(coded, bytes -> Patch.decode(bytes, rows, targets));
    });
  }

  private static SortedMap<Integer, Integer> steps(EdgePage page, int targets) {
    SortedMap<Integer, Integer> steps = new TreeMap<>();
    for (int row = 0; row < page.rows(); row++) {
      for (int e = page.start()[row]; e < page.start()[row + 1]; e++) {
        steps.put(row * targets + page.target()[e], page.step()[e]);
      }
    }
    return steps;
  }

  private static EdgePage pairs(EdgePage page, IntPredicate isTaken) {
    int[] start =
        IntStream.of(page.start())
            .map(end -> (int) IntStream.range(0, end).filter(isTaken).count())
            .toArray();
    int[] target =
        IntStream.range(0, page.target().length)
            .filter(isTaken)
            .map(e -> page.target()[e])
            .toArray();
    return new EdgePage(page.firstRow(), start, target, new int[0]);
  }

  /** Some banks have billions of cells between two edges, and blocks beyond a page's reach. */
  @Test
  void aSplitPageHasEachEdgeInOnePart() {
    forEachSeed(random -> {
      int index = random.nextInt(3);
      int first = index * EdgePage.ROWS;
      boolean isLarge = random.nextInt(8) == 0;
      int rows = first + 1 + (isLarge ? random.nextInt(1 << 22, 1 << 30) : random.nextInt(60));
      int targets = rows + random.nextInt(isLarge ? 1 << 29 : 40);
      EdgePage page =
          isLarge ? sparsePage(random, first, rows, targets) : page(random, first, rows, targets);
      int[] blockStarts = {0, 0, random.nextInt(first, Math.min(rows, first + 50_000)), rows};
      int[] some = subset(random, 0, page.target().length);
      EdgePage pairs = isLarge ? page : pairs(page, e -> Arrays.binarySearch(some, e) >= 0);
      byte[] early =
          SplitPage.early(
              new EdgePage(first, pairs.start(), pairs.target(), page.step()),
              blockStarts,
              targets);
      boolean hasEarly = random.nextBoolean();
      SplitPage split =
          hasEarly
              ? SplitPage.after(early, page, blockStarts, targets)
              : SplitPage.of(page, blockStarts, targets);
      List<byte[]> parts = List.of(early, split.far(), split.near()).subList(hasEarly ? 0 : 1, 3);
      EdgeLayers layers = new EdgeLayers(index, rows, targets);
      IntStream.Builder seen = IntStream.builder();
      EdgePage read = layers.decode(parts, seen);
      assertArrayEquals(
          LabelRuns.starts(blockStarts, first, first + page.rows()),
          LabelRuns.starts(seen.build().toArray(), first, first + page.rows()));
      assertArrayEquals(page.start(), read.start());
      assertArrayEquals(page.target(), read.target());
      assertArrayEquals(page.step(), read.step());
      SplitReader reader = new SplitReader();
      assertTruncationRefused(early, bytes -> reader.readEarly(bytes, layers));
      assertTruncationRefused(split.far(), bytes -> reader.readFar(bytes, layers));
      assertTruncationRefused(split.near(), bytes -> reader.readNear(bytes, layers));
    });
  }

  /** With a sound checksum, as a faulty bank would send it. */
  @Test
  void aSplitPageWithAWrongByteIsRefusedOrStaysInItsBank() {
    forEachSeed(random -> {
      EdgePage page = page(random, 0, 30, 50);
      byte[] far = Envelope.open("edge-far", 1, SplitPage.of(page, new int[] {0, 9, 30}, 50).far());
      far[random.nextInt(far.length)] ^= (byte) (1 << random.nextInt(8));
      SplitReader reader = new SplitReader();
      try {
        reader.readFar(Envelope.seal("edge-far", 1, far), new EdgeLayers(0, 30, 50));
      } catch (FormatException _) {
        return;
      }
      for (int e = 0; e < reader.size(); e++) {
        assertTrue(reader.source()[e] < reader.target()[e] && reader.target()[e] < 50);
      }
    });
  }

  private static EdgePage sparsePage(SplittableRandom random, int firstRow, int rows, int targets) {
    int[] start = new int[Math.min(EdgePage.ROWS, rows - firstRow) + 1];
    IntStream.Builder target = IntStream.builder();
    for (int i = 0; i + 1 < start.length; i++) {
      boolean pays = random.nextInt(4000) == 0;
      int low = firstRow + i + 1;
      if (pays) target.add(random.nextInt(low, low + 2 * SplitPage.MOST_REACH)).add(targets - 1);
      start[i + 1] = start[i] + (pays ? 2 : 0);
    }
    return new EdgePage(
        firstRow, start, target.build().toArray(), new int[start[start.length - 1]]);
  }

  @Test
  void edgePagesWhoseBlocksReachAcrossPages() {
    forEachSeed(random -> {
      int index = random.nextInt(3);
      int rows = index * EdgePage.ROWS + 1 + random.nextInt(60);
      int targets = rows + random.nextInt(40);
      EdgePage page = page(random, index * EdgePage.ROWS, rows, targets);
      int[] blockStarts = {0, 0, random.nextInt(page.firstRow(), rows), rows};
      byte[] coded = page.encode(blockStarts, targets);
      IntStream.Builder seen = IntStream.builder();
      EdgePage read = EdgePage.decode(coded, index, rows, targets, seen);
      assertArrayEquals(
          LabelRuns.starts(blockStarts, page.firstRow(), rows),
          LabelRuns.starts(seen.build().toArray(), page.firstRow(), rows));
      assertArrayEquals(page.start(), read.start());
      assertArrayEquals(page.target(), read.target());
      assertArrayEquals(page.step(), read.step());
      assertTruncationRefused(
          coded, bytes -> EdgePage.decode(bytes, index, rows, targets, _ -> {}));
    });
  }

  @Test
  void labelsHoldsAndClasses() {
    forEachSeed(random -> {
      int rows = random.nextInt(200);
      int limit = 1 + random.nextInt(1 << random.nextInt(12));
      int[] blockStarts = roster(random, rows).blockStarts();
      int[] labels = random.ints(rows, 0, limit).toArray();
      int[] small = random.ints(rows, 0, 256).toArray();

      byte[] totals = new byte[random.nextInt(40)];
      random.nextBytes(totals);
      byte[] assignment = new Assignment(limit).encode();
      Assignment assigned = Assignment.decode(assignment);
      assertEquals(limit, assigned.limit());

      assertArrayEquals(totals, Assignment.decodeTotals(Assignment.encodeTotals(totals)));
      assertTruncationRefused(Assignment.encodeTotals(totals), Assignment::decodeTotals);
      assertTruncationRefused(assignment, Assignment::decode);

      byte[] holds = new byte[rows];
      for (int row = 0; row < rows; row++) holds[row] = (byte) (small[row] % 16);
      int[] cuts = {0, random.nextInt(rows + 1), rows};
      int[] decoded = new int[rows];
      byte[] held = new byte[rows];
      for (int i = 0; i < 2; i++) {
        int from = cuts[i];
        int[] runs = LabelRuns.starts(blockStarts, from, cuts[i + 1]);
        byte[] page = Assignment.encodePage(limit, runs, Arrays.copyOfRange(labels, from, rows));
        assigned.decodePage(page, runs, decoded, from);
        assertTruncationRefused(page, bytes -> assigned.decodePage(bytes, runs, decoded, from));
        int to = cuts[i + 1];
        byte[] ofPage = Assignment.encodeHolds(holds, from, to);
        Assignment.decodeHolds(ofPage, held, from, to);
        assertTruncationRefused(ofPage, bytes -> Assignment.decodeHolds(bytes, held, from, to));
      }
      assertArrayEquals(labels, decoded);
      assertArrayEquals(holds, held);

      UploadHeader header =
          new UploadHeader(rows, List.of(new UploadHeader.Peer(7, 1, 2)), Map.of());
      assertEquals(header, UploadHeader.decode(header.encode()));
      assertTruncationRefused(header.encode(), UploadHeader::decode);

      byte[] plain = new byte[rows];
      IntStream.range(0, rows).forEach(row -> plain[row] = (byte) small[row]);
      for (int level : new int[] {Levels.FOURTH - 1, Levels.FOURTH}) {
        byte[] classes = new GhostClasses(9, plain).encode(level);
        assertArrayEquals(plain, GhostClasses.decode(classes, rows).classes());
        assertTruncationRefused(classes, bytes -> GhostClasses.decode(bytes, rows));
      }

      int[] read = new int[rows];
      byte[] ghosts = GhostLabels.encode(limit, labels, 0, rows);
      GhostLabels.decode(ghosts, limit, read, 0, rows);
      assertArrayEquals(labels, read);
      assertTruncationRefused(ghosts, bytes -> GhostLabels.decode(bytes, limit, read, 0, rows));

      int[] after = IntStream.of(labels).map(c -> random.nextBoolean() ? c : c / 2).toArray();
      byte[] changes = LabelChanges.between(labels, after, rows).encode(limit, rows);
      LabelChanges moved = LabelChanges.decode(changes, limit, rows);
      IntStream.range(0, moved.places().length)
          .forEach(i -> read[moved.places()[i]] = moved.labels()[i]);
      assertArrayEquals(after, read);
      assertTruncationRefused(changes, bytes -> LabelChanges.decode(bytes, limit, rows));
    });
  }

  @Test
  void labelsOfManyRows() {
    SplittableRandom random = new SplittableRandom(1);
    int rows = 2 * GhostLabels.SEGMENT + 5;
    int[] labels = random.ints(rows, 0, 50).toArray();
    int[] read = new int[rows];
    byte[] ghosts = GhostLabels.encode(50, labels, 0, rows);
    GhostLabels.decode(ghosts, 50, read, 0, rows);
    assertArrayEquals(labels, read);
    assertThrows(FormatException.class, () -> GhostLabels.decode(ghosts, 50, read, 0, rows - 5));

    int[] earlier = random.ints(rows, -1, 50).toArray();
    int[] blockStarts = {0, 0, 7, 7, EdgePage.ROWS, 3 * EdgePage.ROWS + 1, rows};
    int[] runs = LabelRuns.starts(blockStarts, 0, rows);
    byte[] page = EarlierLabels.encodePage(earlier, runs);
    assertArrayEquals(earlier, EarlierLabels.decodePage(page, runs));
    assertTruncationRefused(page, bytes -> EarlierLabels.decodePage(bytes, runs));
    assertEquals(4, EarlierLabels.decodeRound(EarlierLabels.encodeRound(4)));
    assertTruncationRefused(EarlierLabels.encodeRound(4), EarlierLabels::decodeRound);

    Assignment assignment = new Assignment(50);
    byte[] assigned = Assignment.encodePage(50, runs, labels);
    int[] fewer = LabelRuns.starts(blockStarts, 0, rows - 5);
    assertThrows(FormatException.class, () -> assignment.decodePage(assigned, fewer, read, 0));
  }

  @Test
  void sumsAreRoundedByUnderFourThousandthsAtEveryMagnitude() {
    double[] amounts =
        new SplittableRandom(1).doubles(300, -38, 38).map(e -> Math.pow(10, e)).toArray();
    byte[] coded = ClusterSums.ofAll(new int[300], amounts, new double[300]).encode(300);
    ClusterSums read = ClusterSums.decode(coded, 300);
    for (int c = 0; c < amounts.length; c++) {
      double error = Math.abs(read.inside()[c] / amounts[c] - 1);
      assertTrue(error > 0 && error < 0.004, amounts[c] + " is off by " + error);
      assertEquals(0, read.cut()[c]);
    }
    assertTruncationRefused(coded, bytes -> ClusterSums.decode(bytes, 300));
  }

  @Test
  void anUploadOfTheFirstVersionIsStillRead() {
    byte[] index =
        HexFormat.of()
            .parseHex(
                "0675706c6f61640101000120e394eed613e435610bffca7c0a57d789623812736b98071497cc"
                    + "2c6dd504bb415e050201000001000301086d65617375726564000000000000d03f2c2070241d"
                    + "5ea20d7a2b851dae43f73ed1f3900512f6222b2bab141050e221537e1601206e340b9cffb37a"
                    + "989ca544e6bb780a2c78901d3fb33738768511a30617afa01def0da21a");
    byte[] roster =
        HexFormat.of()
            .parseHex(
                "0b75706c6f61642d706172740101000120e394eed613e435610bffca7c0a57d789623812736b"
                    + "98071497cc2c6dd504bb41002c06726f73746572010500040100000101010102020002200600"
                    + "00020000012102030200040315978cc27174b605cd36cb");
    Upload upload = Upload.open(index, 1, 0);
    assertEquals(Map.of(UploadHeader.MEASURED, 0.25), upload.header().errors());
    assertEquals(1, upload.rosterPages());
    assertArrayEquals(new int[][] {{}, {3, 1, 2}}, paidRows(upload, roster));
  }

  @Test
  void anUploadOpensOnlyItsOwnParts() {
    Sealed sealed = upload(5, 100, 1);
    Upload upload = Upload.open(sealed.index(), 5, 0);
    assertEquals(100, upload.stamp().cut());
    assertArrayEquals(new int[][] {{}}, paidRows(upload, sealed.parts().get(0)));
    assertEquals(
        30,
        upload.header().page(0).decode(upload.layersOf(1, sealed.parts().get(1)), _ -> {}).rows());

    assertThrows(FormatException.class, () -> Upload.open(sealed.index(), 6, 0), "another round");
    assertThrows(FormatException.class, () -> Upload.open(sealed.index(), 5, 1), "another bank");
    assertThrows(
        FormatException.class, () -> upload.layersOf(1, sealed.parts().get(0)), "another place");
    for (Sealed other : List.of(upload(4, 100, 1), upload(5, 99, 1), upload(5, 100, 2))) {
      assertThrows(FormatException.class, () -> upload.layersOf(1, other.parts().get(1)));
    }
    assertTruncationRefused(sealed.index(), bytes -> Upload.open(bytes, 5, 0));
    assertTruncationRefused(sealed.parts().get(1), bytes -> upload.layersOf(1, bytes));
  }

  private record Sealed(byte[] index, List<byte[]> parts) {}

  private static int[][] paidRows(Upload upload, byte[] firstPart) {
    return upload.header().roster(upload.layersOf(0, firstPart).getFirst()).paidRows();
  }

  private static Sealed upload(long round, long cut, long seed) {
    Roster roster = new Roster(1, new int[30], new int[][] {{}});
    byte[] page = page(new SplittableRandom(seed), 0, 30, 30).encode(roster.blockStarts(), 30);
    UploadHeader header = new UploadHeader(30, List.of(new UploadHeader.Peer(cut, 0, 0)), Map.of());
    byte[] first = RosterPage.encode(roster, roster.rows(), 30, 0, 30);
    return new Sealed(
        Upload.index(round, 0, header, Packed.join(Upload.entry(first), Upload.entry(page))),
        List.of(Upload.part(round, 0, cut, 0, first), Upload.part(round, 0, cut, 1, page)));
  }

  private static Roster roster(SplittableRandom random, int vertices) {
    int blocks = 1 + random.nextInt(1 + vertices / 16);
    int[][] paidBy = new int[1 + random.nextInt(20)][];
    Arrays.setAll(paidBy, _ -> subset(random, 0, vertices));
    return new Roster(blocks, random.ints(vertices, 0, blocks).toArray(), paidBy);
  }

  private static EdgePage page(SplittableRandom random, int firstRow, int rows, int targets) {
    List<int[]> byRow =
        IntStream.range(firstRow, rows).mapToObj(row -> subset(random, row + 1, targets)).toList();
    int[] start = new int[byRow.size() + 1];
    Arrays.setAll(start, i -> i == 0 ? 0 : start[i - 1] + byRow.get(i - 1).length);
    int[] target = byRow.stream().flatMapToInt(IntStream::of).toArray();
    int[] step = random.ints(target.length, WeightCode.MIN_STEP, WeightCode.MAX_STEP + 1).toArray();
    return new EdgePage(firstRow, start, target, step);
  }

  private static int[] subset(SplittableRandom random, int from, int to) {
    double density = 1.2 * Math.pow(random.nextDouble(), 3);
    return IntStream.range(from, to).filter(_ -> random.nextDouble() < density).toArray();
  }

  private static void forEachSeed(Consumer<SplittableRandom> test) {
    for (int seed = 0; seed < SEEDS; seed++) {
      try {
        test.accept(new SplittableRandom(seed));
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  private static void assertTruncationRefused(byte[] bytes, Consumer<byte[]> read) {
    for (int length = 0; length < bytes.length; length += 1 + bytes.length / 50) {
      byte[] shorter = Arrays.copyOf(bytes, length);
      assertThrows(FormatException.class, () -> read.accept(shorter));
    }
  }
}
