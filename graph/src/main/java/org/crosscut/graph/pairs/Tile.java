package org.crosscut.graph.pairs;

import java.util.List;
import java.util.Queue;
import org.crosscut.base.Hoist;

/**
 * One thread's place in a tile of {@link Pairs}. Each {@link #next} decodes a chunk of
 * <em>entries</em> of one kind into {@link #near}, {@link #far} and {@link #weight}, which the
 * reader may overwrite. The near end is always in the tile.
 *
 * <p>Entries come {@linkplain #STRIP strip} by strip, then in the order of their far ends, and then
 * of their near ends. So the far ends' numbers are read in rising order, and the near ends' stay in
 * the cache. There are no rows: keep a row's running state in an array by near end, or ask for
 * {@link #rows}.
 */
public final class Tile implements AutoCloseable {
  /** The most entries in a chunk. */
  public static final int CHUNK = 1 << 11;

  static final int STRIP_BITS = 15;

  /**
   * A <em>strip</em> is the near ends from one multiple of this to the next. A few numbers for each
   * fit a core's own cache, where those of a whole tile do not. See journal/sampler-in-columns.md.
   */
  public static final int STRIP = 1 << STRIP_BITS;

  /** The far end is in an earlier tile. A tile of a share's ghosts has no other kind. */
  public static final int EARLIER = 1;

  /** The far end is in this tile too, after the near end. The entry stands for both. */
  public static final int INSIDE = 2;

  /** The far end is an own account in a later tile. */
  public static final int LATER = 4;

  /** The far end is a ghost in a later tile. */
  public static final int GHOSTS = 8;

  public static final int ALL = EARLIER | INSIDE | LATER | GHOSTS;

  /** The kinds that show each pair of the graph once. */
  public static final int ONCE = INSIDE | LATER | GHOSTS;

  public final int[] near = new int[CHUNK];
  public final int[] far = new int[CHUNK];
  public final float[] weight = new float[CHUNK];

  /** The bits of the weights as they were read, until entries are left out. */
  public final int[] weightBits = new int[CHUNK];

  private final Tiles tiles;
  private final Pages.Reader pages;
  private final Queue<Tile> idle;

  // The far ends that are shown.
  private final int leastFar;
  private final int endOfFar;

  private List<Chunk> chunks = List.of();
  private boolean isOpen;
  private int index;
  private int nextChunk;
  private int kind;
  private int size;

  Tile(Tiles tiles, Pages.Reader pages, Queue<Tile> idle, int leastFar, int endOfFar) {
    this.tiles = tiles;
    this.pages = pages;
    this.idle = idle;
    this.leastFar = leastFar;
    this.endOfFar = endOfFar;
  }

  void open(int tile, List<Chunk> ofTile) {
    isOpen = true;
    index = tile;
    chunks = ofTile;
    rewind();
  }

  /** A number that rises with an entry's place in its tile. */
  public static long order(int near, int far) {
    return ((long) (near >>> STRIP_BITS) << (Integer.SIZE - 1) | far) << STRIP_BITS
        | near & STRIP - 1;
  }

  public int index() {
    return index;
  }

  /** Begins its halo anew, which the caller must complete before its pass leaves the tile. */
  public Halo newHalo() {
    return tiles.newHalo(index);
  }

  public int district() {
    return tiles.districtOf(index);
  }

  /** The first vertex. */
  public int from() {
    return tiles.from(index);
  }

  /** The vertex after the last. */
  public int to() {
    return tiles.to(index);
  }

  public boolean isOfGhosts() {
    return from() >= tiles.own();
  }

  /** How many entries the tile has of these kinds. */
  public int entries(int kinds) {
    return Chunk.entries(chunks, kinds);
  }

  /** About how many of them have a far end before this vertex. It reads nothing. */
  public int entries(int kinds, int end) {
    return Chunk.entries(chunks.stream().filter(chunk -> chunk.firstFar() < end).toList(), kinds);
  }

  /** Goes back to before the first chunk. */
  public void rewind() {
    nextChunk = 0;
    size = 0;
  }

