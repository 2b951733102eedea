package org.crosscut.hub.groups;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.crosscut.base.codec.FormatException;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.protocol.groups.Lots;
import org.crosscut.protocol.groups.Preface;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** From ranks' rows to the banks' pages, with no process. */
class PieceworkTest {
  private static final int K = 6;
  private static final int SIZE = 6;
  private static final int ACCOUNTS = 6000;
  private static final int BANKS = 3;
  private static final Partition BY_BANK = Partition.even(ACCOUNTS, BANKS);

  /** One account each of ten families, in all clusters and banks. */
  private static final int[] RING = IntStream.range(0, 10).map(i -> 601 * i).toArray();

  @TempDir Path folder;

  @Test
  void familiesAndARingThroughAllLotsAreFoundByAnyTeam() throws IOException {
    int[] group = groups(new Lots(K, 3), 1);
    assertEquals(Arrays.toString(group), Arrays.toString(groups(new Lots(K, 3), 4)));
    for (int[] found : List.of(group, groups(new Lots(K, 1), 2))) {
      int ring = found[vertexOf(RING[0])];

      assertEquals(
          Arrays.stream(RING).boxed().toList(),
          IntStream.range(0, ACCOUNTS).filter(a -> found[vertexOf(a)] == ring).boxed().toList());
      Set<Integer> families = new HashSet<>();
      for (int first = 0; first < ACCOUNTS; first += SIZE) {
        int[] own =
            IntStream.range(first, first + SIZE)
                .map(a -> found[vertexOf(a)])
                .filter(g -> g != ring)
                .distinct()
                .toArray();
        assertTrue(
            own.length == 1 && own[0] >= 0 && families.add(own[0]), "the family of " + first);
      }
    }
  }

  @Test
  void aBundleThatIsCutShortOrDamagedIsRefused() throws IOException {
    byte[] bundle = Bundle.of(List.of(new byte[] {1, 2, 3}));
    Path file = folder.resolve("bundle");
    for (int at = 0; at < bundle.length; at++) {
      Files.write(file, Arrays.copyOf(bundle, at));
      assertThrows(FormatException.class, () -> Bundle.read(file, 0));
      byte[] damaged = bundle.clone();
      damaged[at] ^= 4;
      Files.write(file, damaged);
      assertThrows(FormatException.class, () -> Bundle.read(file, 0));
    }
  }

  private static int vertexOf(int account) {
    return account % BANKS * (ACCOUNTS / BANKS) + account / BANKS;
  }

  private static int clusterOfVertex(int v) {
    return (v % (ACCOUNTS / BANKS) * BANKS + BY_BANK.owner(v)) / SIZE * SIZE * K / ACCOUNTS;
  }

  private static EdgeList payments() {
    SplittableRandom random = new SplittableRandom(1);
    EdgeList edges = new EdgeList(ACCOUNTS);
    for (int a = 0; a < ACCOUNTS; a++) {
      for (int b = a / SIZE * SIZE; b < a; b++)
        edges.add(vertexOf(a), vertexOf(b), random.nextInt(60, 140));
      for (int left = 4; left > 0; left--)
        edges.add(vertexOf(a), random.nextInt(ACCOUNTS), random.nextInt(5, 40));
    }
    for (int i = 0; i < RING.length; i++)
      edges.add(vertexOf(RING[i]), vertexOf(RING[(i + 1) % RING.length]), 1200);
    return edges;
  }

  private byte[] part(String file, int part) {
    try {
      return Bundle.read(folder.resolve(file), part);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void store(String file, byte[] bytes) {
    try {
      Files.write(folder.resolve(file), bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** By vertex, as its bank reads it. */
  private int[] groups(Lots lots, int ranks) throws IOException {
    Sample.Head head = new Sample.Head(lots, BY_BANK.starts());
    Map<Integer, String> stripes = new ConcurrentSkipListMap<>();
    LocalTeams.run(
        ranks,
        team -> {
          Graph graph =
              Graph.build(
                  team,
                  Partition.even(ACCOUNTS, ranks),
                  team.rank() == 0 ? List.of(payments()) : List.of());
          int[] label =
              IntStream.range(0, graph.slots())
                  .map(slot -> clusterOfVertex(graph.globalId(slot)))
                  .toArray();
          new Sample(graph, label, IntStream.range(0, K).toArray(), head)
              .write((file, bytes) -> {
                store(file, bytes);
                Stripes.Span.of(file).forEach(span -> stripes.put(span.first(), file));
              });
          return true;
        });
    List<Piecework.Summary> summaries = new ArrayList<>();
    for (Piecework work : Piecework.all(head)) {
      List<byte[]> rows = stripes.values().stream().map(file -> part(file, work.lot())).toList();
      byte[] taken =
          work.isCommons() || lots.count() == 1
              ? new byte[0]
              : part(Piecework.file(lots.count()), 1 + work.lot());
      store(work.file(), Bundle.of(work.run(rows, taken)));
      summaries.add(Piecework.Summary.decode(part(work.file(), 0)));
    }
    Preface preface = Preface.decode(Piecework.join(head, summaries).encode());
    int[] group = new int[ACCOUNTS];
    for (int bank = 0; bank < BANKS; bank++) {
      int own = bank;
      int[] rows =
          IntStream.range(BY_BANK.first(bank), BY_BANK.first(bank + 1))
              .map(v -> lots.sectionOf(clusterOfVertex(v)))
              .toArray();
      preface.assign(rows, lot -> part(Piecework.file(lot), 1 + own));
      System.arraycopy(rows, 0, group, BY_BANK.first(bank), rows.length);
    }
    assertEquals(group[vertexOf(RING[0])], preface.list().getFirst().number());
    assertEquals(K, preface.list().getFirst().clusters());
    return group;
  }
}
