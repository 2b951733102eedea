package org.crosscut.graph.pairs;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.Packed;
import org.crosscut.bsp.Team;
import org.jspecify.annotations.Nullable;

/**
 * The vertices, own accounts first and then ghosts, cut into stretches. No tile has both kinds.
 *
 * <p>The tiles form <em>districts</em>, whose own accounts lie together. Each district has one
 * {@linkplain Team#hostOf host}. Every rank holds whole arrays by vertex.
 */
public final class Tiles {
  /** The most vertices in a tile. */
  public static final int MAX_VERTICES = 1 << 19;

  /** More would cost a sample too many edges. */
  public static final int MAX_DISTRICTS = 16;

  /** Ghosts have few pairs each, so their numbers must still be in the cache from being zeroed. */
  private static final int MOST_GHOSTS = 1 << 17;

  /** More tiles spread better over threads, and fewer leave more pairs inside one. */
  private static final int WANTED_TILES = 64;

  // In ends of pairs. The largest bounds the heap in which a thread sorts a tile.
  private static final int LEAST_LOAD = 1 << 15;
  private static final int MOST_LOAD = 1 << 23;

  private static final int GROUP = 1 << 12;
  private static final int INDEX_BITS = 14;

  private final Team team;
  private final int own;
  private final int[] starts;
  private final byte[] district;
  private final int districts;

  /** By district. */
  private final int[] host;

  /** By tile of this rank, once it has been read for that. */
  private final @Nullable Halo[] halos;

  /** The tile of each multiple of 2^shift. */
  private final int[] index;

  private final int shift;

  /** Whether the last pass that read own tiles did so in rising order. */
  private boolean turnsBack;

  private volatile boolean hasRead;

  /** One district. */
  public Tiles(Team team, int own, int[] starts) {
    this(team, own, starts, new byte[starts.length - 1]);
  }

  /**
   * Tiles that begin at the given vertices.
   *
   * @param starts rising from zero, with {@code own} among them, and the number of vertices last
   * @param districtOfTile among own tiles it never falls
   */
  public Tiles(Team team, int own, int[] starts, byte[] districtOfTile) {
    if (starts[0] != 0 || Arrays.binarySearch(starts, own) < 0) {
      throw new IllegalArgumentException("tiles must begin at 0 and at the first ghost, " + own);
    }
    for (int tile = 0; tile + 1 < starts.length; tile++) {
      int size = starts[tile + 1] - starts[tile];
      if (size < 1 || size > MAX_VERTICES) {
        throw new IllegalArgumentException("tile " + tile + " has " + size + " vertices");
      }
      int least = tile == 0 || starts[tile] >= own ? 0 : districtOfTile[tile - 1];
      if (districtOfTile[tile] < least || districtOfTile[tile] >= MAX_DISTRICTS) {
        throw new IllegalArgumentException(
            "tile " + tile + " cannot be in district " + districtOfTile[tile]);
      }
    }
    this.district = districtOfTile;
    this.districts = 1 + IntStream.range(0, district.length).map(t -> district[t]).max().orElse(0);
    this.host = IntStream.range(0, districts).map(team::hostOf).toArray();
    this.halos = new Halo[district.length];
    this.team = team;
    this.own = own;
    this.starts = starts;
    this.shift = Math.max(0, Integer.SIZE - Integer.numberOfLeadingZeros(vertices()) - INDEX_BITS);
    this.index = new int[Math.ceilDiv(vertices(), 1 << shift)];
    for (int i = 0, tile = 0; i < index.length; i++) {
      while (starts[tile + 1] <= i << shift) {
        tile++;
      }
      index[i] = tile;
    }
  }

  /**
   * Tiles of about equal work, which end between blocks where they can. They do not depend on the
   * team.
   *
   * @param degree a vertex's pairs, or an estimate such as the mean
   * @param beginsBlock whether few pairs join the vertices just before this one to those after it
   */
  public static Tiles cut(
      Team team, int own, int vertices, IntUnaryOperator degree, IntPredicate beginsBlock) {
    long[] loads = new long[Math.ceilDiv(vertices, GROUP)];
    boolean[] hasBeginning = new boolean[loads.length];
    Parallel.forRange(
        vertices,
        GROUP,
        (from, to) -> {
          long load = 0;
          boolean any = false;
          for (int v = from; v < to; v++) load += degree.applyAsInt(v);
          for (int v = from; v < Math.min(to, own); v++) any |= beginsBlock.test(v);
          loads[from / GROUP] = load;
          hasBeginning[from / GROUP] = any;
        });
    long total = Arrays.stream(loads).sum();
    long wanted = Math.clamp(total / WANTED_TILES, LEAST_LOAD, MOST_LOAD);
    long enough = Math.min(wanted, MOST_LOAD / 4);
    IntStream.Builder starts = IntStream.builder();
    long load = 0;
    for (int v = 0, from = 0; v < vertices; ) {
      boolean isFull = load >= 2 * wanted || v - from == (v > own ? MOST_GHOSTS : MAX_VERTICES);
      if (v == 0 || v == own || isFull || (load >= enough && (v > own || beginsBlock.test(v)))) {
        starts.add(v);
        from = v;
        load = 0;
      }
      // A group in which no tile can end is taken whole.
      boolean isWhole =
          v % GROUP == 0
              && (v >= own
                  ? v - from <= MOST_GHOSTS - GROUP
                  : Math.max(v - own, v - from - MAX_VERTICES) <= -GROUP)
              && load + loads[v / GROUP]
                  < (v >= own || hasBeginning[v / GROUP] ? enough : 2 * wanted);
      load += isWhole ? loads[v / GROUP] : degree.applyAsInt(v);
      v += isWhole ? Math.min(GROUP, vertices - v) : 1;
    }
    return new Tiles(team, own, starts.add(vertices).build().toArray());
  }