  /** Passes over so many chunks, of any kind. */
  public void skip(int count) {
    nextChunk += count;
  }

  public boolean next() {
    return next(ALL);
  }

  /** Decodes the next chunk of one of these kinds, if there is one. Others cost nothing. */
  public boolean next(int kinds) {
    return next(kinds, leastFar, endOfFar);
  }

  /** The same for the entries whose far ends are from one vertex to before another. */
  public boolean next(int kinds, int least, int end) {
    if (!isOpen) {
      throw new IllegalStateException("tile " + index + " was closed, and may be another reader's");
    }
    while (nextChunk < chunks.size()) {
      Chunk chunk = chunks.get(nextChunk++);
      kind = chunk.kind();
      size = chunk.size();
      if ((kind & kinds) == 0 || chunk.firstFar() >= end || endsBefore(chunk, least)) continue;
      chunk.decode(pages.read(chunk.page()), near, far, weightBits);
      if (far[0] < least || far[size - 1] >= end) clip(placeOf(least), placeOf(end));
      Columns.toFloats(size, weightBits, weight);
      if (size > 0) return true;
    }
    return false;
  }

  /** As far as the chunk that follows it shows. */
  private boolean endsBefore(Chunk chunk, int vertex) {
    return nextChunk < chunks.size()
        && chunks.get(nextChunk).firstNear() == chunk.firstNear()
        && chunks.get(nextChunk).firstFar() < vertex;
  }

  private int placeOf(int vertex) {
    int place = 0;
    while (place < size && far[place] < vertex) {
      place++;
    }
    return place;
  }

  private void clip(int from, int to) {
    size = to - from;
    System.arraycopy(near, from, near, 0, size);
    System.arraycopy(far, from, far, 0, size);
    System.arraycopy(weightBits, from, weightBits, 0, size);
  }

  /** The number of entries in this chunk. */
  public int size() {
    return size;
  }

  public int kind() {
    return kind;
  }

  /** Whether this chunk's entries stand for their far ends too. */
  public boolean isInside() {
    return kind == INSIDE;
  }

  /** Leaves only the entries at some rising places in this chunk. */
  public void keepInPlace(int count, int[] places) {
    Columns.lookUp(count, near, places, near);
    Columns.lookUp(count, far, places, far);
    Columns.lookUp(count, weight, places, weight);
    size = count;
  }

  /** Leaves and counts those with a one at an end. The marks are by place in this tile. */
  public int keepMarkedInPlace(byte[] marks) {
    if (isInside()) {
      flagMarked(size, near, far, from(), marks, weightBits);
    } else {
      flagMarked(size, near, from(), marks, weightBits);
    }
    keepInPlace(Columns.listInPlace(size, weightBits), weightBits);
    return size;
  }

  private static void flagMarked(int size, int[] end, int from, byte[] marks, int[] flags) {
    Hoist.arrays(end, marks, flags);
    for (int i = 0; i < size; i++) {
      flags[i] = marks[end[i] - from];
    }
  }

  private static void flagMarked(
      int size, int[] end, int[] other, int from, byte[] marks, int[] flags) {
    Hoist.arrays(end, other, marks, flags);
    for (int i = 0; i < size; i++) {
      flags[i] = marks[end[i] - from] | marks[other[i] - from];
    }
  }

  /** Adds a number for each entry at its near end, and another at a far end inside the tile. */
  public void addAtEnds(float[] atNear, float[] atFar, float[] byVertex) {
    add(size, near, atNear, byVertex);
    if (isInside()) {
      add(size, far, atFar, byVertex);
    }
  }

  private static void add(int size, int[] end, float[] values, float[] byVertex) {
    Hoist.arrays(end, values, byVertex);
    for (int i = 0; i < size; i++) {
      byVertex[end[i]] += values[i];
    }
  }

  /** The tile's whole rows. This reads it twice, and takes 8 bytes of heap for each end in it. */
  public TileRows rows() {
    return TileRows.of(this);
  }

  /** Gives the arrays back for another reader. */
  @Override
  public void close() {
    isOpen = false;
    idle.add(this);
  }
}
