package org.crosscut.graph;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.crosscut.base.Hashing;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.junit.jupiter.api.Test;

class GraphTest {
  @Property(seed = "1", tries = 40)
  void anyTeamBuildsTheSumOfTheEdges(
      @ForAll @IntRange(min = 1, max = 3000) int n,
      @ForAll @IntRange(max = 60_000) int edges,
      @ForAll @IntRange(min = 1, max = 4) int ranks) {
    Map<Long, Float> built = new TreeMap<>();
    LocalTeams.run(ranks, team -> entries(build(team, n, edges))).forEach(built::putAll);
    assertEquals(expected(n, edges, v -> v), built);
  }

  /** A bucket of such rows is closed by their number, and not by their entries. */
  @Test
  void aVastSparseGraphIsBuiltToo() {
    assertEquals(expected(400_000, 5000, v -> v), entries(build(Team.SOLO, 400_000, 5000)));
  }

  @Property(seed = "2", tries = 30)
  void contractionMergesAndDrops(
      @ForAll @IntRange(min = 1, max = 500) int n, @ForAll @IntRange(min = 1, max = 4) int ranks) {
    IntUnaryOperator merge = v -> v % 11 - 1;
    Map<Long, Float> built = new TreeMap<>();
    LocalTeams.run(
            ranks,
            team -> {
              Graph graph = build(team, n, 4 * n);
              int[] newId = new int[graph.slots()];
              Arrays.setAll(newId, slot -> merge.applyAsInt(graph.globalId(slot)));
              return entries(graph.contract(newId, Partition.even(10, ranks)));
            })
        .forEach(built::putAll);
    assertEquals(expected(n, 4 * n, merge), built);
  }

  @Property(seed = "5", tries = 30)
  void sendingOnlyChangesKeepsTheHaloRight(
      @ForAll @IntRange(min = 1, max = 500) int n, @ForAll @IntRange(min = 1, max = 5) int ranks) {
    LocalTeams.run(
        ranks,
        team -> {
          Graph graph = build(team, n, 2 * n);
          int[] values = new int[graph.slots()];
          for (int every : new int[] {7, 1, 1000, 2}) {
            int[] changed =
                IntStream.range(0, graph.owned())
                    .filter(v -> graph.globalId(v) % every == 0)
                    .toArray();
            Arrays.stream(changed).forEach(v -> values[v] -= graph.globalId(v) + every);
            int[] expected = values.clone();
            graph.refresh(expected);
            graph.refreshChanged(values, Arrays.stream(changed)::forEach);
            assertArrayEquals(expected, values);
          }
          return true;
        });
  }

  /** Each page's entries are all alike, and so take no room. */
  @Test
  void aRankMayHaveMoreEntriesThanAnIntCounts() {
    int length = 64;
    int pages = 8200;
    Partition ids = Partition.even(pages * Graph.PAGE_ROWS, 1);
    GraphWriter writer = new GraphWriter(Team.SOLO, ids, new Distinct(0), 0);
    int[] start = IntStream.rangeClosed(0, Graph.PAGE_ROWS).map(row -> row * length).toArray();
    int[] target = new int[Graph.PAGE_ROWS * length];
    int[] code = new int[target.length];
    Column.Coder coder = new Column.Coder();
    for (int page = 0; page < pages; page++) {
      Arrays.fill(target, page);
      writer.write(
          page * Graph.PAGE_ROWS, (page + 1) * Graph.PAGE_ROWS, start, target, code, coder);
    }
    Graph graph = writer.finish();
    assertEquals((long) ids.total() * length, graph.entryCount());
    int turn = (int) ((1L << 31) / length);
    Rows rows = graph.rows();
    rows.read(turn - 1, turn + 1);
    assertEquals(length, graph.length(turn - 1));
    assertEquals(2 * length, rows.size());
    assertEquals(turn / Graph.PAGE_ROWS - 1, rows.target()[length - 1]);
    assertEquals(turn / Graph.PAGE_ROWS, rows.target()[length]);
  }

