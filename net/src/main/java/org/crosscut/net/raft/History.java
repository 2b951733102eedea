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
 * Tenure  = term:varlong first:varlong leader:u64
 * </pre>
 *
 * @param tenures oldest first; the oldest may have begun before its first index
 */
record History(List<Tenure> tenures, long lastIndex, long committedIndex) {
  static final History NONE = new History(List.of(), Position.NONE.index(), Position.NONE.index());

  /** The entry that opens a term does not name its leader. */
  private static final long UNNAMED = 0;

  /** A disk that is behind by more has a lower term than all, and so can only be overwritten. */
  private static final int MOST_TENURES = 1024;

  /** The entries of one term, and the random id of the {@link Leadership} that made them. */
  record Tenure(long term, long firstIndex, long leader) {}

  History with(Entry entry) {
    return with(entry.position(), entry.leader());
  }

  History with(Position position) {
    return with(position, Entry.UNNAMED);
  }

  /** Goes on to that position, unless it is past it. */
  History with(Position position, UUID leaderId) {
    long index = position.index();
    if (index < lastIndex || position.equals(Position.NONE)) return this;
    long term = position.term();
    if (namesLeaderOf(term)) return new History(tenures, index, committedIndex);
    List<Tenure> longer = new ArrayList<>(tenures);
    long firstIndex =
        !tenures.isEmpty() && last().term() == term ? longer.removeLast().firstIndex : index;
    longer.add(new Tenure(term, firstIndex, leaderId.getLeastSignificantBits()));
    // A term whose entries may yet be replaced is still needed.
    while (longer.size() > MOST_TENURES && longer.get(1).firstIndex <= committedIndex)
      longer.removeFirst();
    return new History(List.copyOf(longer), index, committedIndex);
  }

  /** Without the entries from that index on, none of which is committed. */
  History before(long index) {
    return new History(
        tenures.stream().filter(each -> each.firstIndex < index).toList(),
        index - 1,
        committedIndex);
  }

  History committed() {
    return committedTo(lastIndex);
  }

  History committedTo(long index) {
    return new History(tenures, lastIndex, Math.max(committedIndex, Math.min(index, lastIndex)));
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
    return out.writeSignedVarLong(lastIndex).writeSignedVarLong(committedIndex);
  }

  static History read(ByteReader in) {
    List<Tenure> tenures = new ArrayList<>();
    for (int left = in.readVarInt(); left > 0; left--) {
      tenures.add(new Tenure(in.readVarLong(), in.readVarLong(), in.readLong()));
    }
    return new History(List.copyOf(tenures), in.readSignedVarLong(), in.readSignedVarLong());
  }
}
