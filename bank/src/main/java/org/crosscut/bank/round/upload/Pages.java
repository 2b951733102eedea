package org.crosscut.bank.round.upload;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Counts;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.protocol.wire.EdgePage;

/**
 * Cuts a sample's tiles into pages, under this round's seats. A tile's vertices have one stretch of
 * rows, in another order. A page is made by the range that has its first row, and there by the
 * thread that ends the last of its tiles. Until then each edge is one sortable number: its row
 * within the page, its target and its weight's step.
 */
final class Pages {
  private static final int STEP_BITS = 16;
  private static final int ROW_SHIFT = STEP_BITS + Integer.SIZE;

  /** A file's entries of some kinds. */
  record Source(Pairs file, int kinds, Filter filter) {
    Source(Pairs file, int kinds) {
      this(file, kinds, (size, _, _, _) -> size);
    }
  }

  /** Leaves some of so many edges, whose ends are seats, and returns how many. */
  interface Filter {
    int keepInPlace(int size, int[] one, int[] other, float[] weight);
  }

  /**
   * How the vertices are seated.
   *
   * @param rows counts those after the own vertices' too, which have no edge
   * @param rowsBefore is asked of each own tile's first vertex, and of the first ghost
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Seats(int rows, int[] ofVertex, IntUnaryOperator rowsBefore) {}

  /** A tile's edges, by page from its first. They come in blocks, so that none is ever copied. */
  private static final class Dealt {
    private static final int BLOCK = 8 * Tile.CHUNK;

    private final List<List<Counts.Range>> full;
    private final long[][] blocks;
    private final int[] sizes;

    Dealt(int pages) {
      full = Stream.<List<Counts.Range>>generate(ArrayList::new).limit(pages).toList();
      blocks = new long[pages][0];
      sizes = new int[pages];
    }

    void add(int size, int[] row, int firstPage, long[] keys) {
      long[][] open = blocks;
      int[] next = sizes;
      for (int page = 0; page < open.length; page++) {
        if (next[page] + size <= open[page].length) continue;
        end(page);
        open[page] = new long[BLOCK];
      }
      Hoist.arrays(row, keys, open, next);
      for (int i = 0; i < size; i++) {
        int page = (row[i] >>> EdgePage.ROW_BITS) - firstPage;
        open[page][next[page]++] = keys[i];
      }
    }

    /** Returns all of a page's. */
    List<Counts.Range> end(int page) {
      full.get(page).add(new Counts.Range(blocks[page], 0, sizes[page]));
      sizes[page] = 0;
      return full.get(page);
    }
  }

  /** One page's edges so far. */
  private static final class Draft {
    final List<Counts.Range> keys = new ArrayList<>();

    int tilesLeft;
    int rank;
  }

  private final List<Source> sources;
  private final Seats seats;
  private final Team team;
  private final Tiles tiles;

  /** By own tile, and then the rows of all. */
  private final int[] firstRow;

  private final Draft[] drafts;

  /**
   * @param sources on the same tiles, with no pair twice
   */
  Pages(List<Source> sources, Seats seats) {
    this.sources = sources;
    this.seats = seats;
    this.tiles = sources.getFirst().file.tiles();
    this.team = tiles.team();
    this.firstRow =
        IntStream.rangeClosed(0, tiles.count())
            .map(tiles::from)
            .filter(vertex -> vertex <= tiles.own())
            .map(seats.rowsBefore)
            .toArray();
    this.drafts = new Draft[EdgePage.count(seats.rows)];
    Arrays.setAll(drafts, _ -> new Draft());
    for (int tile = firstRow.length - 2; tile >= 0; tile--) {
      for (int page : pagesOf(tile).toArray()) drafts[page].rank = tiles.rankOf(tile);
    }
  }

  private IntStream pagesOf(int tile) {
    return firstRow[tile] == firstRow[tile + 1]
        ? IntStream.empty()
        : IntStream.range(firstRow[tile] / EdgePage.ROWS, EdgePage.count(firstRow[tile + 1]));
  }

  private boolean isMine(int page) {
    return drafts[page].rank == team.rank();
  }

