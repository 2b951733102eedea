package org.crosscut.graph.pairs;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.crosscut.base.Hoist;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.base.codec.Packed;
import org.crosscut.bsp.Team;

/**
 * Makes {@link Pairs}. Any thread of any rank may add any pair, in any order, and repeats add up.
 * Until they are sorted, entries take 8 bytes of disk, which the result then takes over.
 */
public final class PairsBuilder implements AutoCloseable {
  /** Longer batches are quicker, and a graph with many vertices can spare the heap. */
  private static final int VERTICES_A_BATCHED_ENTRY = 1 << 16;

  private static final int WAITING = 1 << 9;
  private static final int ENTRIES_A_MESSAGE = 1 << 16;
  private static final int MESSAGES_AT_ONCE = 32;

  private final Pages pages = new Pages();
  private final boolean isShownAll;
  private Tiles tiles;
  private int spans;

  /** Entries that a writer collects for a lane before it takes the lane's lock. */
  private final int batch;

  private Lane[] lanes;
  private final Queue<Writer> idle = new ConcurrentLinkedQueue<>();
  private boolean isBuilt;

  public PairsBuilder(Tiles tiles) {
    this(tiles, false);
  }

  private PairsBuilder(Tiles tiles, boolean isShownAll) {
    this.isShownAll = isShownAll;
    this.tiles = tiles;
    this.spans = (tiles.vertices() >> Lane.SPAN_BITS) + 1;
    this.batch = Math.clamp(tiles.vertices() / VERTICES_A_BATCHED_ENTRY, 1 << 8, 1 << 10);
    this.lanes = new Lane[tiles.count() * spans];
    Arrays.setAll(lanes, _ -> new Lane(pages));
  }

  /** One to which every rank adds every pair. Each keeps its own tiles' entries, and sends none. */
  public static PairsBuilder shownAll(Tiles tiles) {
    return new PairsBuilder(tiles, true);
  }

  /** Goes on with tiles that begin with the present ones. All writers must be closed. */
  public void grow(Tiles more) {
    flushWriters();
    Lane[] before = lanes;
    int spansBefore = spans;
    tiles = more;
    spans = (more.vertices() >> Lane.SPAN_BITS) + 1;
    lanes = new Lane[more.count() * spans];
    Arrays.setAll(lanes, _ -> new Lane(pages));
    for (int lane = 0; lane < before.length; lane++) {
      lanes[lane / spansBefore * spans + lane % spansBefore] = before[lane];
    }
  }

  private void flushWriters() {
    for (Writer writer; (writer = idle.poll()) != null; ) {
      for (int lane = 0; lane < lanes.length; lane++) {
        writer.flush(lane);
      }
    }
  }

  /** A writer for one thread, until it is closed. One for each task costs nothing. */
  public Writer writer() {
    Writer spare = idle.poll();
    return spare == null ? new Writer() : spare;
  }

  /** Adds pairs. */
  public final class Writer implements AutoCloseable {
    private final long[] batches = new long[lanes.length * batch];
    private final int[] sizes = new int[lanes.length];
    private int[] code = {};

    /** Pairs of rows that wait: one end, above the pair's place. */
    private final long[] others = new long[WAITING + batch];

    private int waiting;
    private final int[] laneOf = new int[2 * others.length];
    private final long[] made = new long[laneOf.length];

    /** Ignores a loop, and a weight that is not positive. */
    public void add(int u, int v, float weight) {
      if (weight > 0) addCoded(u, v, Pairs.codeOf(weight));
    }

    private void addCoded(int u, int v, int code) {
      if (u == v) return;
      int low = Math.min(u, v);
      int high = Math.max(u, v);
      int tile = tiles.tileOf(low);
      put(tile, low, high, code);
      if (high >= tiles.to(tile)) {
        put(tiles.tileOf(high), high, low, code);
      }
    }

    /**
     * As {@link #add}, for rows of pairs. Row r has those from {@code start[r]} to {@code start[r +
     * 1]}, which share the end {@code u[r]}. Their weights must be positive.
     */
    public void addRows(int rows, int[] u, int[] start, int[] v, float[] weight) {
      int pairs = start[rows];
      if (code.length < pairs) code = new int[weight.length];
      Columns.toBits(pairs, weight, code);
      toCodesInPlace(pairs, code);
      for (int row = 0; row < rows; row++) {
        int tile = tiles.tileOf(u[row]);
        for (int from = start[row], end = start[row + 1]; from < end; ) {
          from = addInside(tile, u[row], v, from, end);
          if (waiting >= WAITING) addWaiting(v);
        }
      }
      addWaiting(v);
    }

    /** As {@link #add}, for the first of some pairs. Their weights must be positive. */
    public void addPairs(int size, int[] u, int[] v, float[] weight) {
      if (code.length < size) code = new int[weight.length];
      Columns.toBits(size, weight, code);
      toCodesInPlace(size, code);
      for (int i = 0; i < size; i++) addCoded(u[i], v[i], code[i]);
    }

    private static void toCodesInPlace(int size, int[] bits) {
      Hoist.arrays(bits, bits);
      for (int i = 0; i < size; i++) bits[i] = Pairs.codeOfBits(bits[i]);
    }

