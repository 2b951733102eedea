package org.crosscut.spectral.sparsify.slow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.crosscut.base.Background;
import org.crosscut.base.Halt;
import org.crosscut.base.Hashing;
import org.crosscut.base.NoRoom;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Shared;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.spectral.sparsify.rows.Degrees;
import org.jspecify.annotations.Nullable;

/**
 * The work on a share that needs only a tile or a few: their {@link Degrees}, and the search for
 * their {@link Cores}. Threads of its own begin it while later tiles are still read from disk, and
 * go on whenever a pass waits for another rank. Each piece is done once, by whoever first comes to
 * it, and no result depends on who that is.
 */
public final class Forework implements AutoCloseable {
  private final Pairs share;
  private final Tiles tiles;
  private final long seed;
  private Once<Degrees> degrees;
  private Pool<CoreSearch> searches;
  private final int largestTile;

  // By tile, and by the first tile of a stretch.
  private final Map<Integer, Once<Degrees>> summed = new ConcurrentHashMap<>();
  private final Map<Integer, Once<Cores.Found>> found = new ConcurrentHashMap<>();

  private final Queue<Integer> written = new ArrayDeque<>();
  private int threads;

  /** The first tile that is in no stretch which those threads have taken. */
  private int frontier;

  /** A second caller waits for the first. */
  private static final class Once<T> {
    private final Supplier<T> work;
    private @Nullable T result;

    Once(Supplier<T> work) {
      this.work = work;
    }

    synchronized T get() {
      if (result == null) result = work.get();
      return result;
    }
  }

  /** The share may still be a {@linkplain Pairs.Watcher draft}. */
  public Forework(Pairs share, long seed) {
    this.share = share;
    this.tiles = share.tiles();
    this.seed = seed;

    this.largestTile = new Layers(share).largestTile();
    forget();
  }

  public boolean isFor(Pairs pairs) {
    return pairs.tiles() == tiles;
  }

  long seed() {
    return seed;
  }

  /** Hears that one of this rank's tiles can be read. It does not wait. */
  public synchronized void hearOf(int tile) {
    written.add(tile);
    if (2 * threads < Parallel.threads()) {
      var _ = Background.start("forework", this::work);
      threads++;
    }
  }

  private void work() {
    try {
      for (Runnable piece; (piece = nextPiece()) != null; piece.run()) Halt.check();
    } catch (RuntimeException | NoRoom _) {
      // Whoever needs the piece does it again, and fails in its turn.

    } finally {
      end();
    }
  }

  private synchronized void end() {
    threads--;
    notifyAll();
  }

  /** A stretch is searched as soon as it can be, while its tiles are still in memory. */
  private synchronized @Nullable Runnable nextPiece() {
    while (tiles.from(frontier) < tiles.own() && !tiles.isMine(frontier)) frontier++;
    if (tiles.from(frontier) < tiles.own() && Cores.areSoughtAmong(tiles.own())) {
      Stretch next = Stretch.at(share, frontier, summed::containsKey).orElse(null);
      if (next != null) {
        frontier = next.endTile();
        return () -> search(next);
      }
    }
    Integer tile = written.poll();
    return tile == null ? null : () -> sum(tile);
  }

  private void sum(int index) {
    Supplier<Degrees> work =
        () -> {
          Degrees all = degrees.get();
          try (Tile tile = share.open(index)) {
            all.sum(tile);
          }
          return all;
        };
    var _ = summed.computeIfAbsent(index, _ -> new Once<>(work)).get();
  }

  /** Once the share is whole. Collective. */
  public Degrees finishDegrees() {
    tiles.forEachMine(this::sum, Shared.of(degrees.get().parts()).atFarEnds());
    return degrees.get();
  }

  /** Those that are finished. */
  Degrees degrees() {
    return degrees.get();
  }

  private Cores.Found search(Stretch stretch) {
    Supplier<Cores.Found> work =
        () -> {
          for (int tile = stretch.firstTile(); tile < stretch.endTile(); tile++) sum(tile);
          long its = Hashing.mix(seed, -1, stretch.firstTile());
          return stretch.accounts() > largestTile
              ? Cores.find(stretch, degrees(), new CoreSearch(stretch.accounts()), its)
              : searches.lend(search -> Cores.find(stretch, degrees(), search, its));
        };
    return found.computeIfAbsent(stretch.firstTile(), _ -> new Once<>(work)).get();
  }

  /** Those of one of this rank's districts, whose accounts are numbered from {@code offset}. */
  Cores cores(int district, int offset) {
    dismiss();
    List<Stretch> all = new ArrayList<>();
    int end = tiles.firstAccount(district + 1);
    for (int from = tiles.firstAccount(district); from < end; from = all.getLast().to()) {
      all.add(Stretch.at(share, tiles.tileOf(from), _ -> true).orElseThrow());
    }
    // The long ones come first, and last those that another thread may still be at.
    List<Stretch> inTurn =
        all.stream()
            .sorted(
                Comparator.<Stretch, Boolean>comparing(its -> found.containsKey(its.firstTile()))
                    .thenComparingInt(its -> -Math.max(largestTile, its.accounts())))
            .toList();
    Parallel.forEach(inTurn.size(), i -> search(inTurn.get(i)));
    Cores cores = new Cores(all.stream().map(this::search).toList(), offset);
    all.forEach(stretch -> found.remove(stretch.firstTile()));
    return cores;
  }

  /** Its own threads end the pieces that they are at, and take no more. */
  private synchronized void dismiss() {
    frontier = tiles.count();
    written.clear();
  }

  /** No thread reads the share afterwards, and the heap is free. */
  @Override
  public synchronized void close() {
    dismiss();
    // An interrupt would close the file that they read.
    boolean wasInterrupted = false;
    while (threads > 0) {
      try {
        wait();
      } catch (InterruptedException _) {
        wasInterrupted = true;
      }
    }
    if (wasInterrupted) Thread.currentThread().interrupt();
    forget();
  }

  private void forget() {
    summed.clear();
    found.clear();
    degrees = new Once<>(() -> new Degrees(share));
    searches = new Pool<>(() -> new CoreSearch(largestTile));
  }
}