  @Property(seed = "3", tries = 30)
  void haloSlotsMirrorTheirOwners(
      @ForAll @IntRange(min = 1, max = 500) int n, @ForAll @IntRange(min = 1, max = 5) int ranks) {
    LocalTeams.run(
        ranks,
        team -> {
          Graph graph = build(team, n, 2 * n);
          int[] ids = new int[graph.slots()];
          float[] rows = new float[3 * graph.slots()];
          for (int v = 0; v < graph.owned(); v++) {
            ids[v] = graph.globalId(v);
            rows[3 * v + 2] = graph.globalId(v);
          }
          graph.refresh(ids);
          graph.refresh(rows, 3);
          for (int slot = 0; slot < graph.slots(); slot++) {
            assertEquals(graph.globalId(slot), ids[slot]);
            assertEquals(graph.globalId(slot), rows[3 * slot + 2]);
          }
          return 0;
        });
  }

  @Test
  void aHaloOfManyStretchesAscendsAndIsRefreshedInEveryType() {
    LocalTeams.run(
        3,
        team -> {
          Graph graph = build(team, 500_000, 600_000);
          int[] ids = IntStream.range(0, graph.slots()).map(graph::globalId).toArray();
          for (int slot = 1; slot < ids.length; slot++) {
            assertTrue(slot == graph.owned() || ids[slot - 1] < ids[slot]);
            int other = Math.floorMod(Hashing.mix(1, slot), ids.length);
            assertEquals(ids[slot] < ids[other], graph.precedes(slot, other));
          }
          int[] labels = Arrays.stream(ids).map(id -> id % 9 == 0 ? -id : id / 5000).toArray();
          int[] ints = new int[ids.length];
          char[] chars = new char[ids.length];
          byte[] bytes = new byte[ids.length];
          double[] doubles = new double[ids.length];
          long[] all = new long[Math.ceilDiv(graph.owned(), Long.SIZE)];
          for (int v = 0; v < graph.owned(); v++) {
            ints[v] = labels[v];
            chars[v] = (char) labels[v];
            bytes[v] = (byte) labels[v];
            doubles[v] = labels[v] / 7.0;
            all[v / Long.SIZE] |= 1L << v;
          }
          graph.refresh(ints);
          graph.refreshChanged(chars, all);
          graph.refresh(bytes);
          graph.refresh(doubles);
          assertArrayEquals(labels, ints);
          for (int slot = 0; slot < ids.length; slot++) {
            assertEquals((char) labels[slot], chars[slot]);
            assertEquals((byte) labels[slot], bytes[slot]);
            assertEquals(labels[slot] / 7.0, doubles[slot]);
          }
          return 0;
        });
  }

  @Property(seed = "7", tries = 20)
  void aPackedGraphHasTheSameRowsUnderAnyWeights(
      @ForAll @IntRange(min = 1, max = 20_000) int n,
      @ForAll @IntRange(max = 100_000) int edges,
      @ForAll @IntRange(min = 1, max = 3) int ranks) {
    LocalTeams.run(ranks, team -> checkPacked(build(team, n, edges)));
  }

  @Test
  void soHasOneInAFileUntilItIsDiscarded() {
    Graph packed = checkPacked(build(Team.SOLO, 100_000, 600_000));
    packed.reweighted((_, _, _) -> {}).close();
    Graph nothing = packed.excerpt(packed.longerThan(1e6), (_, _, _, _) -> {});
    assertEquals(0, nothing.degrees()[0]);
    nothing.discard();
    packed.derived((_, _, _, _) -> {}).close();
    assertTrue(packed.degrees()[0] > 0);
    packed.discard();
    assertThrows(IllegalStateException.class, packed::degrees);
  }

