package org.crosscut.bank.round.upload;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Counts;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.protocol.wire.EdgePage;

/**
 * Cuts a sample's tiles into pages, a stretch of rows at a time. A page is made by the rank that
 * has its first row. Until then each edge is one sortable number: its row within the page, its
 * target and its weight's step.
 */
final class Pages {
  private static final int STEP_BITS = 16;
  private static final int ROW_SHIFT = STEP_BITS + Integer.SIZE;

  /** With 6 edges a row, a rank holds 100 MB of them. */
  private static final int ROWS_A_RANK = 1 << 21;

  /** A file's entries of some kinds. */
  record Source(Pairs file, int kinds) {}

  /** One tile's edges on one page. */
  private record Fragment(int page, Counts.Range keys) {}

  private final List<Source> sources;
  private final Team team;
  private final Tiles tiles;
  private final int rows;
  private final IntUnaryOperator seatOf;
  private final long stretch;
  private final List<List<Counts.Range>> waitingByPage;
  private int nextTile;
  private int nextPage;

  /**
   * @param sources on the same tiles, with no pair twice
   * @param rows counts those after the own accounts too, which have no edge
   */
  Pages(List<Source> sources, int rows, IntUnaryOperator seatOf) {
    this(sources, rows, seatOf, (long) ROWS_A_RANK * sources.getFirst().file.team().size());
  }

  Pages(List<Source> sources, int rows, IntUnaryOperator seatOf, long stretch) {
    this.sources = sources;
    this.tiles = sources.getFirst().file.tiles();
    this.team = tiles.team();
    this.rows = rows;
    this.seatOf = seatOf;
    this.stretch = stretch;
    this.waitingByPage =
        Stream.<List<Counts.Range>>generate(ArrayList::new).limit(EdgePage.count(rows)).toList();
  }

  boolean hasMore() {
    return nextPage < waitingByPage.size();
  }

  /** What several threads make of this rank's pages in the next stretch. Collective. */
  <T> List<T> mapNext(Function<EdgePage, T> body) {
    int firstTile = nextTile;
    while (tiles.from(nextTile) < Math.min(tiles.own(), tiles.from(firstTile) + stretch)) {
      nextTile++;
    }
    int[] mine = IntStream.range(firstTile, nextTile).filter(tiles::isMine).toArray();
    deal(Parallel.map(mine.length, i -> fragments(mine[i])));

    int firstPage = nextPage;
    int end = tiles.from(nextTile);
    nextPage = end == tiles.own() ? waitingByPage.size() : end / EdgePage.ROWS;
    int[] whole =
        IntStream.range(firstPage, nextPage).filter(page -> rankOf(page) == team.rank()).toArray();
    return Parallel.map(whole.length, i -> body.apply(collect(whole[i])));
  }

  private int rankOf(int page) {
    int row = page * EdgePage.ROWS;
    return row < tiles.own() ? tiles.rankOf(tiles.tileOf(row)) : 0;
  }

  private List<Fragment> fragments(int index) {
    return sources.stream()
        .flatMap(source -> source.file.read(index, tile -> fragments(tile, source.kinds)).stream())
        .toList();
  }

  /** A page has the rows of one {@link Tile#STRIP}, and so whole chunks. */
  private List<Fragment> fragments(Tile tile, int kinds) {
    int first = tile.from() / EdgePage.ROWS;
    LongArrayList[] byPage = new LongArrayList[EdgePage.count(tile.to()) - first];
    Arrays.setAll(byPage, _ -> new LongArrayList(tile.entries(kinds) / byPage.length));
    long[] keys = new long[Tile.CHUNK];
    while (tile.next(kinds)) {
      if (tile.kind() == Tile.GHOSTS) {
        seatInPlace(tile.size(), tile.far);
      }
      keys(tile.size(), tile.near, tile.far, tile.weight, keys);
      LongArrayList page = byPage[tile.near[0] / EdgePage.ROWS - first];
      page.addElements(page.size(), keys, 0, tile.size());
    }
    return IntStream.range(0, byPage.length)
        .mapToObj(i ->
            new Fragment(first + i, new Counts.Range(byPage[i].elements(), 0, byPage[i].size())))
        .toList();
  }

  private void seatInPlace(int size, int[] ghost) {
    for (int i = 0; i < size; i++) {
      ghost[i] = seatOf.applyAsInt(ghost[i]);
    }
  }

  private static void keys(int size, int[] row, int[] seat, float[] weight, long[] into) {
    Hoist.arrays(row, seat, weight, into);
    for (int i = 0; i < size; i++) {
      into[i] =
          (long) (row[i] & EdgePage.ROWS - 1) << ROW_SHIFT
              | (long) seat[i] << STEP_BITS
              | (char) WeightCode.step(weight[i]);
    }
  }

  /** A fragment for another rank travels as its page, its size and its keys. */
  private void deal(List<List<Fragment>> byTile) {
    LongArrayList[] toEachRank = new LongArrayList[team.size()];
    Arrays.setAll(toEachRank, _ -> new LongArrayList());
    for (Fragment fragment : byTile.stream().flatMap(List::stream).toList()) {
      if (rankOf(fragment.page) == team.rank()) {
        waitingByPage.get(fragment.page).add(fragment.keys);
      } else {
        LongArrayList message = toEachRank[rankOf(fragment.page)];
        message.add(fragment.page);
        message.add(fragment.keys.to());
        message.addElements(message.size(), fragment.keys.keys(), 0, fragment.keys.to());
      }
    }
    long[][] messages =
        Arrays.stream(toEachRank).map(LongArrayList::toLongArray).toArray(long[][]::new);
    for (long[] message : Collectives.exchange(team, messages)) {
      for (int at = 0, end; at < message.length; at = end) {
        end = at + 2 + (int) message[at + 1];
        waitingByPage.get((int) message[at]).add(new Counts.Range(message, at + 2, end));
      }
    }
  }

  private EdgePage collect(int page) {
    int firstRow = page * EdgePage.ROWS;
    int[] start = new int[Math.min(EdgePage.ROWS, rows - firstRow) + 1];
    long[] keys = Counts.sortByRow(waitingByPage.get(page), ROW_SHIFT, start);
    waitingByPage.get(page).clear();
    int[] target = new int[keys.length];
    int[] step = new int[keys.length];
    for (int e = 0; e < keys.length; e++) {
      target[e] = (int) (keys[e] >>> STEP_BITS);
      step[e] = (short) keys[e];
    }
    return new EdgePage(firstRow, start, target, step);
  }
}