  public Team team() {
    return team;
  }

  /** The number of own accounts, and so the first ghost. */
  public int own() {
    return own;
  }

  public int vertices() {
    return starts[starts.length - 1];
  }

  public int count() {
    return starts.length - 1;
  }

  public int from(int tile) {
    return starts[tile];
  }

  public int to(int tile) {
    return starts[tile + 1];
  }

  public int tileOf(int vertex) {
    int tile = index[vertex >> shift];
    while (starts[tile + 1] <= vertex) {
      tile++;
    }
    return tile;
  }

  public int districts() {
    return districts;
  }

  public int districtOf(int tile) {
    return district[tile];
  }

  /** A district's first own account. The one after the last begins where own accounts end. */
  public int firstAccount(int ofDistrict) {
    int tile = 0;
    while (starts[tile] < own && district[tile] < ofDistrict) {
      tile++;
    }
    return starts[tile];
  }

  public int rankOf(int tile) {
    return host[district[tile]];
  }

  public boolean isMine(int tile) {
    return rankOf(tile) == team.rank();
  }

  /** Whether this rank has a district's tiles. */
  public boolean hasDistrict(int number) {
    return host[number] == team.rank();
  }

  Halo newHalo(int tile) {
    Halo halo = new Halo(this, tile);
    halos[tile] = halo;
    return halo;
  }

  @Nullable Halo halo(int tile) {
    return halos[tile];
  }

  /**
   * Runs this rank's tiles in parallel. It begins at the end that was read last, so that if files
   * are larger than the page cache, only the excess is read from disk.
   *
   * @param written arrays in which the body writes its tile's part. Each part leaves when its tile
   *     is done, and the other ranks' are put in as they come. With any, this is collective.
   */
  public void forEachMine(IntConsumer body, Shared... written) {
    if (written.length == 0 || team.size() == 1) {
      run(inOrder(), body);
      return;
    }
    var _ =
        gather(
            tile -> {
              body.accept(tile);
              return new byte[0];
            },
            written);
  }

  /** Makes the next pass begin its tiles in rising order. */
  public void rewind() {
    turnsBack = false;
  }

  private int[] inOrder() {
    return IntStream.range(0, count())
        .map(i -> turnsBack ? count() - 1 - i : i)
        .filter(this::isMine)
        .toArray();
  }

  /** A tile of one vertex is a giant's, and takes longest. The others keep their order. */
  private int[] withGiants(int[] some, boolean first) {
    return IntStream.of(some)
        .boxed()
        .sorted(Comparator.comparing(tile -> to(tile) - from(tile) > 1 == first))
        .mapToInt(tile -> tile)
        .toArray();
  }

  private void run(int[] mine, IntConsumer body) {
    hasRead = false;
    int[] inTurn = withGiants(mine, true);
    Parallel.forEach(inTurn.length, i -> body.accept(inTurn[i]));
    turnsBack ^= hasRead;
  }

  void noteRead(int tile) {
    if (from(tile) < own) {
      hasRead = true;
    }
  }

  /** What each tile's rank makes of it, in order and at every rank. Collective. */
  public List<byte[]> gather(IntFunction<byte[]> body, Shared... written) {
    int[] mine = inOrder();
    try (Relay relay = new Relay(this, withGiants(mine, false), written)) {
      run(mine, tile -> relay.done(tile, body.apply(tile)));
      return relay.finish();
    }
  }

  /** Adds {@code width} numbers of each tile, in the tiles' order. Collective. */
  public double[] sums(int width, IntFunction<double[]> body, Shared... written) {
    double[] total = new double[width];
    for (byte[] packed : gather(tile -> Packed.of(body.apply(tile)), written)) {
      double[] part = Packed.doubles(packed);
      for (int i = 0; i < width; i++) {
        total[i] += part[i];
      }
    }
    return total;
  }

  /** Gives every rank what the others have written for their tiles. Collective. */
  public void share(int[] values) {
    forEachMine(_ -> {}, Shared.of(values));
  }
}
