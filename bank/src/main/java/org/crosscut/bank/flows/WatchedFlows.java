package org.crosscut.bank.flows;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.protocol.outcome.Flow;
import org.crosscut.protocol.outcome.FlowTable;
import org.crosscut.protocol.outcome.Listing;
import org.crosscut.protocol.outcome.Trail;
import org.jspecify.annotations.Nullable;

/**
 * The flows around a bank's watched accounts, which no other site knows of. They rank after the
 * hub's. An account's flow keeps its id for as long as it is remembered.
 *
 * <pre>
 * Flows = ranksBefore:varint {@link FlowTable table}:bytes (account:zigzag members:longs {@link Omissions})*
 *         [(aliases:longs)* [{@link Outside}*]]       each list has one for each entry
 * </pre>
 *
 * @param ranksBefore how many flows the hub lists
 * @param entries one for each that the table {@linkplain FlowTable#known knows}
 */
record WatchedFlows(int ranksBefore, FlowTable table, List<Entry> entries) {
  static final WatchedFlows NONE = new WatchedFlows(0, FlowTable.NONE, List.of());

  /** More than the hub lists. Each bank numbers its ids from a multiple of its own. */
  private static final int IDS_A_BANK = 100_000;

  private static final int MOST_REMEMBERED = 500;

  /** The account, by {@link org.crosscut.bank.rings.RingMemory#hash}, and its flow's members. */
  @SuppressWarnings("ArrayRecordComponent")
  record Entry(long account, Roster roster, Omissions omitted, Outside outside) {
    /** Empty if nothing is left out. */
    Optional<String> omittedInWords() {
      return Stream.concat(outside.inWords().stream(), omitted.inWords().stream())
          .reduce((first, second) -> first + " " + second);
    }
  }

  /** One of tonight's. */
  record Found(Flow flow, FlowCase evidence, Entry entry) {}

  /** With none listed, for the round after the given one, which is its own. */
  WatchedFlows remembered(long round) {
    List<Listing> known = table.known(round);
    List<Listing> listings = new ArrayList<>();
    for (Listing one : known.subList(0, Math.min(known.size(), MOST_REMEMBERED))) {
      if (round - one.round() >= Listing.MOST_MISSED_ROUNDS) break;
      int rank = one.rank() + (one.round() == round ? ranksBefore : 0);
      listings.add(new Listing(one.trail(), one.round(), rank, List.of(), 0));
    }
    return new WatchedFlows(
        0,
        new FlowTable(List.of(), List.of(), List.of(), listings),
        entries.subList(0, listings.size()));
  }

  Roster rosterAround(long account) {
    return entries.stream()
        .filter(one -> one.account == account)
        .map(Entry::roster)
        .findFirst()
        .orElse(Roster.EMPTY);
  }

  /** What follows from those that were {@link #remembered} after the round {@code since}. */
  WatchedFlows next(long since, long round, int bankNumber, int ranksAtHub, List<Found> found) {
    List<Listing> unlisted = new ArrayList<>(table.unlisted());
    List<Entry> earlier = new ArrayList<>(entries);
    List<Trail> trails = new ArrayList<>();
    for (Found one : found) {
      int at = earlier.stream().map(Entry::account).toList().indexOf(one.entry.account);
      int number = IDS_A_BANK * (bankNumber + 1) + trails.size() + 1;
      trails.add(
          at < 0
              ? Trail.begin(new Trail.Night(round, null), number)
              : continued(
                  unlisted.remove(at),
                  earlier.remove(at).roster.members(),
                  one.entry.roster.members(),
                  since));
    }
    return new WatchedFlows(
        ranksAtHub,
        new FlowTable(List.of(), found.stream().map(Found::flow).toList(), trails, unlisted),
        Stream.concat(found.stream().map(Found::entry), earlier.stream()).toList());
  }

  private static Trail continued(Listing was, long[] then, long[] now, long since) {
    int kept =
        (int) Arrays.stream(now).distinct().filter(new LongOpenHashSet(then)::contains).count();
    Trail next = was.trail().next(was.rank(), now.length - kept, then.length - kept);
    return was.round() == since ? next : next.returningFrom(was.round());
  }

  /** No bytes if it knows none. */
  byte[] encode() {
    if (entries.isEmpty()) return new byte[0];
    ByteWriter out = new ByteWriter().writeVarInt(ranksBefore).writeBytes(table.encode());
    for (Entry entry : entries) {
      entry.omitted.write(out.writeSignedVarLong(entry.account).writeLongs(entry.roster.members()));
    }
    entries.forEach(entry -> out.writeLongs(entry.roster.aliases()));
    if (entries.stream().anyMatch(entry -> !entry.outside.equals(Outside.NONE))) {
      entries.forEach(entry -> entry.outside.write(out));
    }
    return out.toArray();
  }

  static WatchedFlows decode(byte @Nullable [] bytes) {
    if (bytes == null || bytes.length == 0) return NONE;
    ByteReader in = new ByteReader(bytes);
    WatchedFlows flows =
        new WatchedFlows(in.readVarInt(), FlowTable.decode(in.readBytes()), new ArrayList<>());
    for (int left = flows.table.known(0).size(); left > 0; left--) {
      flows.entries.add(
          new Entry(
              in.readSignedVarLong(),
              new Roster(in.readLongs(), new long[0]),
              Omissions.read(in),
              Outside.NONE));
    }
    if (in.remaining() > 0) {
      flows.entries.replaceAll(one ->
          new Entry(
              one.account,
              new Roster(one.roster.members(), in.readLongs()),
              one.omitted,
              one.outside));
    }
    if (in.remaining() > 0) {
      flows.entries.replaceAll(
          one -> new Entry(one.account, one.roster, one.omitted, Outside.read(in)));
    }
    return flows;
  }
}
