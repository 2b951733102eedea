package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Parallel;
import org.crosscut.graph.codec.ByteReader;
import org.crosscut.graph.codec.ByteWriter;
import org.crosscut.ledger.LabelTable.Pair;
import org.crosscut.ledger.store.BlockFile;

/** Lays accounts out as the blocks of a {@link LabelTable}, whose Javadoc has the grammar. */
public final class LabelTableWriter {
  private final int count;
  private final IntFunction<byte[]> name;
  private final Buckets buckets;

  LabelTableWriter(int count, IntFunction<byte[]> name) {
    this.count = count;
    this.name = name;
    this.buckets = new Buckets(count, name);
  }

  Buckets buckets() {
    return buckets;
  }

  /**
   * The finished table, in pieces, as one array could not hold a large bank's. The bytes do not
   * depend on the accounts' order.
   *
   * <p>It uses the draft up, so that the names are never in memory twice.
   *
   * @param candidate by account, its ring candidate or {@link LabelTable#NO_CANDIDATE}
   * @param ringPairs pairs of accounts; those inside one candidate are kept
   */
  public List<byte[]> encode(long round, int[] cluster, int[] candidate, EdgeList ringPairs) {
    TreeMap<Integer, IntArrayList> members = new TreeMap<>();
    for (int account = 0; account < count; account++) {
      if (candidate[account] != LabelTable.NO_CANDIDATE) {
        members.computeIfAbsent(candidate[account], absent -> new IntArrayList()).add(account);
      }
    }
    ByteWriter header =
        new ByteWriter().writeVarLong(round).writeVarInt(count).writeVarInt(buckets.count());
    header.writeInts(new IntArrayList(members.keySet()).toIntArray());

    byte[][] labels = new byte[buckets.count()][];
    Parallel.forRange(
        labels.length,
        Buckets.BUCKETS_A_TASK,
        (from, to) -> {
          for (int bucket = from; bucket < to; bucket++) {
            byte[] names = buckets.takeNames(bucket);
            ByteWriter out = new ByteWriter(names.length * 3 / 2);
            labels[bucket] =
                write(buckets.accounts(bucket), names, cluster, candidate, out).toArray();
          }
        });
    List<byte[]> pieces = new ArrayList<>(List.of(header.toArray()));
    pieces.addAll(Arrays.asList(labels));
    pieces.addAll(rings(members, cluster, candidate, ringPairs));
    pieces.add(BlockFile.ending(LabelTable.FORMAT, LabelTable.VERSION, pieces));
    return pieces;
  }

  private List<byte[]> rings(
      TreeMap<Integer, IntArrayList> members, int[] cluster, int[] candidate, EdgeList ringPairs) {
    TreeMap<Integer, IntArrayList> edgesOf = new TreeMap<>();
    for (int edge = 0; edge < ringPairs.size(); edge++) {
      int ring = candidate[ringPairs.from()[edge]];
      if (ring != LabelTable.NO_CANDIDATE && ring == candidate[ringPairs.to()[edge]]) {
        edgesOf.computeIfAbsent(ring, absent -> new IntArrayList()).add(edge);
      }
    }
    List<byte[]> rings = new ArrayList<>();
    members.forEach((ring, accounts) -> {
      IntArrayList edges = edgesOf.getOrDefault(ring, new IntArrayList());
      accounts.sort((a, b) -> Arrays.compareUnsigned(name.apply(a), name.apply(b)));
      int[] sorted = accounts.toIntArray();
      ByteWriter out = new ByteWriter().writeVarInt(sorted.length);
      write(sorted, Buckets.join(sorted, name), cluster, candidate, out);
      rings.add(withPairs(sorted, edges, ringPairs, out));
    });
    return rings;
  }

  private static byte[] withPairs(
      int[] accounts, IntArrayList edges, EdgeList ringPairs, ByteWriter out) {
    Int2IntOpenHashMap placeOf = new Int2IntOpenHashMap();
    for (int account : accounts) {
      placeOf.put(account, placeOf.size());
    }
    edges
        .intStream()
        .mapToObj(edge ->
            new Pair(
                placeOf.get(ringPairs.from()[edge]),
                placeOf.get(ringPairs.to()[edge]),
                ringPairs.weight()[edge]))
        .sorted(
            Comparator.comparingInt(Pair::from)
                .thenComparingInt(Pair::to)
                .thenComparingDouble(Pair::weight))
        .forEach(
            pair -> out.writeVarInt(pair.from()).writeVarInt(pair.to()).writeFloat(pair.weight()));
    return out.toArray();
  }

  private static ByteWriter write(
      int[] accounts, byte[] joinedNames, int[] cluster, int[] candidate, ByteWriter out) {
    ByteReader names = new ByteReader(joinedNames);
    for (int account : accounts) {
      int from = names.position();
      names.skip(names.readVarInt());
      out.writeRaw(joinedNames, from, names.position());
      out.writeVarInt(cluster[account]).writeVarInt(candidate[account] + 1);
    }
    return out;
  }
}
