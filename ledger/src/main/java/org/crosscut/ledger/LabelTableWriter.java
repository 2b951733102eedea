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
import org.crosscut.graph.codec.ByteWriter;
import org.crosscut.ledger.LabelTable.Pair;
import org.crosscut.ledger.store.BlockFile;
import org.jspecify.annotations.Nullable;

/** Lays accounts out as the blocks of a {@link LabelTable}, whose Javadoc has the grammar. */
final class LabelTableWriter {
  /** A look-up copies, checks and scans one bucket. */
  private static final int ACCOUNTS_PER_BUCKET = 32;

  private final int count;
  private final IntFunction<byte[]> name;
  private final int[] cluster;
  private final int @Nullable [] candidate;

  LabelTableWriter(int count, IntFunction<byte[]> name, int[] cluster, int @Nullable [] candidate) {
    this.count = count;
    this.name = name;
    this.cluster = cluster;
    this.candidate = candidate;
  }

  byte[] encode(long round, EdgeList ringPairs) {
    byte[][] buckets = buckets();
    TreeMap<Integer, IntArrayList> members = new TreeMap<>();
    for (int account = 0; account < count; account++) {
      if (candidateOf(account) != LabelTable.NO_CANDIDATE) {
        members.computeIfAbsent(candidateOf(account), absent -> new IntArrayList()).add(account);
      }
    }
    ByteWriter header =
        new ByteWriter().writeVarLong(round).writeVarInt(count).writeVarInt(buckets.length);
    header.writeInts(new IntArrayList(members.keySet()).toIntArray());

    List<byte[]> blocks = new ArrayList<>(Arrays.asList(buckets));
    blocks.addFirst(header.toArray());
    blocks.addAll(rings(members, ringPairs));
    long bytes = blocks.stream().mapToLong(block -> block.length + 10L).sum() + 64;
    ByteArrayOutputStream out = new ByteArrayOutputStream(Math.toIntExact(bytes));
    try {
      BlockFile.write(LabelTable.FORMAT, LabelTable.VERSION, blocks.size(), blocks::get, out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  private byte[][] buckets() {
    byte[][] buckets = new byte[count / ACCOUNTS_PER_BUCKET + 1][];
    new Buckets(count, name, buckets.length)
        .forEach((bucket, accounts) -> {
          ByteWriter out = new ByteWriter(24 * accounts.length);
          writeByName(accounts, out);
          buckets[bucket] = out.toArray();
        });
    return buckets;
  }

  private List<byte[]> rings(TreeMap<Integer, IntArrayList> members, EdgeList ringPairs) {
    TreeMap<Integer, IntArrayList> edgesOf = new TreeMap<>();
    for (int edge = 0; edge < ringPairs.size(); edge++) {
      int ring = candidateOf(ringPairs.from()[edge]);
      if (ring != LabelTable.NO_CANDIDATE && ring == candidateOf(ringPairs.to()[edge])) {
        edgesOf.computeIfAbsent(ring, absent -> new IntArrayList()).add(edge);
      }
    }
    List<byte[]> rings = new ArrayList<>();
    members.forEach((ring, accounts) -> {
      IntArrayList edges = edgesOf.getOrDefault(ring, new IntArrayList());
      rings.add(ring(accounts.toIntArray(), edges, ringPairs));
    });
    return rings;
  }

  private byte[] ring(int[] accounts, IntArrayList edges, EdgeList ringPairs) {
    ByteWriter out = new ByteWriter().writeVarInt(accounts.length);
    Int2IntOpenHashMap placeOf = new Int2IntOpenHashMap();
    for (int index : writeByName(accounts, out)) {
      placeOf.put(accounts[index], placeOf.size());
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

  /** Writes the accounts' labels in order of name, and returns that order as indices. */
  private int[] writeByName(int[] accounts, ByteWriter out) {
    byte[][] names = new byte[accounts.length][];
    Arrays.setAll(names, index -> name.apply(accounts[index]));
    int[] order = new int[accounts.length];
    Arrays.setAll(order, index -> index);
    IntArrays.mergeSort(order, (a, b) -> Arrays.compareUnsigned(names[a], names[b]));
    for (int index : order) {
      out.writeBytes(names[index]).writeVarInt(cluster[accounts[index]]);
      out.writeVarInt(candidateOf(accounts[index]) + 1);
    }
    return order;
  }

  private int candidateOf(int account) {
    return candidate == null ? LabelTable.NO_CANDIDATE : candidate[account];
  }
}
