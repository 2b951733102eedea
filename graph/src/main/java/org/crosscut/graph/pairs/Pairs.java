package org.crosscut.graph.pairs;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.crosscut.base.Hoist;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;

/**
 * An undirected weighted graph in a temporary file, with no loops or repeats. Each rank stores its
 * own {@link Tiles}. A tile has every pair with an end in it: once if both are, and else once here
 * and once in the other end's tile, with the same weight.
 *
 * <p>A pass gives each tile to one thread. It may read any vertex's numbers, and writes only those
 * of its tile, so no result depends on threads or ranks:
 *
 * {@snippet :
 * int[] length = new int[pairs.vertices()];
 * pairs.pass(tile -> {
 *   while (tile.next(Tile.GHOSTS)) {
 *     for (int i = 0; i < tile.size(); i++) length[tile.near[i]]++;
 *   }
 * }, Shared.of(length));
 * }
 */
public final class Pairs implements AutoCloseable {
  /** The most that storing changes a weight by, as a fraction of it. A sum is stored twice. */
  public static final double MAX_ERROR = 0x1p-13;

  /** A weight is a float without its sign and its last bits. */
  static final int WEIGHT_BITS = 20;

  static final int WEIGHT_MASK = (1 << WEIGHT_BITS) - 1;
  static final int DROPPED_BITS = Float.SIZE - 1 - WEIGHT_BITS;

  private static final int LARGEST_CODE = Float.floatToRawIntBits(Float.MAX_VALUE) >>> DROPPED_BITS;

  private final Tiles tiles;
  private final Pages pages;

  /** By tile; empty for those of other ranks. */
  private final List<List<Chunk>> chunks;

  private final long count;

  // The far ends that its tiles show.
  private final int leastFar;
  private final int endOfFar;

  private final Queue<Tile> idle = new ConcurrentLinkedQueue<>();

  private Pairs(
      Tiles tiles, Pages pages, List<List<Chunk>> chunks, int leastFar, int endOfFar, long count) {
    this.leastFar = leastFar;
    this.endOfFar = endOfFar;
    this.tiles = tiles;
    this.pages = pages;
    this.chunks = chunks;
    this.count = count;
  }

  /**
   * Pairs whose entries need no sorting: {@code body} gives those of each of this rank's tiles in
   * order. It must itself give a pair between tiles to both. Collective.
   */
  public static Pairs write(Tiles tiles, BiConsumer<Integer, TileWriter> body) {
    return write(tiles, body, Watcher.NONE);
  }

  /** Is shown pairs while they are written. */
  public interface Watcher {
    Watcher NONE = _ -> _ -> {};

    /**
     * Returns what hears of each of this rank's tiles once it can be read, on any thread.
     *
     * @param draft reads the file of the result, but has no count and must not be closed
     */
    IntConsumer begin(Pairs draft);
  }

  /** The same, for a caller that can use the first tiles before the last are there. */
  public static Pairs write(Tiles tiles, BiConsumer<Integer, TileWriter> body, Watcher watcher) {
    Pages pages = new Pages();
    try {
      return write(
          tiles, pages, Collections.nCopies(tiles.count(), List.of()), _ -> true, body, watcher);
    } catch (RuntimeException | Error e) {
      pages.close();
      throw e;
    }
  }

  static Pairs write(Tiles tiles, Pages pages, BiConsumer<Integer, TileWriter> body) {
    return write(
        tiles, pages, Collections.nCopies(tiles.count(), List.of()), _ -> true, body, Watcher.NONE);
  }

  private static Pairs write(
      Tiles tiles,
      Pages pages,
      List<List<Chunk>> before,
      IntPredicate isWritten,
      BiConsumer<Integer, TileWriter> body,
      Watcher watcher) {
    List<List<Chunk>> chunks = new ArrayList<>(before);
    IntConsumer written = watcher.begin(new Pairs(tiles, pages, chunks, 0, tiles.vertices(), 0));
    tiles.forEachMine(tile -> {
      if (!isWritten.test(tile)) return;
      TileWriter out = new TileWriter(tiles.from(tile), tiles.to(tile), pages);
      body.accept(tile, out);
      chunks.set(tile, out.finish());
      written.accept(tile);
    });
    return new Pairs(tiles, pages, chunks, 0, tiles.vertices(), count(tiles, chunks));
  }

  /** Collective. */
  private static long count(Tiles tiles, List<List<Chunk>> chunks) {
    long here = chunks.stream().mapToLong(ofTile -> Chunk.entries(ofTile, Tile.ONCE)).sum();
    return Collectives.sum(tiles.team(), here);
  }

  /**
   * As {@link #write}, but the result takes over this file, each tile's space once that is written.
   * These pairs cannot be read afterwards, and closing either closes both. Collective.
   */
  public Pairs replace(BiConsumer<Integer, TileWriter> body) {
    return replace(_ -> true, body);
  }

  /** The same for some tiles. The others stay as they are. */
  public Pairs replace(IntPredicate isReplaced, BiConsumer<Integer, TileWriter> body) {
    return write(
        tiles,
        pages,
        chunks,
        isReplaced,
        (tile, out) -> {
          body.accept(tile, out);
          chunks.get(tile).forEach(chunk -> pages.free(chunk.page()));
        },
        Watcher.NONE);
  }

