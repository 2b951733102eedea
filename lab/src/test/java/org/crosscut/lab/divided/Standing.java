package org.crosscut.lab.divided;

import it.unimi.dsi.fastutil.longs.*;
import java.io.*;
import java.nio.*;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.util.*;
import java.util.stream.*;
import org.crosscut.base.*;
import org.crosscut.bsp.*;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.*;
import org.crosscut.ledger.*;

/**
 * Prototype: tiles of exact directed sums on disk, and the fold of a tail into them, against a fresh
 * read of one range from the ledger. Amounts are cents in 32 bits, with no escape.
 *
 * <pre>
 * Tile  = Chunk*                     keys rise: strip, far end, near end, direction
 * Chunk = size:i32 firstKey:i64 (farStep:16 near:15 direction:1){size} cents:i32{size}
 * Tail  = (payer:i32 payee:i32 cents:i32)*      by ledger id, in no order
 * </pre>
 */
public final class Standing {
  static final int CHUNK = 2048;

  public static void main(String[] a) throws Exception {
    Path dir = Path.of(a[1]);
    Layout layout = Layout.read(dir);
    if (a[0].equals("prepare")) prepare(dir, layout);
    else {
      Snapshot cut = Rig.open(dir, 0);
      for (int run = 0; run < 3; run++) for (int parts : new int[] {1, 3}) {
        Tiles tiles = new Tiles(Team.SOLO, layout.own(), layout.starts());
        BitSet mine = new BitSet();
        for (int t = 0; t < tiles.count(); t++) {
          int from = tiles.from(t), own = tiles.own();
          mine.set(t, from < own ? from < own / parts : from - own < (tiles.vertices() - own) / parts);
        }
        Rig.Clock clock = new Rig.Clock();
        clock.stage("1/" + parts + " fold");
        try (Pairs pairs = fold(dir, layout, tiles, mine)) {
          clock.stage("");
          long digest = Layout.digest(pairs);
          clock.name = "check"; clock.stage("fresh");
          try (Pairs fresh = fresh(cut, layout, tiles, mine, clock)) {
            clock.stage("");
            System.out.println(parts > 1 ? pairs.count() + " pairs" : "same as the round's: " + (digest == layout.digest()) + " " + (Layout.digest(fresh) == digest));
          }
        }
      }
    }
    System.exit(0);
  }

  static long key(int near, int far, int direction) { return Tile.order(near, far) << 1 | direction; }

  interface Entries { void add(int tile, long key, int cents); }

  static void place(Tiles tiles, int u, int v, int cents, Entries to) {
    if (u == v || u < 0 || v < 0) return;
    int ofU = tiles.tileOf(u), ofV = tiles.tileOf(v);
    if (ofU == ofV) to.add(ofU, key(Math.min(u, v), Math.max(u, v), u < v ? 0 : 1), cents);
    else { to.add(ofU, key(u, v, 0), cents); to.add(ofV, key(v, u, 1), cents); }
  }