    /**
     * Most of a row belongs in one lane. This puts it there with no branch, as far as the batch has
     * room, and lets the rest wait. Returns the first pair that it has not seen.
     */
    private int addInside(int tile, int u, int[] v, int from, int end) {
      int first = tiles.from(tile);
      int last = Math.min(tiles.to(tile) - 1, u | (1 << Lane.SPAN_BITS) - 1);
      int lane = tile * spans + (u >> Lane.SPAN_BITS);
      int to = Math.min(end, from + batch - sizes[lane]);
      long[] entries = batches;
      long[] list = others;
      int[] codes = code;
      Hoist.arrays(entries, list, codes, v);
      int at = lane * batch + sizes[lane] - from + waiting;
      int listed = waiting;
      for (int i = from; i < to; i++) {
        int low = Math.min(u, v[i]);
        int high = u + v[i] - low;
        entries[at + i - listed] = Lane.entry(low - first, high, codes[i]);
        list[listed] = (long) u << Integer.SIZE | i;
        listed += (low - first | last - high | high - low - 1) >>> 31;
      }
      sizes[lane] += to - from - listed + waiting;
      waiting = listed;
      if (sizes[lane] == batch) flush(lane);
      return to;
    }

    private void addWaiting(int[] v) {
      int count = 0;
      for (int i = 0, end = waiting; i < end; i++) {
        int pair = (int) others[i];
        int u = (int) (others[i] >>> Integer.SIZE);
        int ofU = tiles.tileOf(u);
        int ofV = tiles.tileOf(v[pair]);
        if (ofU == ofV) {
          addCoded(u, v[pair], code[pair]);
          continue;
        }
        laneOf[count] = ofU * spans + (v[pair] >> Lane.SPAN_BITS);
        made[count++] = Lane.entry(u - tiles.from(ofU), v[pair], code[pair]);
        laneOf[count] = ofV * spans + (u >> Lane.SPAN_BITS);
        made[count++] = Lane.entry(v[pair] - tiles.from(ofV), u, code[pair]);
      }
      for (int i = 0; (i = putWhileRoom(i, count)) < count; i++) flush(laneOf[i]);
      waiting = 0;
    }

    /** Returns the first that has filled its batch. */
    private int putWhileRoom(int from, int to) {
      int[] lane = laneOf;
      int[] size = sizes;
      long[] entry = made;
      long[] into = batches;
      Hoist.arrays(lane, size, entry, into);
      for (int i = from; i < to; i++) {
        int place = size[lane[i]]++;
        into[lane[i] * batch + place] = entry[i];
        if (place == batch - 1) return i;
      }
      return to;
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
      batches[lane * batch + size] = Lane.entry(near - tiles.from(tile), far, code);
      if (size == batch - 1) {
        flush(lane);
      }
    }

    private void flush(int lane) {
      if (!isShownAll || tiles.isMine(lane / spans)) {
        lanes[lane].add(batches, lane * batch, lane * batch + sizes[lane]);
      }
      sizes[lane] = 0;
    }

    @Override
    public void close() {
      idle.add(this);
    }
  }

  /** Call it once, after all writers are closed. Collective. */
  public Pairs build() {
    flushWriters();
    if (!isShownAll && tiles.team().size() > 1) route(tiles.team());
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

  /**
   * Sends the lanes of other ranks' tiles there. A message has some, each as its number, its size
   * and its entries. An empty one is the last.
   */
  private void route(Team team) {
    for (int turn = 1; turn < team.size(); turn++) send(team, (team.rank() + turn) % team.size());
    for (int turn = team.size() - 1; turn > 0; turn--) {
      int rank = (team.rank() + turn) % team.size();
      for (long[] some; (some = Packed.longs(team.receive(rank))).length > 0; ) {
        for (int at = 0, end; at < some.length; at = end) {
          end = at + 2 + (int) some[at + 1];
          lanes[(int) some[at]].add(some, at + 2, end);
        }
      }
    }
  }

  private void send(Team team, int rank) {
    int[] its =
        Indices.where(lanes.length, i -> tiles.rankOf(i / spans) == rank && lanes[i].size() > 0);
    List<int[]> messages = new ArrayList<>();
    for (int first = 0, end = 0; first < its.length; first = end) {
      for (int size = 0; end < its.length && size < ENTRIES_A_MESSAGE; )
        size += lanes[its[end++]].size();
      messages.add(Arrays.copyOfRange(its, first, end));
    }
    for (int first = 0; first < messages.size(); first += MESSAGES_AT_ONCE) {
      List<int[]> some =
          messages.subList(first, Math.min(messages.size(), first + MESSAGES_AT_ONCE));
      Parallel.map(some.size(), i -> message(some.get(i))).forEach(bytes -> team.send(rank, bytes));
    }
    team.send(rank, new byte[0]);
  }

  /** It does not depend on which thread added what. */
  private byte[] message(int[] some) {
    LongArrayList words = new LongArrayList();
    LaneSorter sorter = new LaneSorter();
    for (int lane : some) {
      words.add(lane);
      words.add(lanes[lane].size());
      words.addElements(words.size(), sorter.sorted(lanes[lane]));
    }
    return Packed.of(words.toLongArray());
  }

  /** Frees the file, unless it has become that of the pairs. */
  @Override
  public void close() {
    if (!isBuilt) {
      pages.close();
    }
  }
}
