package org.crosscut.ledger;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.crosscut.base.Depot;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.graph.EdgeList;
import org.crosscut.ledger.LabelTable.Pair;
import org.crosscut.ledger.store.BlockFile;

/** Lays accounts out as the blocks of a {@link LabelTable}, whose Javadoc has the grammar. */
public final class LabelTableWriter {
  private record Member(int account, byte[] name, int candidate) {}

  /** Consecutive blocks, and the members of ring candidates that are in them. */
  private record Piece(Supplier<byte[]> blocks, BlockFile.Index index, List<Member> members) {}

  private final Buckets buckets;
  private final Depot depot;
  private final List<BlockFile.Index> indexOfNames;

  LabelTableWriter(int count, NameSource names, Depot depot) {
    this.buckets = new Buckets(count, names, depot);
    this.depot = depot;
    this.indexOfNames =
        buckets.map(some -> some.stream().map(LabelTableWriter::indexOfNames).toList()).stream()
            .flatMap(List::stream)
            .toList();
  }

  private static BlockFile.Index indexOfNames(Buckets.Stretch stretch) {
    ByteReader names = new ByteReader(stretch.names());
    int[] ends = new int[stretch.sizes().length];
    for (int bucket = 0; bucket < ends.length; bucket++) {
      for (int left = stretch.sizes()[bucket]; left > 0; left--) {
        names.skip(names.readVarInt());
      }
      ends[bucket] = names.position();
    }
    return BlockFile.Index.of(stretch.names(), ends);
  }

  /** The pieces with which the table begins, whatever the labels. */
  public List<byte[]> beginning() {
    return Depot.view(buckets.names());
  }

  Buckets buckets() {
    return buckets;
  }

  /**
   * The finished table, in pieces that stay in the depot until they are asked for. The bytes do not
   * depend on the accounts' order.
   *
   * @param cluster by account
   * @param candidate the ring candidate of each account that has one
   * @param ringPairs pairs of accounts; those inside one candidate are kept
   */
  public List<byte[]> encode(long round, int[] cluster, Int2IntMap candidate, EdgeList ringPairs) {
    List<Piece> pieces = new ArrayList<>(buckets.map(some -> labels(some, cluster, candidate)));
    TreeMap<Integer, List<Member>> rings =
        pieces.stream()
            .flatMap(piece -> piece.members.stream())
            .sorted(Comparator.comparing(Member::name, Arrays::compareUnsigned))
            .collect(groupingBy(Member::candidate, TreeMap::new, toList()));
    Map<Integer, List<Pair>> pairs = pairs(rings, candidate, ringPairs);
    ByteWriter header = new ByteWriter().writeVarLong(round).writeVarInt(buckets.accounts());
    header.writeVarInt(buckets.count()).writeInts(new IntArrayList(rings.keySet()).toIntArray());
    rings.forEach((ring, members) ->
        pieces.add(piece(ring(members, cluster, pairs.getOrDefault(ring, List.of())))));
    pieces.add(piece(header.toArray()));
    List<BlockFile.Index> index = new ArrayList<>(indexOfNames);
    List<Supplier<byte[]>> file = new ArrayList<>(buckets.names());
    for (Piece piece : pieces) {
      index.add(piece.index);
      file.add(piece.blocks);
    }
    file.add(Depot.HEAP.put(BlockFile.ending(LabelTable.FORMAT, LabelTable.VERSION, index)));
    return Depot.view(file);
  }

  private Piece labels(List<Buckets.Stretch> stretches, int[] cluster, Int2IntMap candidate) {
    ByteWriter out = new ByteWriter(1 << 16);
    IntArrayList ends = new IntArrayList();
    List<Member> members = new ArrayList<>();
    for (Buckets.Stretch stretch : stretches) {
      // Read apart from the rest, so that the cache misses overlap.
      int[] clusters = new int[stretch.accounts().length];
      Arrays.setAll(clusters, i -> cluster[stretch.accounts()[i]]);
      ByteReader names = new ByteReader(stretch.names());
      int next = 0;
      for (int size : stretch.sizes()) {
        for (int end = next + size; next < end; next++) {
          int account = stretch.accounts()[next];
          int ring = candidate.getOrDefault(account, LabelTable.NO_CANDIDATE);
          int length = names.readVarInt();
          int from = names.position();
          names.skip(length);
          writeLabel(clusters[next], ring, out);
          if (ring != LabelTable.NO_CANDIDATE) {
            members.add(
                new Member(
                    account, Arrays.copyOfRange(stretch.names(), from, from + length), ring));
          }
        }
        ends.add(out.size());
      }
    }
    byte[] blocks = out.toArray();
    return new Piece(depot.put(blocks), BlockFile.Index.of(blocks, ends.toIntArray()), members);
  }

  private static Piece piece(byte[] block) {
    return new Piece(() -> block, BlockFile.Index.of(block, block.length), List.of());
  }

  /** By candidate, the pairs inside it. */
  private static Map<Integer, List<Pair>> pairs(
      Map<Integer, List<Member>> rings, Int2IntMap candidate, EdgeList ringPairs) {
    Int2IntMap place = new Int2IntOpenHashMap();
    for (List<Member> members : rings.values()) {
      IntStream.range(0, members.size()).forEach(i -> place.put(members.get(i).account, i));
    }
    Map<Integer, List<Pair>> pairs = new TreeMap<>();
    for (int edge = 0; edge < ringPairs.size(); edge++) {
      int from = ringPairs.from()[edge];
      int to = ringPairs.to()[edge];
      if (place.containsKey(from)
          && place.containsKey(to)
          && candidate.get(from) == candidate.get(to)) {
        pairs
            .computeIfAbsent(candidate.get(from), _ -> new ArrayList<>())
            .add(new Pair(place.get(from), place.get(to), ringPairs.weight()[edge]));
      }
    }
    return pairs;
  }

  private static byte[] ring(List<Member> members, int[] cluster, List<Pair> pairs) {
    ByteWriter out = new ByteWriter().writeVarInt(members.size());
    for (Member member : members) {
      writeLabel(cluster[member.account], member.candidate, out.writeBytes(member.name));
    }
    pairs.stream()
        .sorted(
            Comparator.comparingInt(Pair::from)
                .thenComparingInt(Pair::to)
                .thenComparingDouble(Pair::weight))
        .forEach(
            pair -> out.writeVarInt(pair.from()).writeVarInt(pair.to()).writeFloat(pair.weight()));
    return out.toArray();
  }

  private static void writeLabel(int cluster, int candidate, ByteWriter out) {
    out.writeVarInt(cluster).writeVarInt(candidate + 1);
  }
}