  /** Untimed. The newest day is the tail. One pair in 1,000 has a payment that the tail reverses. */
  static void prepare(Path dir, Layout layout) throws Exception {
    Snapshot cut = Rig.open(dir, 0);
    Tiles tiles = new Tiles(Team.SOLO, layout.own(), layout.starts());
    Files.createDirectories(dir.resolve("standing"));
    LongArrayList[] keys = Stream.generate(LongArrayList::new).limit(tiles.count()).toArray(LongArrayList[]::new);
    LongArrayList[] sums = Stream.generate(LongArrayList::new).limit(tiles.count()).toArray(LongArrayList[]::new);
    var tail = new it.unimi.dsi.fastutil.ints.IntArrayList();
    int[] vertex = layout.vertexOfId();
    Entries into = (tile, key, cents) -> { synchronized (keys[tile]) { keys[tile].add(key); sums[tile].add(cents); } };
    Parallel.forEach(Snapshot.SHARDS, shard -> {
      DaySums batch = new DaySums();
      batch.readOwned(cut.shard(shard), () -> {
        double[] amounts = new double[batch.firstSum(batch.pairs())];
        batch.copyAmounts(amounts);
        for (int pair = 0; pair < batch.pairs(); pair++) {
          long base = 0, late = 0;
          for (int s = batch.firstSum(pair); s < batch.firstSum(pair + 1); s++) {
            if (batch.day(s) == cut.newestDay()) late += Math.round(100 * amounts[s]); else base += Math.round(100 * amounts[s]);
          }
          int payer = batch.account(pair), payee = batch.other(pair);
          if (Hashing.mix(payer, payee) % 1000 == 0) { base += 123456; late -= 123456; }
          if (base != 0) place(tiles, vertex[payer], vertex[payee], Math.toIntExact(base), into);
          if (late != 0) synchronized (tail) { tail.add(payer); tail.add(payee); tail.add(Math.toIntExact(late)); }
        }
      });
    });
    Random random = new Random(1);
    for (int i = tail.size() / 3 - 1; i > 0; i--) {
      int j = random.nextInt(i + 1);
      for (int c = 0; c < 3; c++) tail.set(3 * i + c, tail.set(3 * j + c, tail.getInt(3 * i + c)));
    }
    Files.write(dir.resolve("tail"), org.crosscut.base.codec.Packed.of(tail.toIntArray()));
    long[] bytes = {0};
    Parallel.forEach(tiles.count(), tile -> {
      long[] key = keys[tile].toLongArray(), sum = sums[tile].toLongArray();
      keys[tile] = sums[tile] = null;
      LongArrays.radixSort(key, sum);
      try (var out = FileChannel.open(dir.resolve("standing/" + tile), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        ByteBuffer chunk = ByteBuffer.allocate(12 + 8 * CHUNK).order(ByteOrder.LITTLE_ENDIAN);
        for (int from = 0, to; from < key.length; from = to) {
          for (to = from + 1; to < key.length && to - from < CHUNK && (key[to] >>> 16) - (key[to - 1] >>> 16) < 65536; ) to++;
          chunk.clear().putInt(to - from).putLong(key[from]);
          for (int i = from; i < to; i++) chunk.putInt((int) (i == from ? 0 : (key[i] >>> 16) - (key[i - 1] >>> 16)) << 16 | (char) key[i]);
          for (int i = from; i < to; i++) chunk.putInt((int) sum[i]);
          out.write(chunk.flip());
        }
        synchronized (bytes) { bytes[0] += out.size(); }
      } catch (IOException e) { throw new UncheckedIOException(e); }
    });
    System.out.println(bytes[0] + " bytes standing, " + tail.size() / 3 + " sums in the tail");
  }

  /** The round's pairs, for the tiles that are {@code mine}. */
  static Pairs fold(Path dir, Layout layout, Tiles tiles, BitSet mine) throws IOException {
    int[] tail = org.crosscut.base.codec.Packed.ints(Files.readAllBytes(dir.resolve("tail")));
    int[] vertex = layout.vertexOfId();
    List<LongArrayList[]> dealt = Parallel.mapRanges(tail.length / 3, 1 << 19, (from, to) -> {
      LongArrayList[] byTile = Stream.generate(LongArrayList::new).limit(tiles.count()).toArray(LongArrayList[]::new);
      for (int i = from; i < to; i++) { tail[3 * i] = vertex[tail[3 * i]]; tail[3 * i + 1] = vertex[tail[3 * i + 1]]; }
      Entries into = (tile, key, cents) -> { if (mine.get(tile)) { byTile[tile].add(key); byTile[tile].add(cents); } };
      for (int i = from; i < to; i++) place(tiles, tail[3 * i], tail[3 * i + 1], tail[3 * i + 2], into);
      return byTile;
    });
    Pool<Folder> folders = new Pool<>(Folder::new);
    return Pairs.write(tiles, (tile, out) -> {
      if (!mine.get(tile)) return;
      int size = dealt.stream().mapToInt(some -> some[tile].size() / 2).sum(), at = 0;
      long[] keys = new long[size + 1], cents = new long[size + 1];
      for (LongArrayList[] some : dealt)
        for (int i = 0; i < some[tile].size(); i += 2, at++) { keys[at] = some[tile].getLong(i); cents[at] = some[tile].getLong(i + 1); }
      keys[size] = Long.MAX_VALUE;
      LongArrays.radixSort(keys, cents);
      folders.use(folder -> folder.fold(dir.resolve("standing/" + tile), tiles, tile, keys, cents, out));
    });
  }

  static final class Folder {
    final ByteBuffer in = ByteBuffer.allocateDirect(1 << 19).order(ByteOrder.LITTLE_ENDIAN);
    final java.util.zip.CRC32C checksum = new java.util.zip.CRC32C();
    final int[] raw = new int[2 * CHUNK], near = new int[CHUNK], far = new int[CHUNK];
    final float[] weight = new float[CHUNK];
    long[] keys = new long[4 * CHUNK], cents = new long[4 * CHUNK];
    int[] bits = new int[4 * CHUNK];
    int held, next;

    void fold(Path file, Tiles tiles, int tile, long[] tailKeys, long[] tailCents, TileWriter out) {
      held = next = 0;
      if (keys.length < tailKeys.length + 4 * CHUNK) { keys = new long[tailKeys.length + 4 * CHUNK]; cents = new long[keys.length]; bits = new int[keys.length]; }
      try (FileChannel channel = FileChannel.open(file)) {
        in.clear().flip();
        while (true) {
          if (in.remaining() < 12 + 8 * CHUNK) {
            int old = in.compact().position();
            channel.read(in);
            checksum.update(in.flip().duplicate().position(old));
            if (!in.hasRemaining()) break;
          }
          int size = in.getInt();
          long first = in.getLong();
          in.asIntBuffer().get(raw, 0, 2 * size);
          in.position(in.position() + 8 * size);
          merge(size, first >>> 16, tailKeys, tailCents);
          // The last pair's other direction may be in the next chunk.
          int end = held - 1;
          while (end > 0 && keys[end - 1] >> 1 == keys[held - 1] >> 1) end--;
          emit(end, tiles, tile, out);
        }
      } catch (IOException e) { throw new UncheckedIOException(e); }
      for (; next + 1 < tailKeys.length; next++) add(tailKeys[next], tailCents[next]);
      emit(held, tiles, tile, out);
    }

    void add(long key, long amount) {
      if (held > 0 && keys[held - 1] == key) cents[held - 1] += amount;
      else { keys[held] = key; cents[held++] = amount; }
    }

    void merge(int size, long high, long[] tailKeys, long[] tailCents) {
      long[] k = keys, c = cents;
      int[] r = raw;
      for (int i = 0; i < size; ) {
        long head = tailKeys[next];
        int at = held;
        for (; i < size; i++) {
          long key = high + (r[i] >>> 16) << 16 | (char) r[i];
          if (key > head) break;
          high = key >>> 16;
          k[at] = key;
          c[at++] = r[size + i];
        }
        held = at;
        if (i < size) add(head, tailCents[next++]);
      }
    }

    /** Weighs each direction, joins the two, and leaves out what is not positive. */
    int weigh(int end) {
      long[] k = keys, c = cents;
      int[] b = bits;
      for (int i = 0; i < end; i++) b[i] = round(Float.floatToRawIntBits((float) (Math.max(0, c[i]) / 100.0)));
      int kept = 0;
      long last = -1;
      for (int i = 0; i < end; i++) {
        long pair = k[i] >> 1;
        if (pair == last) {
          b[kept - 1] = round(Float.floatToRawIntBits(Float.intBitsToFloat(b[kept - 1]) + Float.intBitsToFloat(b[i])));
        } else if (b[i] != 0) {
          k[kept] = last = pair;
          b[kept++] = b[i];
        }
      }
      return kept;
    }

    static int round(int bits) { return bits + (1 << 10) & -(1 << 11); }

    void emit(int end, Tiles tiles, int tile, TileWriter out) {
      int kept = weigh(end), from = tiles.from(tile), to = tiles.to(tile), own = tiles.own();
      for (int first = 0, last; first < kept; first = last) {
        int strip = (int) (keys[first] >>> 46) << 15, farEnd = (int) (keys[first] >>> 15) & Integer.MAX_VALUE;
        int kind = farEnd < from ? Tile.EARLIER : farEnd < to ? Tile.INSIDE : farEnd < own ? Tile.LATER : Tile.GHOSTS;
        long limit = Tile.order(strip, farEnd < from ? from : farEnd < to ? to : farEnd < own ? own : tiles.vertices());
        last = Math.min(kept, first + CHUNK);
        if (keys[last - 1] >= limit) { last = Arrays.binarySearch(keys, first, last, limit); last = last < 0 ? ~last : last; }
        split(first, last - first, strip);
        out.add(kind, last - first, near, far, weight);
      }
      System.arraycopy(keys, end, keys, 0, held - end);
      System.arraycopy(cents, end, cents, 0, held - end);
      held -= end;
    }

    void split(int first, int size, int strip) {
      long[] k = keys;
      int[] n = near, f = far, b = bits;
      float[] w = weight;
      for (int i = 0; i < size; i++) {
        n[i] = strip | (int) k[first + i] & Tile.STRIP - 1;
        f[i] = (int) (k[first + i] >>> 15) & Integer.MAX_VALUE;
        w[i] = Float.intBitsToFloat(b[first + i]);
      }
    }
  }

  /** With only the layout standing: one pass over the whole ledger, which keeps a range's pairs. */
  static Pairs fresh(Snapshot cut, Layout layout, Tiles tiles, BitSet mine, Rig.Clock clock) {
    int[] vertex = layout.vertexOfId();
    int ownEnd = tiles.from(mine.nextClearBit(0)), ghostEnd = tiles.from(mine.length());
    Pool<ShardReader> readers = new Pool<>(ShardReader::new);
    try (PairsBuilder builder = new PairsBuilder(tiles)) {
      Parallel.forEach(Snapshot.SHARDS, shard -> readers.use(reader -> reader.forEachPair(cut.shard(shard), Weighting.AMOUNT, pairs -> {
        int size = pairs.size(), kept = 0, own = tiles.own();
        int[] u = pairs.from(), v = pairs.to();
        float[] w = pairs.weight();
        for (int i = 0; i < size; i++) v[i] = vertex[v[i]];
        for (int i = 0; i < size; i++) u[i] = vertex[u[i]];
        for (int i = 0; i < size; i++) {
          int x = u[i], y = v[i];
          u[kept] = x; v[kept] = y; w[kept] = w[i];
          kept += ((x - ownEnd | y - ownEnd | own - 1 - y & y - ghostEnd) & ~(x | y)) >>> 31;
        }
        try (var out = builder.writer()) { for (int i = 0; i < kept; i++) out.add(u[i], v[i], w[i]); }
      })));
      clock.stage("its sort");
      return builder.build();
    }
  }
}