  /**
   * What several threads make of this range's pages, about in their order. Collective, and for one
   * call only.
   */
  <T> List<T> map(Function<EdgePage, T> body) {
    int[] mine = IntStream.range(0, firstRow.length - 1).filter(tiles::isMine).toArray();
    if (team.size() > 1) dealBorders(mine);
    for (int tile : mine) pagesOf(tile).forEach(page -> drafts[page].tilesLeft++);
    int[] empty =
        IntStream.range(0, drafts.length)
            .filter(page -> isMine(page) && drafts[page].tilesLeft == 0)
            .toArray();
    List<T> made = new ArrayList<>();
    Parallel.map(mine.length, i -> make(file(mine[i]), body)).forEach(made::addAll);
    made.addAll(make(empty, body));
    return made;
  }

  private <T> List<T> make(int[] pages, Function<EdgePage, T> body) {
    return Parallel.map(pages.length, i -> body.apply(collect(pages[i], drafts[pages[i]].keys)));
  }

  /** Adds a tile's edges to this range's pages, and returns those that are then whole. */
  private int[] file(int tile) {
    if (pagesOf(tile).noneMatch(this::isMine)) return new int[0];
    Dealt byPage = keys(tile);
    int first = firstRow[tile] / EdgePage.ROWS;
    IntPredicate endsPage =
        page -> {
          Draft draft = drafts[page];
          synchronized (draft) {
            draft.keys.addAll(byPage.end(page - first));
            return --draft.tilesLeft == 0;
          }
        };
    return pagesOf(tile).filter(this::isMine).filter(endsPage).toArray();
  }

  private Dealt keys(int index) {
    Dealt byPage = new Dealt((int) pagesOf(index).count());

    long[] keys = new long[Tile.CHUNK];
    int firstPage = firstRow[index] / EdgePage.ROWS;
    for (Source source : sources) {
      try (Tile tile = source.file.open(index)) {
        while (tile.next(source.kinds)) {
          Columns.lookUp(tile.size(), seats.ofVertex, tile.near, tile.near);
          Columns.lookUp(tile.size(), seats.ofVertex, tile.far, tile.far);
          int size = source.filter.keepInPlace(tile.size(), tile.near, tile.far, tile.weight);
          keys(size, tile.near, tile.far, tile.weight, keys);
          byPage.add(size, tile.near, firstPage, keys);
        }
      }
    }
    return byPage;
  }

  /** An edge stands at its lower seat, which is left in {@code one}. */
  private static void keys(int size, int[] one, int[] other, float[] weight, long[] into) {
    Hoist.arrays(one, other, weight, into);
    for (int i = 0; i < size; i++) {
      int row = Math.min(one[i], other[i]);
      into[i] =
          (long) (row & EdgePage.ROWS - 1) << ROW_SHIFT
              | (long) (one[i] ^ other[i] ^ row) << STEP_BITS
              | (char) WeightCode.step(weight[i]);
      one[i] = row;
    }
  }

  /** Edges on another range's page travel as that page, their number and keys. */
  private void dealBorders(int[] mine) {
    LongArrayList[] toEachRank = new LongArrayList[team.size()];
    Arrays.setAll(toEachRank, _ -> new LongArrayList());
    for (int tile : mine) {
      int page = pagesOf(tile).findFirst().orElse(-1);
      if (page < 0 || isMine(page)) continue;
      LongArrayList message = toEachRank[drafts[page].rank];
      for (Counts.Range keys : keys(tile).end(0)) {
        message.add(page);
        message.add(keys.to());
        message.addElements(message.size(), keys.keys(), 0, keys.to());
      }
    }
    long[][] messages =
        Arrays.stream(toEachRank).map(LongArrayList::toLongArray).toArray(long[][]::new);
    for (long[] message : Collectives.exchange(team, messages)) {
      for (int at = 0, end; at < message.length; at = end) {
        end = at + 2 + (int) message[at + 1];
        drafts[(int) message[at]].keys.add(new Counts.Range(message, at + 2, end));
      }
    }
  }

  private EdgePage collect(int page, List<Counts.Range> parts) {
    int first = page * EdgePage.ROWS;
    int[] start = new int[Math.min(EdgePage.ROWS, seats.rows - first) + 1];
    long[] keys = Counts.sortByRow(parts, ROW_SHIFT, start);
    parts.clear();
    int[] target = new int[keys.length];
    int[] step = new int[keys.length];
    for (int e = 0; e < keys.length; e++) {
      target[e] = (int) (keys[e] >>> STEP_BITS);
      step[e] = (short) keys[e];
    }
    return new EdgePage(first, start, target, step);
  }
}
