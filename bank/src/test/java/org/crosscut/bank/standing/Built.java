package org.crosscut.bank.standing;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosscut.bank.round.build.Layout;
import org.crosscut.bank.round.build.Residue;
import org.crosscut.bank.round.build.Share;
import org.crosscut.bank.round.build.ShareSource;
import org.crosscut.bank.round.build.Shares;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.ledger.NamePage;
import org.jspecify.annotations.Nullable;

/** All that some ranges have built of one cut. */
final class Built {
  /** By range. */
  final List<List<String>> stages = new ArrayList<>();

  private final List<int[]> chunks = new ArrayList<>();
  private final Long2IntMap weightOfIds = new Long2IntOpenHashMap();
  private final Residue residue = new Residue();
  private final Share first;

  /** {@code standing} is by range. */
  Built(
      int ranges,
      ShareSource cut,
      @Nullable Layout layout,
      IntFunction<Shares.@Nullable Folder> standing) {
    for (int range = 0; range < ranges; range++) stages.add(new ArrayList<>());
    List<Share> shares =
        LocalTeams.run(
            ranges,
            team ->
                Shares.build(
                    team,
                    cut,
                    layout,
                    standing.apply(team.rank()),
                    Shares.Listener.NONE,
                    stages.get(team.rank())::add));
    first = shares.getFirst();
    int[] idOf = new int[first.pairs().vertices()];
    for (int id = 0; id < first.vertexOfId().length; id++) {
      if (first.vertexOfId()[id] >= 0) idOf[first.vertexOfId()[id]] = id;
    }
    BitSet ends = new BitSet();
    for (int index = 0; index < first.pairs().tiles().count(); index++) {
      try (Tile tile = shares.get(first.pairs().tiles().rankOf(index)).pairs().open(index)) {
        while (tile.next()) note(tile, idOf, ends);
      }
    }
    assertEquals(ends, BitSet.valueOf(first.live()));
    int own = first.pairs().own();
    List<ShareSource.Names> names =
        IntStream.range(0, NamePage.count(cut.accounts())).mapToObj(cut::names).toList();
    ends.stream()
        .forEach(v ->
            assertEquals(
                names.get(idOf[v] / NamePage.ACCOUNTS).holder(idOf[v]),
                v < own ? cut.bank() : first.ghostBank()[v - own]));
    for (Share share : shares) {
      assertSameVertices(share);
      residue.add(share.residue());
      share.close();
    }
  }

  private void note(Tile tile, int[] idOf, BitSet ends) {
    int size = tile.size();
    chunks.add(new int[] {tile.index(), tile.kind()});
    for (int[] column : List.of(tile.near, tile.far, tile.weightBits)) {
      chunks.add(Arrays.copyOf(column, size));
    }
    for (int i = 0; i < size; i++) {
      ends.set(tile.near[i]);
      weightOfIds.put(Dealer.ids(idOf[tile.near[i]], idOf[tile.far[i]]), tile.weightBits[i]);
      if (!tile.isInside()) continue;
      ends.set(tile.far[i]);
      weightOfIds.put(Dealer.ids(idOf[tile.far[i]], idOf[tile.near[i]]), tile.weightBits[i]);
    }
  }

  boolean hasFolded(int range) {
    return stages.get(range).getLast().equals("fold");
  }

  boolean hasOwnLayout() {
    return stages.getFirst().contains("build");
  }

  boolean paysStrangers() {
    return residue.paysStrangers();
  }

  private void assertSameVertices(Share other) {
    assertArrayEquals(first.vertexOfId(), other.vertexOfId());
    assertArrayEquals(first.pieceStarts(), other.pieceStarts());
    assertArrayEquals(first.ghostBank(), other.ghostBank());
    assertArrayEquals(first.live(), other.live());
  }

  /** Down to the chunks. */
  void assertSameBits(Built other) {
    assertSameVertices(other.first);
    assertArrayEquals(chunks.toArray(), other.chunks.toArray());
    assertSameGraph(other);
  }

  /** Between the ledger's ids, on any layout. */
  void assertSameGraph(Built other) {
    assertTrue(weightOfIds.equals(other.weightOfIds));
    assertEquals(residue.paysStrangers(), other.residue.paysStrangers());
    assertArrayEquals(checksums(), other.checksums());
    assertArrayEquals(cancelled(), other.cancelled());
  }

  private int[] checksums() {
    return IntStream.range(0, Residue.BUCKETS).map(residue::checksum).toArray();
  }

  private long[] cancelled() {
    return IntStream.range(0, first.vertexOfId().length).mapToLong(residue::cancelledTo).toArray();
  }
}
