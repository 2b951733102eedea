package org.crosscut.graph.pairs;

import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;

/**
 * Makes {@link Pairs}. Any thread of any rank may add any pair, in any order, and repeats add up.
 * Until they are sorted, entries take 8 bytes of disk, which the result then takes over.
 */
public final class PairsBuilder implements AutoCloseable {
  /** Entries that a writer collects for a lane before it takes the lane's lock. */
  private static final int BATCH = 128;

  private final Tiles tiles;
  private final Pages pages = new Pages();
  private final int spans;
  private final Lane[] lanes;
  private final Queue<Writer> idle = new ConcurrentLinkedQueue<>();
  private boolean isBuilt;

  public PairsBuilder(Tiles tiles) {
    this.tiles = tiles;
    this.spans = (tiles.vertices() >> Lane.SPAN_BITS) + 1;
    this.lanes = new Lane[tiles.count() * spans];
    Arrays.setAll(lanes, _ -> new Lane(pages));
  }

  /** A writer for one thread, until it is closed. One for each task costs nothing. */
  public Writer writer() {
    Writer spare = idle.poll();
    return spare == null ? new Writer() : spare;
  }

  /** Adds pairs. */
  public final class Writer implements AutoCloseable {
    private final long[] batches = new long[lanes.length * BATCH];
    private final int[] sizes = new int[lanes.length];

    /** Ignores a loop, and a weight that is not positive. */
    public void add(int u, int v, float weight) {
      if (u == v || !(weight > 0)) {
        return;
      }
      int low = Math.min(u, v);
      int high = Math.max(u, v);
      int code = Pairs.codeOf(weight);
      int tile = tiles.tileOf(low);
      put(tile, low, high, code);
      if (high >= tiles.to(tile)) {
        put(tiles.tileOf(high), high, low, code);
      }
    }

    /** Adds pairs between tiles to their far ends' tiles alone, where those are the near ends. */
    public void addAtFarEnds(int size, int[] near, int[] far, float[] weight) {
      for (int i = 0; i < size; i++) {
        put(tiles.tileOf(far[i]), far[i], near[i], Pairs.codeOf(weight[i]));
      }
    }

    private void put(int tile, int near, int far, int code) {
      int lane = tile * spans + (far >> Lane.SPAN_BITS);
      int size = sizes[lane]++;
      batches[lane * BATCH + size] = Lane.entry(near - tiles.from(tile), far, code);
      if (size == BATCH - 1) {
        flush(lane);
      }
    }

    private void flush(int lane) {
      lanes[lane].add(batches, lane * BATCH, lane * BATCH + sizes[lane]);
      sizes[lane] = 0;
    }

    @Override
    public void close() {
      idle.add(this);
    }
  }

  /** Call it once, after all writers are closed. Collective. */
  public Pairs build() {
    for (Writer writer; (writer = idle.poll()) != null; ) {
      for (int lane = 0; lane < lanes.length; lane++) {
        writer.flush(lane);
      }
    }
    Team team = tiles.team();
    for (int first = 0; team.size() > 1 && first < tiles.count(); first += team.size()) {
      for (int span = 0; span < spans; span++) {
        route(team, first, span);
      }
    }
    Pool<LaneSorter> sorters = new Pool<>(LaneSorter::new);
    Pairs pairs =
        Pairs.write(
            tiles,
            pages,
            (tile, out) -> {
              Lane[] bySpan = Arrays.copyOfRange(lanes, tile * spans, (tile + 1) * spans);
              sorters.use(sorter -> sorter.write(tiles, tile, bySpan, out));
            });
    pages.shrink();
    isBuilt = true;
    return pairs;
  }

  /** Sends one lane of each rank's next tile to that rank. */
  private void route(Team team, int firstTile, int span) {
    long[][] toEachRank = new long[team.size()][0];
    Parallel.forEach(
        Math.min(team.size(), tiles.count() - firstTile),
        rank -> {
          if (rank != team.rank()) {
            // A rank that is run again must send the same bytes, whichever thread added what.
            toEachRank[rank] = new LaneSorter().sorted(lanes[(firstTile + rank) * spans + span]);
          }
        });
    for (long[] entries : Collectives.exchange(team, toEachRank)) {
      if (entries.length > 0) {
        lanes[(firstTile + team.rank()) * spans + span].add(entries, 0, entries.length);
      }
    }
  }

  /** Frees the file, unless it has become that of the pairs. */
  @Override
  public void close() {
    if (!isBuilt) {
      pages.close();
    }
  }
}
