package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.Ring.Flow;
import org.crosscut.ledger.Ring.Pair;
import org.crosscut.ledger.store.BlockFile;
import org.jspecify.annotations.Nullable;

/** Writes the file that makes a {@link LabelTable} of its parts, and that holds its rings. */
public final class LabelIndex {
  /** An account of a ring candidate. {@code number} is any that no other account has. */
  public record Member(int number, byte[] name, int cluster, int candidate) {}

  /**
   * A bank's part of all ring candidates. Pairs and flows name accounts by their numbers.
   *
   * @param pairs those inside one candidate are kept
   */
  public record Rings(List<Member> members, List<Pair> pairs, List<Flow> flows) {}

  /**
   * What only level 4 has.
   *
   * @param ids by the label in a {@linkplain LabelPart#packedLabelsFile part}, its cluster
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Clusters(int[] ids, List<LabelTable.Rounding> roundings) {}

  private record Seat(int candidate, Ring ring, int place) {}

  private LabelIndex() {}

  /**
   * The bytes depend neither on the members' order nor on their numbers.
   *
   * @param files the content names of each part's names and then its labels, part by part
   * @param clusters null below level 4, where the parts have the clusters themselves
   * @param checksums by which the next round tells whose payments have changed; may be empty
   * @param ringMemory the members of earlier rings, for the next round; may be empty
   */
  public static byte[] encode(
      long round,
      int accounts,
      List<String> files,
      Rings all,
      @Nullable Clusters clusters,
      byte[] checksums,
      byte[] ringMemory) {
    Map<Integer, Ring> rings = byCandidate(all);
    ByteWriter out = new ByteWriter();
    IntArrayList ends = new IntArrayList();
    ends.add(out.writeRaw(checksums, 0, checksums.length).size());
    ends.add(out.writeRaw(ringMemory, 0, ringMemory.length).size());
    for (Ring ring : rings.values()) {
      ring.write(out);
      ends.add(out.size());
    }
    out.writeVarLong(round).writeVarInt(accounts).writeVarInt(LabelPart.buckets(accounts));
    out.writeInts(new IntArrayList(rings.keySet()).toIntArray());
    if (clusters != null) {
      out.writeVarInt(clusters.roundings.size());
      clusters.roundings.forEach(
          one -> out.writeVarInt(one.cluster()).writeDouble(one.volume()).writeDouble(one.cut()));
      out.writeInts(clusters.ids);
    }
    files.forEach(out::writeString);
    ends.add(out.size());
    byte[] blocks = out.toArray();
    List<BlockFile.Index> index = List.of(BlockFile.Index.of(blocks, ends.toIntArray()));
    int version = clusters == null ? LabelTable.UNROUNDED_VERSION : LabelTable.INDEX_VERSION;
    return Packed.join(blocks, BlockFile.ending(LabelTable.FORMAT, version, index));
  }

  private static Map<Integer, Ring> byCandidate(Rings all) {
    Map<Integer, Ring> rings = new TreeMap<>();
    Map<Integer, Seat> seats = new HashMap<>();
    Comparator<Member> byName = Comparator.comparing(Member::name, Arrays::compareUnsigned);
    for (Member member : all.members.stream().sorted(byName).toList()) {
      Ring ring =
          rings.computeIfAbsent(
              member.candidate,
              _ -> new Ring(new ArrayList<>(), new ArrayList<>(), new ArrayList<>()));
      seats.put(member.number, new Seat(member.candidate, ring, ring.members().size()));
      String account = new String(member.name, UTF_8);
      ring.members().add(new LabelTable.Label(account, member.cluster, member.candidate));
    }
    for (Pair pair : all.pairs) {
      Seat from = seats.get(pair.from());
      Seat to = seats.get(pair.to());
      if (from != null && to != null && from.candidate == to.candidate) {
        from.ring.pairs().add(new Pair(from.place, to.place, pair.weight(), pair.sum()));
      }
    }
    for (Flow flow : all.flows) {
      Seat seat = Objects.requireNonNull(seats.get(flow.member()));
      seat.ring.flows().add(new Flow(seat.place, flow.bank(), flow.paid(), flow.received()));
    }
    return rings;
  }
}