  private static Graph checkPacked(Graph graph) {
    Graph packed = graph.packed();
    checkRows(graph, packed);
    Graph.Pass rounded =
        (rows, _, _) -> {
          for (int e = 0; e < rows.size(); e++) {
            rows.weight()[e] = rows.weight()[e] < 9 ? 0 : WeightCode.round(rows.weight()[e]);
          }
        };
    checkRows(graph.reweighted(rounded), packed.reweighted(rounded));
    Graph.Weigher weigher = (rows, _, _, _) -> rounded.run(rows, 0, 0);
    for (Graph derived : List.of(graph.derived(weigher), packed.derived(weigher))) {
      checkRows(graph.reweighted(rounded), derived);
      derived.store();
      checkRows(graph.reweighted(rounded), derived);
    }
    long[] marks = new SplittableRandom(1).longs(Math.ceilDiv(graph.owned(), Long.SIZE)).toArray();
    long[] all = graph.withLength(0, Integer.MAX_VALUE);
    Arrays.setAll(marks, word -> all[word] & (word % 3 == 0 ? -1 : marks[word]));
    Graph.Pass masked =
        (rows, from, to) -> {
          rounded.run(rows, from, to);
          for (int v = from; v < to; v++) {
            if ((marks[v >>> 6] >>> v & 1) == 0) {
              Arrays.fill(rows.weight(), rows.start()[v - from], rows.start()[v - from + 1], 0);
            }
          }
        };
    Map<Long, Float> kept = entries(graph.reweighted(masked));
    kept.values().removeIf(weight -> weight == 0);
    assertEquals(kept, entries(packed.excerpt(marks, weigher).inHeap()));
    assertEquals(
        graph.entries(), packed.sumRows(1, (rows, _, _, sums) -> sums[0] += rows.size())[0]);
    return packed;
  }

  /** Reads all rows, and then scattered runs of them, close together and far apart. */
  private static void checkRows(Graph arrays, Graph packed) {
    SplittableRandom random = new SplittableRandom(arrays.entries());
    Rows rows = packed.rows();
    for (int widestGap : new int[] {0, 2, 900}) {
      rows.clear();
      List<Integer> read = new ArrayList<>();
      for (int from = 0, to; from < arrays.owned(); from = to + random.nextInt(widestGap + 1)) {
        to = Math.min(arrays.owned(), from + random.nextInt(widestGap == 0 ? 9000 : 4));
        rows.add(from, to);
        IntStream.range(from, to).forEach(read::add);
      }
      for (int i = 0, at = 0; i < read.size(); i++) {
        for (int e = arrays.start()[read.get(i)]; e < arrays.start()[read.get(i) + 1]; e++) {
          assertEquals(arrays.target()[e], rows.target()[at]);
          assertEquals(arrays.weight()[e], rows.weight()[at++]);
        }
        assertEquals(at, rows.start()[i + 1]);
      }
    }
  }

  private static EdgeList random(int n, int count, int rank, int ranks) {
    SplittableRandom random = new SplittableRandom(n);
    EdgeList edges = new EdgeList();
    for (int i = 0; i < count; i++) {
      int u = random.nextInt(1 + random.nextInt(n));
      int v = random.nextInt(n);
      int w = random.nextInt(1, 100);
      if (i % ranks == rank) {
        edges.add(u, v, w);
      }
    }
    return edges;
  }

  private static Graph build(Team team, int n, int edges) {
    List<EdgeList> mine = List.of(random(n, edges, team.rank(), team.size()));
    return Graph.build(team, Partition.even(n, team.size()), mine);
  }

  private static Map<Long, Float> expected(int n, int count, IntUnaryOperator rename) {
    Map<Long, Float> sums = new TreeMap<>();
    EdgeList edges = random(n, count, 0, 1);
    for (int i = 0; i < count; i++) {
      long u = rename.applyAsInt(edges.from()[i]);
      long v = rename.applyAsInt(edges.to()[i]);
      if (u != v && u >= 0 && v >= 0) {
        sums.merge(u << 32 | v, edges.weight()[i], Float::sum);
        sums.merge(v << 32 | u, edges.weight()[i], Float::sum);
      }
    }
    return sums;
  }

  private static Map<Long, Float> entries(Graph graph) {
    Map<Long, Float> entries = new TreeMap<>();
    long previous = -1;
    for (int v = 0; v < graph.owned(); v++) {
      for (int e = graph.start()[v]; e < graph.start()[v + 1]; e++) {
        long key = (long) graph.globalId(v) << 32 | graph.globalId(graph.target()[e]);
        assertTrue(key > previous, "rows are sorted and free of repeats");
        previous = key;
        entries.put(key, graph.weight()[e]);
      }
    }
    return entries;
  }
}
