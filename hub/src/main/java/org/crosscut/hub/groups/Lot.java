package org.crosscut.hub.groups;

import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.base.Halt;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.bsp.Partition;
import org.crosscut.protocol.groups.ListedGroup;
import org.crosscut.spectral.groups.Grouping;

/**
 * The accounts of one lot and the edges between them, read from its parts of all {@link Stripes}.
 * Vertices go section by section, and by id within each.
 */
final class Lot {
  // Which way an edge's money goes, seen from its row. Only an edge between banks shows that.
  static final int UNKNOWN = 0;
  static final int OUT = 1;
  static final int IN = 2;
  static final int BOTH = OUT | IN;

  /** An edge with less of its two ends' money together decides no group. */
  private static final float LEAST_SHARE = 0.003f;

  // By vertex. Its total includes money that leaves the lot.
  final int[] id;
  final int[] cluster;
  final int[] bank;
  final float[] total;
  final int[] start;

  // By entry.
  final int[] target;
  final float[] money;
  final byte[] way;

  /**
   * @param parts in the order of their stripes
   * @param placeOf from a cluster, its section's place
   * @param isApart whether the account with an id is to have no edges
   */
  Lot(List<byte[]> parts, Partition banks, IntUnaryOperator placeOf, IntPredicate isApart) {
    Listing read = new Listing();
    parts.forEach(read::add);
    int n = read.ids.size();
    int[] vertex = orderBy(read.clusters.intStream().map(placeOf).toArray());
    id = new int[n];
    cluster = new int[n];
    bank = new int[n];
    total = new float[n];
    Int2IntMap vertexOfId = new Int2IntOpenHashMap(n);
    vertexOfId.defaultReturnValue(-1);
    for (int row = 0, last = 0; row < n; row++) {
      int v = vertex[row];
      id[v] = read.ids.getInt(row);
      cluster[v] = read.clusters.getInt(row);
      bank[v] = last = banks.owner(id[v], last);
      total[v] = isApart.test(id[v]) ? 0 : read.totals.getFloat(row);
      if (total[v] > 0) vertexOfId.put(id[v], v);
    }
    Halt.check();
    int[] other = read.others.elements();
    start = new int[n + 1];
    for (int row = 0, e = 0; row < n; row++) {
      for (int v = vertex[row]; e < read.ends.getInt(row); e++) {
        other[e] = total[v] > 0 ? vertexOfId.get(other[e]) : -1;
        if (other[e] < 0) continue;
        start[v]++;
        start[other[e]]++;
      }
    }
    for (int v = 0; v < n; v++) start[v + 1] += start[v];
    target = new int[start[n]];
    money = new float[target.length];
    way = new byte[target.length];
    Halt.check();
    for (int row = 0, e = 0; row < n; row++) {
      for (; e < read.ends.getInt(row); e++) {
        if (other[e] >= 0) link(vertex[row], other[e], read.codes.getInt(e));
      }
    }
  }

  /** Fills both rows from their ends, so that {@link #start} is right at last. */
  private void link(int u, int v, int code) {
    float weight = WeightCode.weight(code >> 2);
    int there = bank[u] == bank[v] ? UNKNOWN : code & BOTH;
    int back = there == OUT || there == IN ? there ^ BOTH : there;
    put(--start[u], v, weight, there);
    put(--start[v], u, weight, back);
  }

  private void put(int entry, int other, float weight, int direction) {
    target[entry] = other;
    money[entry] = weight;
    way[entry] = (byte) direction;
  }

  /** Each element's place, once they are sorted by these keys. Equal ones keep their order. */
  static int[] orderBy(int[] keys) {
    int[] next = new int[Arrays.stream(keys).max().orElse(0) + 2];
    for (int key : keys) next[key + 1]++;
    for (int key = 1; key < next.length; key++) next[key] += next[key - 1];
    int[] place = new int[keys.length];
    for (int i = 0; i < keys.length; i++) place[i] = next[keys[i]]++;
    return place;
  }

  int size() {
    return id.length;
  }

  /** By vertex, as {@link Grouping#of}. Only the chosen ones get a group. */
  int[] group(IntPredicate isChosen) {
    int[] chosen = IntStream.range(0, size()).filter(isChosen).toArray();
    int[] place = new int[size()];
    Arrays.fill(place, Grouping.NONE);
    int entries = 0;
    for (int i = 0; i < chosen.length; i++) {
      place[chosen[i]] = i;
      entries += start[chosen[i] + 1] - start[chosen[i]];
    }
    int[] begin = new int[chosen.length + 1];
    int[] other = new int[entries];
    float[] share = new float[entries];
    for (int i = 0, at = 0; i < chosen.length; begin[++i] = at) {
      for (int v = chosen[i], e = start[v]; e < start[v + 1]; e++) {
        other[at] = place[target[e]];
        share[at] = money[e] / total[v] + money[e] / total[target[e]];
        if (other[at] != Grouping.NONE && share[at] >= LEAST_SHARE) at++;
      }
    }
    int[] group =
        Grouping.of(begin, other, share, ListedGroup.FEWEST_ACCOUNTS, ListedGroup.MOST_ACCOUNTS);
    for (int i = 0; i < chosen.length; i++) place[chosen[i]] = group[i];
    return place;
  }

  /** The rows as they were written. */
  private static final class Listing {
    final IntArrayList ids = new IntArrayList();
    final IntArrayList clusters = new IntArrayList();
    final FloatArrayList totals = new FloatArrayList();
    final IntArrayList ends = new IntArrayList();
    final IntArrayList others = new IntArrayList();

    /** Each a weight's step, above its way. */
    final IntArrayList codes = new IntArrayList();

    void add(byte[] part) {
      Halt.check();
      ByteReader in = new ByteReader(part);
      for (int own = 0; in.remaining() > 0; ends.add(others.size())) {
        own += in.readVarInt();
        ids.add(own);
        clusters.add(in.readVarInt());
        float sum = Stripes.total(in.readVarInt());
        totals.add(sum);
        int totalStep = sum > 0 ? WeightCode.step(sum) : 0;
        for (int left = in.readVarInt(), other = own; left > 0; left--) {
          other += (int) in.readSignedVarLong();
          others.add(other);
          int code = in.readVarInt();
          codes.add(totalStep - (code >>> 2) << 2 | code & BOTH);
        }
      }
    }
  }
}
