package org.crosscut.net.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * Who wrote a disk's entries, those in its checkpoint included. Once most disks have gone back in
 * time, a term can get a second leader and an index a second committed entry, within one {@link
 * Lineage}. Raft sees neither, but two histories that are compared show both.
 *
 * <pre>
 * History = count:varint Tenure{count} last:signed-varlong committed:signed-varlong
 *           count:varint Seating{count}
 * Tenure  = term:varlong first:varlong leader:u64
 * Seating = index:varlong VoterSet
 * </pre>
 *
 * @param tenures oldest first; the oldest may have begun before its first index
 * @param seatings the last two changes of the voters. One begins only once the last is committed.
 */
record History(List<Tenure> tenures, long lastIndex, long committedIndex, List<Seating> seatings) {
  static final History NONE =
      new History(List.of(), Position.NONE.index(), Position.NONE.index(), List.of());

  /** The entry that opens a term does not name its leader. */
  private static final long UNNAMED = 0;

  /** A disk that is behind by more has a lower term than all, and so can only be overwritten. */
  private static final int MOST_TENURES = 1024;

  /** The entries of one term, and the random id of the {@link Leadership} that made them. */
  record Tenure(long term, long firstIndex, long leader) {}

  record Seating(long index, VoterSet voters) {}

  History with(Entry entry) {
    History longer = with(entry.position(), entry.leader());
    VoterSet voters = entry.voters();
    if (voters == null || entry.index() <= lastIndex) return longer;
    Seating next = new Seating(entry.index(), voters);
    return new History(
        longer.tenures,
        longer.lastIndex,
        committedIndex,
        seatings.isEmpty() ? List.of(next) : List.of(seatings.getLast(), next));
  }

  /** The set that holds at the log's end, given one that is known to be committed. */
  VoterSet voters(VoterSet known) {
    return seatings.isEmpty() ? known : known.orLater(seatings.getLast().voters);
  }

  VoterSet committedVoters(VoterSet known) {
    if (seatings.isEmpty() || seatings.getLast().index <= committedIndex) return voters(known);
    return seatings.size() == 1 ? known : known.orLater(seatings.getFirst().voters);
  }

  /** The number of the last set that the log itself has. */
  long votersNumber() {
    return seatings.isEmpty() ? 0 : seatings.getLast().voters.number();
  }

  History with(Position position) {
    return with(position, Entry.UNNAMED);
  }

  /** Goes on to that position, unless it is past it. */
  History with(Position position, UUID leaderId) {
    long index = position.index();
    if (index < lastIndex || position.equals(Position.NONE)) return this;
    long term = position.term();
    if (namesLeaderOf(term)) return new History(tenures, index, committedIndex, seatings);
    List<Tenure> longer = new ArrayList<>(tenures);
    long firstIndex =
        !tenures.isEmpty() && last().term() == term ? longer.removeLast().firstIndex : index;
    longer.add(new Tenure(term, firstIndex, leaderId.getLeastSignificantBits()));
    // A term whose entries may yet be replaced is still needed.
    while (longer.size() > MOST_TENURES && longer.get(1).firstIndex <= committedIndex)
      longer.removeFirst();
    return new History(List.copyOf(longer), index, committedIndex, seatings);
  }

  /** Without the entries from that index on, none of which is committed. */
  History before(long index) {
    return new History(
        tenures.stream().filter(each -> each.firstIndex < index).toList(),
        index - 1,
        committedIndex,
        seatings.stream().filter(each -> each.index < index).toList());
  }

  /** As it was when it ended at that index. */
  History upTo(long index) {
    History shorter = before(index + 1);
    return new History(shorter.tenures, index, Math.min(committedIndex, index), shorter.seatings);
  }

  History committed() {
    return committedTo(lastIndex);
  }

  History committedTo(long index) {
    return new History(
        tenures, lastIndex, Math.max(committedIndex, Math.min(index, lastIndex)), seatings);
  }

  /** Whether that term is the last, and its leader is known. */
  private boolean namesLeaderOf(long term) {
    return !tenures.isEmpty()
        && tenures.getLast().term == term
        && tenures.getLast().leader != UNNAMED;
  }

  Position last() {
    return tenures.isEmpty() ? Position.NONE : new Position(tenures.getLast().term, lastIndex);
  }

  /** Whether a term was held twice, or an index was committed twice. */
  boolean contradicts(History other) {
    return differsAt(Math.min(committedIndex, other.committedIndex), other)
        || tenures.stream()
            .anyMatch(own -> other.tenures.stream().anyMatch(its -> clash(own, other, its)));
  }

  /** No log that could be elected does, within one history. */
  boolean lacksCommittedOf(History other) {
    return lastIndex < other.committedIndex || differsAt(other.committedIndex, other);
  }

  private boolean clash(Tenure own, History other, Tenure its) {
    if (own.term != its.term) return false;
    if (own.leader != its.leader && own.leader != UNNAMED && its.leader != UNNAMED) return true;
    return own.firstIndex != its.firstIndex
        && !own.equals(tenures.getFirst())
        && !its.equals(other.tenures.getFirst());
  }

  private boolean differsAt(long index, History other) {
    return termAt(index)
        .flatMap(own -> other.termAt(index).map(its -> !its.equals(own)))
        .orElse(false);
  }

  /** Empty beyond the last entry, and before the oldest tenure. */
  Optional<Long> termAt(long index) {
    return tenureAt(index).map(Tenure::term);
  }

  long firstIndexOfTermAt(long index) {
    return tenureAt(index).orElseThrow().firstIndex;
  }

  private Optional<Tenure> tenureAt(long index) {
    if (index > lastIndex) return Optional.empty();
    for (Tenure each : tenures.reversed()) {
      if (each.firstIndex <= index) return Optional.of(each);
    }
    return Optional.empty();
  }

  ByteWriter write(ByteWriter out) {
    out.writeVarInt(tenures.size());
    for (Tenure each : tenures) {
      out.writeVarLong(each.term).writeVarLong(each.firstIndex).writeLong(each.leader);
    }
    out.writeSignedVarLong(lastIndex)
        .writeSignedVarLong(committedIndex)
        .writeVarInt(seatings.size());
    seatings.forEach(each -> each.voters.write(out.writeVarLong(each.index)));
    return out;
  }

  static History read(ByteReader in) {
    History plain = readWithoutSeatings(in);
    List<Seating> seatings = new ArrayList<>();
    for (int left = in.readVarInt(); left > 0; left--)
      seatings.add(new Seating(in.readVarLong(), VoterSet.read(in)));
    return new History(plain.tenures, plain.lastIndex, plain.committedIndex, List.copyOf(seatings));
  }

  /** As release 0.4 wrote it. */
  static History readWithoutSeatings(ByteReader in) {
    List<Tenure> tenures = new ArrayList<>();
    for (int left = in.readVarInt(); left > 0; left--) {
      tenures.add(new Tenure(in.readVarLong(), in.readVarLong(), in.readLong()));
    }
    return new History(
        List.copyOf(tenures), in.readSignedVarLong(), in.readSignedVarLong(), List.of());
  }
}
