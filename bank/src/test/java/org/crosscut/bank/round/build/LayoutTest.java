package org.crosscut.bank.round.build;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.base.codec.FormatException;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.EdgeList;
import org.crosscut.ledger.Snapshot;
import org.junit.jupiter.api.Test;

class LayoutTest {
  private static final int ACCOUNTS = 20_000;
  private static final int COMMUNITIES = 20;
  private static final int PAYEES = 12;

  /** From here on accounts are in pairs, and in no community. */
  private static final int FIRST_LONER = ACCOUNTS + 300;

  /**
   * Accounts 0 to {@code accounts - 1} of one bank, in communities that {@code layout} draws. Each
   * night has other pairs, of which a tenth leave their community.
   */
  private record Night(long round, int accounts, int layout) implements GivenSource {
    @Override
    public int holder(int id) {
      return 0;
    }

    @Override
    public long hash(int id) {
      return Hashing.mix(round, id, 5);
    }

    int community(int account) {
      return Math.floorMod(Hashing.mix(layout, account), COMMUNITIES);
    }

    @Override
    public EdgeList shard(int shard) {
      EdgeList pairs = new EdgeList();
      for (int payer = shard; payer < accounts; payer += Snapshot.SHARDS) {
        int self = payer;
        if (payer >= FIRST_LONER) {
          if (payer % 2 == 0) pairs.add(payer, payer + 1, 1);
          continue;
        }
        SplittableRandom random = new SplittableRandom(Hashing.mix(round, payer));
        IntStream.generate(() -> random.nextInt(Math.min(accounts, FIRST_LONER)))
            .filter(p -> p != self && (community(p) == community(self) || random.nextInt(170) == 0))
            .distinct()
            .limit(PAYEES)
            .sorted()
            .forEach(payee -> pairs.add(self, payee, 1));
      }
      return pairs;
    }
  }

  private final Layout first = Layout.make(new Night(1, ACCOUNTS, 0), 2);
  private final int[] firstVertices = first.open(new Night(1, ACCOUNTS, 0)).vertexOfId();

  @Test
  void aLaterNightOnAnyTeamKeepsItsVerticesAndPlacesNewAccounts() {
    Night later = new Night(2, ACCOUNTS + 300, 0);
    GivenSource.Result built = later.build(2, first);
    assertArrayEquals(firstVertices, Arrays.copyOf(built.vertexOfId, ACCOUNTS));
    assertArrayEquals(built.vertexOfId, later.build(1, first).vertexOfId);
    assertTrue(placed(later, built, 0) > 0.97);
    assertTrue(placed(later, built, ACCOUNTS) > 0.97);
  }

  @Test
  void newAccountsThatPayNoBlockAreDealtAmongAll() {
    Night later = new Night(2, FIRST_LONER + 600, 0);
    GivenSource.Result built = later.build(1, first);
    assertArrayEquals(firstVertices, Arrays.copyOf(built.vertexOfId, ACCOUNTS));
    assertEquals(
        later.accounts, Arrays.stream(built.vertexOfId).filter(v -> v >= 0).distinct().count());
    assertTrue(Arrays.stream(blocks(built)).skip(FIRST_LONER).distinct().count() > COMMUNITIES / 2);
  }

  @Test
  void aNightThatItsLayoutNoLongerFitsIsBuiltAsIfItHadNone() {
    for (Night later :
        List.of(
            new Night(2, ACCOUNTS, 1),
            new Night(2, 60_000, 0),
            new Night(2, FIRST_LONER + 1000, 0),
            new Night(2, 9_000, 1))) {
      GivenSource.Result fresh = later.build(1, null);
      GivenSource.Result built = later.build(2, first);
      assertArrayEquals(fresh.vertexOfId, built.vertexOfId, later.toString());
      assertTrue(fresh.pairs.equals(built.pairs), later.toString());
    }
  }

  @Test
  void aTileThatWouldEndJustShortOfItsBlockTakesAllOfIt() {
    for (int accounts = 3000; accounts < 3400; accounts++) {
      Holders holders = new Holders(new Night(1, accounts + 1000, 0));
      byte[] degree = new byte[accounts + 1000];
      Arrays.fill(degree, Degrees.classOf(22));
      int first = accounts;
      int[] block = IntStream.range(0, degree.length).map(id -> id < first ? 0 : 1).toArray();
      int[] starts = new Numbering(holders, degree, block, 2, true).plan(1).pieceStarts();
      for (int piece = 1; piece < starts.length; piece++) {
        assertTrue(
            starts[piece] - starts[piece - 1] > Blocks.SMALLEST_BLOCK, accounts + " accounts");
      }
    }
  }

  @Test
  void itsFilesGiveTheSameLayoutAndAnyCutShortIsRefused() {
    List<byte[]> files = first.encode();
    List<String> names = IntStream.range(0, files.size()).mapToObj(Integer::toString).toList();
    Night night = new Night(1, ACCOUNTS, 0);
    Layout read = Layout.decode(names, name -> files.get(Integer.parseInt(name)));
    assertEquals(first.name(), read.name());
    assertNotEquals(first.name(), Layout.make(new Night(2, ACCOUNTS, 0), 2).name());
    assertArrayEquals(firstVertices, read.open(night).vertexOfId());
    for (String cut : names) {
      Function<String, byte[]> stored =
          name -> {
            byte[] file = files.get(Integer.parseInt(name));
            return Arrays.copyOf(file, file.length - (name.equals(cut) ? 1 : 0));
          };
      assertThrows(FormatException.class, () -> Layout.decode(names, stored).open(night));
    }
  }

  /** By account. A block may have several pieces. */
  private int[] blocks(GivenSource.Result built) {
    Partition blocks = new Partition(first.plan().blockStarts());
    return Arrays.stream(built.vertexOfId).map(blocks::owner).toArray();
  }

  /** The share of the accounts from this one on that are in their community's main block. */
  private double placed(Night night, GivenSource.Result built, int from) {
    int[] block = blocks(built);
    int[][] counts = new int[COMMUNITIES][Arrays.stream(block).max().orElseThrow() + 1];
    IntStream.range(0, night.accounts).forEach(a -> counts[night.community(a)][block[a]]++);
    int half = night.accounts / COMMUNITIES / 2;
    return IntStream.range(from, night.accounts)
        .map(a -> block[a] > 0 && counts[night.community(a)][block[a]] > half ? 1 : 0)
        .average()
        .orElseThrow();
  }
}