  /**
   * The pairs within one of this rank's districts, for this process alone. It copies no pair, and
   * must not be closed. A pair with a ghost is shown only in the ghost's tile, but counts of pairs
   * and entries include all that is not shown.
   *
   * <p>Accounts are numbered from the start of the {@linkplain Tile#STRIP strip} that has the
   * district's first, and its ghosts follow them.
   */
  public Pairs within(int district) {
    int first = tiles.firstAccount(district);
    int offset = first & -Tile.STRIP;
    IntArrayList starts = IntArrayList.of(0);
    List<List<Chunk>> moved = new ArrayList<>();
    if (first > offset) {
      starts.add(first - offset);
      moved.add(List.of());
    }
    for (int tile = 0; tile < tiles.count(); tile++) {
      if (tiles.districtOf(tile) != district) continue;
      int shift = starts.topInt() - tiles.from(tile);
      moved.add(chunks.get(tile).stream().map(chunk -> chunk.moved(shift, -offset)).toList());
      starts.add(tiles.to(tile) + shift);
    }
    int own = tiles.firstAccount(district + 1) - offset;
    Tiles its = new Tiles(Team.SOLO, own, starts.toIntArray());
    return new Pairs(its, pages, moved, first - offset, own, count(its, moved));
  }

  /** A positive weight as it is stored: positive, finite and within {@link #MAX_ERROR}. */
  public static float round(float weight) {
    return weightOf(codeOf(weight));
  }

  /** The same for the bits of some weights. */
  public static void roundInPlace(int size, int[] bits) {
    Hoist.arrays(bits, bits);
    for (int i = 0; i < size; i++) bits[i] = codeOfBits(bits[i]) << DROPPED_BITS;
  }

  static int codeOf(float weight) {
    return codeOfBits(Float.floatToRawIntBits(weight));
  }

  static int codeOfBits(int bits) {
    int nearest = (bits + (1 << (DROPPED_BITS - 1))) >>> DROPPED_BITS;
    return Math.max(1, Math.min(nearest, LARGEST_CODE));
  }

  static float weightOf(int code) {
    return Float.intBitsToFloat(code << DROPPED_BITS);
  }

  public Tiles tiles() {
    return tiles;
  }

  public Team team() {
    return tiles.team();
  }

  public int own() {
    return tiles.own();
  }

  public int vertices() {
    return tiles.vertices();
  }

  /** The pairs of the whole graph. */
  public long count() {
    return count;
  }

  /** What a pass over all of this rank's tiles reads. */
  public long bytes() {
    return chunks.stream().flatMap(List::stream).mapToLong(Chunk::ints).sum() * Integer.BYTES;
  }

  /** Runs this rank's tiles in parallel. See {@link Tiles#forEachMine}. */
  public void pass(Consumer<Tile> body, Shared... written) {
    tiles.forEachMine(
        index -> {
          try (Tile tile = open(index)) {
            body.accept(tile);
          }
        },
        written);
  }

  /** A pass that writes any pairs into a new file on the same tiles. Collective. */
  public Pairs derive(BiConsumer<Tile, PairsBuilder.Writer> body) {
    try (PairsBuilder builder = new PairsBuilder(tiles)) {
      pass(tile -> {
        try (PairsBuilder.Writer writer = builder.writer()) {
          body.accept(tile, writer);
        }
      });
      return builder.build();
    }
  }

  /** A pass in which each tile adds to a zeroed array. All ranks get the totals. Collective. */
  public double[] sums(int width, BiConsumer<Tile, double[]> body, Shared... written) {
    Function<Tile, double[]> ofTile =
        tile -> {
          double[] into = new double[width];
          body.accept(tile, into);
          return into;
        };
    return tiles.sums(width, index -> read(index, ofTile), written);
  }

  /** A pass in which each tile makes a message. All ranks get them all, in order. Collective. */
  public List<byte[]> gather(Function<Tile, byte[]> body, Shared... written) {
    return tiles.gather(index -> read(index, body), written);
  }

  /** What a function makes of one tile, which is {@linkplain #open opened} for it. */
  public <T> T read(int index, Function<Tile, T> body) {
    try (Tile tile = open(index)) {
      return body.apply(tile);
    }
  }

  /** One of this rank's tiles, for the calling thread. Any number may be open at once. */
  public Tile open(int index) {
    if (!tiles.isMine(index)) {
      throw new IllegalArgumentException("tile " + index + " is at rank " + tiles.rankOf(index));
    }
    tiles.noteRead(index);
    Tile spare = idle.poll();
    Tile tile =
        spare == null ? new Tile(tiles, pages.new Reader(), idle, leastFar, endOfFar) : spare;
    tile.open(index, chunks.get(index));
    return tile;
  }

  /** Brings the file into memory as far as that has room, for a rank that has time to spare. */
  public void fetch() {
    pages.fetch();
  }

  /** Frees the file. */
  @Override
  public void close() {
    idle.clear();
    pages.close();
  }
}
