package org.crosscut.bank.rings;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.crosscut.base.Indices;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.LabelTable;
import org.crosscut.ledger.rows.Ids;
import org.crosscut.ledger.store.ByteHash;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.outcome.Listing;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.protocol.outcome.Trail;
import org.crosscut.protocol.wire.RingOverlaps;
import org.jspecify.annotations.Nullable;

/**
 * A bank's members of every ring that an outcome {@linkplain Outcome#known knows}, listed or not,
 * as they were when each was last listed. The next round counts its overlaps with them, and stores
 * them in its label table, for those rings that its own outcome will not list.
 *
 * <p>Members are hashes of their ids, so that no id outlasts the clusterings that are kept.
 *
 * <pre>
 * Memory = round:varint forgotten:ints (firstRound:varint firstRank:varint members:longs)*
 * </pre>
 *
 * @param round the outcome's
 * @param forgotten the places of the rings whose members here were lost with an earlier table
 * @param rings by place among the known rings
 */
@SuppressWarnings("ArrayRecordComponent")
public record RingMemory(long round, int[] forgotten, List<Members> rings) {
  /** Of a bank that has no earlier clustering. */
  public static final RingMemory NONE = new RingMemory(0, new int[0], List.of());

  public record Members(Trail.Id ring, long[] hashes) {}

  /** Both are of one clustering. */
  public static RingMemory of(Outcome outcome, LabelTable table, int bank) {
    IntFunction<List<String>> listed =
        rank ->
            table.ring(outcome.candidates().get(rank - 1).group()).members().stream()
                .map(LabelTable.Label::account)
                .toList();
    return of(outcome.round(), outcome.known(), table.ringMemory(), listed, bank);
  }

  /**
   * Of a round's rings, or of its flows.
   *
   * @param earlier the memory that it was given
   * @param listed by rank, the bank's members of those that it lists
   */
  public static RingMemory of(
      long round, List<Listing> known, byte[] earlier, IntFunction<List<String>> listed, int bank) {
    Map<Trail.Id, long[]> stored = new HashMap<>();
    RingMemory before = decode(earlier);
    before.rings.forEach(ring -> stored.put(ring.ring, ring.hashes));
    List<Members> rings = new ArrayList<>();
    for (Listing listing : known) {
      Trail.Id id = listing.trail().ownId();
      long[] kept = stored.getOrDefault(id, new long[0]);
      // A restored bank's memory may be of an older listing, which had other members.
      boolean isOfListing =
          listing.round() <= before.round && kept.length == listing.accountsAt(bank);
      long[] hashes =
          listing.round() == round
              ? listed.apply(listing.rank()).stream().mapToLong(RingMemory::hash).toArray()
              : isOfListing ? kept : new long[0];
      rings.add(new Members(id, hashes));
    }
    int[] forgotten =
        Indices.where(
            known.size(), at -> rings.get(at).hashes.length < known.get(at).accountsAt(bank));
    return new RingMemory(round, forgotten, rings);
  }

  /** Stored tables depend on this. An earlier release may have spelled the id otherwise. */
  public static long hash(String account) {
    byte[] id = Ids.canonical(account).getBytes(UTF_8);
    return ByteHash.of(0, id, 0, id.length);
  }

  /** For each member that is in one of tonight's groups, that group and its ring's place. */
  public int[] sightings(Long2IntMap groupOfHash) {
    IntArrayList pairs = new IntArrayList();
    for (int place = 0; place < rings.size(); place++) {
      for (long hash : rings.get(place).hashes) {
        if (groupOfHash.containsKey(hash)) {
          pairs.add(groupOfHash.get(hash));
          pairs.add(place);
        }
      }
    }
    return pairs.toIntArray();
  }

  /** By place. They are not stored with the memory, since its outcome has them. */
  public static int[] revisions(List<Listing> known) {
    return known.stream().mapToInt(ring -> ring.trail().revision()).toArray();
  }

  /**
   * What the hub is told, as in {@link RingOverlaps#count}. A bank cannot tell whether the rounds
   * that it lacks were refused or lost with its disks, so after any it names its rings.
   *
   * @param revisions its outcome's {@link #revisions}; a voter of release 0.5 gives none
   */
  public RingOverlaps overlaps(
      RoundSpec spec, int @Nullable [] revisions, int[] sightings, int[] withClusters) {
    List<RingOverlaps.Name> names = new ArrayList<>();
    if (revisions != null && spec.round() > round + 1) {
      for (int place = 0; place < rings.size(); place++) {
        Members one = rings.get(place);
        if (one.hashes.length > 0 && Arrays.binarySearch(forgotten, place) < 0) {
          names.add(
              new RingOverlaps.Name(place, one.ring.round(), one.ring.rank(), revisions[place]));
        }
      }
    }
    return RingOverlaps.count(round, forgotten, sightings, withClusters, names);
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().writeVarLong(round).writeInts(forgotten);
    for (Members members : rings) {
      out.writeVarLong(members.ring.round()).writeVarInt(members.ring.rank());
      out.writeLongs(members.hashes);
    }
    return out.toArray();
  }

  /** No bytes are {@link #NONE}. */
  public static RingMemory decode(byte[] bytes) {
    if (bytes.length == 0) return NONE;
    ByteReader in = new ByteReader(bytes);
    RingMemory memory = new RingMemory(in.readVarLong(), in.readInts(), new ArrayList<>());
    while (in.remaining() > 0) {
      memory.rings.add(
          new Members(new Trail.Id(in.readVarLong(), in.readVarInt()), in.readLongs()));
    }
    return memory;
  }
}
