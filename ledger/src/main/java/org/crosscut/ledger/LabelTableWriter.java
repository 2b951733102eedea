package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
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
  /** A look-up copies, checks and scans one bucket. */
  private static final int ACCOUNTS_PER_BUCKET = 32;

  private static final int BUCKETS_A_TASK = 1 << 9;

  private final int count;
  private final IntFunction<byte[]> name;
  private final Named[] named;

  /** Accounts in order of name, and those names end to end, each after its length. */
  private record Named(int[] accounts, byte[] names) {}

  LabelTableWriter(int count, IntFunction<byte[]> name) {
    this.count = count;
    this.name = name;
    this.named = new Named[count / ACCOUNTS_PER_BUCKET + 1];
    new Buckets(count, name, named.length)
        .forEach((bucket, accounts) -> named[bucket] = byName(accounts));
  }

  /**
   * The finished table. The bytes do not depend on the accounts' order.
   *
   * @param candidate by account, its ring candidate or {@link LabelTable#NO_CANDIDATE}
   * @param ringPairs pairs of accounts; those inside one candidate are kept
   */
  public byte[] encode(long round, int[] cluster, int[] candidate, EdgeList ringPairs) {
    byte[][] buckets = new byte[named.length][];
    Parallel.forRange(
        named.length,
        BUCKETS_A_TASK,
        (from, to) -> {
          for (int bucket = from; bucket < to; bucket++) {
            ByteWriter out = new ByteWriter(named[bucket].names.length * 3 / 2);
            buckets[bucket] = write(named[bucket], cluster, candidate, out).toArray();
          }
        });
    TreeMap<Integer, IntArrayList> members = new TreeMap<>();
    for (int account = 0; account < count; account++) {
      if (candidate[account] != LabelTable.NO_CANDIDATE) {
        members.computeIfAbsent(candidate[account], absent -> new IntArrayList()).add(account);
      }
    }
    ByteWriter header =
        new ByteWriter().writeVarLong(round).writeVarInt(count).writeVarInt(buckets.length);
    header.writeInts(new IntArrayList(members.keySet()).toIntArray());

    List<byte[]> blocks = new ArrayList<>(Arrays.asList(buckets));
    blocks.addFirst(header.toArray());
    blocks.addAll(rings(members, cluster, candidate, ringPairs));
    long bytes = blocks.stream().mapToLong(block -> block.length + 10L).sum() + 64;
    ByteArrayOutputStream out = new ByteArrayOutputStream(Math.toIntExact(bytes));
    try {
      BlockFile.write(LabelTable.FORMAT, LabelTable.VERSION, blocks.size(), blocks::get, out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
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
      Named sorted = byName(accounts.toIntArray());
      ByteWriter out =
          write(sorted, cluster, candidate, new ByteWriter().writeVarInt(accounts.size()));
      rings.add(withPairs(sorted.accounts, edges, ringPairs, out));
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

  private Named byName(int[] accounts) {
    byte[][] names = new byte[accounts.length][];
    Arrays.setAll(names, index -> name.apply(accounts[index]));
    int[] order = new int[accounts.length];
    Arrays.setAll(order, index -> index);
    IntArrays.mergeSort(order, (a, b) -> Arrays.compareUnsigned(names[a], names[b]));
    ByteWriter out = new ByteWriter(16 * accounts.length);
    for (int place = 0; place < order.length; place++) {
      out.writeBytes(names[order[place]]);
      order[place] = accounts[order[place]];
    }
    return new Named(order, out.toArray());
  }

  private static ByteWriter write(Named named, int[] cluster, int[] candidate, ByteWriter out) {
    ByteReader names = new ByteReader(named.names);
    for (int account : named.accounts) {
      int from = names.position();
      names.skip(names.readVarInt());
      out.writeRaw(named.names, from, names.position());
      out.writeVarInt(cluster[account]).writeVarInt(candidate[account] + 1);
    }
    return out;
  }
}
