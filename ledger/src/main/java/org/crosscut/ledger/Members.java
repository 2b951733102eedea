package org.crosscut.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;

/**
 * The consortium's banks by their permanent numbers, and the number of this one. Stored rows name a
 * bank by its number, in an unsigned byte, and nothing stored depends on how many there are.
 *
 * <pre>
 * Roster = self:u8 count:varint (number:u8 name:string){count}
 * </pre>
 *
 * <p>That is the configured list, which ties a checkpoint to its bank. Later changes are in the
 * log's state for rounds.
 *
 * @param left the banks that are members no more.
 */
record Members(List<String> names, int self, Set<Integer> left) {
  static final int MAX_BANKS = 256;

  Members {
    if (names.size() > MAX_BANKS) {
      throw new IllegalArgumentException("at most " + MAX_BANKS + " banks, got " + names.size());
    }
    Objects.checkIndex(self, names.size());
    names = List.copyOf(names);
    left = Set.copyOf(left);
  }

  Members(List<String> names, int self) {
    this(names, self, Set.of());
  }

  /** Whether both are of the same bank, and each number that both know means the same. */
  boolean agreesWith(Members other) {
    int common = Math.min(names.size(), other.names.size());
    return self == other.self && names.subList(0, common).equals(other.names.subList(0, common));
  }

  /** In one log both numbers only rise, so they tell. */
  boolean areThoseOf(Batch batch) {
    return names.size() == batch.banks() && left.size() == batch.departures();
  }

  Set<String> departed() {
    return left.stream().map(names::get).collect(Collectors.toSet());
  }

  List<String> present() {
    return IntStream.range(0, names.size())
        .filter(bank -> !left.contains(bank))
        .mapToObj(names::get)
        .toList();
  }

  void write(ByteWriter out) {
    out.writeByte(self).writeVarInt(names.size());
    for (int number = 0; number < names.size(); number++) {
      out.writeByte(number).writeString(names.get(number));
    }
  }

  static Members read(ByteReader in) {
    int self = in.readByte();
    List<String> names = new ArrayList<>();
    for (int left = in.readVarInt(); left > 0; left--) {
      int number = in.readByte();
      if (number != names.size()) {
        throw new FormatException(
            "expected bank " + names.size() + " in the roster, found " + number);
      }
      names.add(in.readString());
    }
    return new Members(names, self);
  }

  @Override
  public String toString() {
    return names.get(self) + " of " + names;
  }
}
