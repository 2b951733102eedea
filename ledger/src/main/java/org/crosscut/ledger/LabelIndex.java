package org.crosscut.ledger;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.crosscut.graph.EdgeList;
import org.crosscut.ledger.store.BlockFile;

/** Writes the file that makes a {@link LabelTable} of its parts, and that holds its rings. */
public final class LabelIndex {
  /** An account of a ring candidate. {@code number} is any that no other account has. */
  public record Member(int number, byte[] name, int cluster, int candidate) {}

  private LabelIndex() {}

  /**
   * The bytes depend neither on the members' order nor on their numbers.
   *
   * @param files the content names of each part's names and then its labels, part by part
   * @param ringPairs between accounts' numbers; those inside one candidate are kept
   */
  public static byte[] encode(
      long round, int accounts, List<String> files, List<Member> members, EdgeList ringPairs) {
    TreeMap<Integer, List<Member>> rings =
        members.stream()
            .sorted(Comparator.comparing(Member::name, Arrays::compareUnsigned))
            .collect(groupingBy(Member::candidate, TreeMap::new, toList()));
    Map<Integer, List<LabelTable.Pair>> pairs = pairs(rings, ringPairs);
    ByteWriter out = new ByteWriter();
    IntArrayList ends = new IntArrayList();
    rings.forEach((candidate, ring) -> {
      writeRing(ring, pairs.getOrDefault(candidate, List.of()), out);
      ends.add(out.size());
    });
    out.writeVarLong(round).writeVarInt(accounts).writeVarInt(LabelPart.buckets(accounts));
    out.writeInts(new IntArrayList(rings.keySet()).toIntArray());
    files.forEach(out::writeString);
    ends.add(out.size());
    byte[] blocks = out.toArray();
    List<BlockFile.Index> index = List.of(BlockFile.Index.of(blocks, ends.toIntArray()));
    return Packed.join(blocks, BlockFile.ending(LabelTable.FORMAT, LabelTable.VERSION, index));
  }

  /** By candidate, the pairs inside it. */
  private static Map<Integer, List<LabelTable.Pair>> pairs(
      Map<Integer, List<Member>> rings, EdgeList ringPairs) {
    record Seat(int candidate, int place) {}
    Map<Integer, Seat> seats = new HashMap<>();
    rings.forEach((candidate, ring) ->
        IntStream.range(0, ring.size())
            .forEach(place -> seats.put(ring.get(place).number, new Seat(candidate, place))));
    Map<Integer, List<LabelTable.Pair>> pairs = new TreeMap<>();
    for (int edge = 0; edge < ringPairs.size(); edge++) {
      Seat from = seats.get(ringPairs.from()[edge]);
      Seat to = seats.get(ringPairs.to()[edge]);
      if (from != null && to != null && from.candidate == to.candidate) {
        pairs
            .computeIfAbsent(from.candidate, _ -> new ArrayList<>())
            .add(new LabelTable.Pair(from.place, to.place, ringPairs.weight()[edge]));
      }
    }
    return pairs;
  }

  private static void writeRing(List<Member> members, List<LabelTable.Pair> pairs, ByteWriter out) {
    out.writeVarInt(members.size());
    for (Member member : members) {
      Bucket.writeLabel(member.cluster, member.candidate, out.writeBytes(member.name));
    }
    pairs.stream()
        .sorted(
            Comparator.comparingInt(LabelTable.Pair::from)
                .thenComparingInt(LabelTable.Pair::to)
                .thenComparingDouble(LabelTable.Pair::weight))
        .forEach(
            pair -> out.writeVarInt(pair.from()).writeVarInt(pair.to()).writeFloat(pair.weight()));
  }
}
