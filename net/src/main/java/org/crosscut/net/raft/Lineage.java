package org.crosscut.net.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * Which log a disk holds. Raft takes two entries of one term and index to be equal, which is false
 * for another site's log, and for one that went on where an overrule later cut it. So a log gets a
 * random id when it is founded, and another at each overrule, and whenever all voters start at
 * once, since their disks may all be old ones.
 *
 * <pre>
 * Lineage    = count:varint Generation{count} Traits          oldest first
 * Generation = id:string after:Position overruled:u8
 * </pre>
 *
 * @param past those of the entries before the first generation
 */
record Lineage(List<Generation> generations, Traits past) {
  /** Of an empty disk. One that a release before 0.4 wrote has only a past. */
  static final Lineage NONE = new Lineage(List.of(), Traits.NONE);

  /** The entries that follow the position {@code after}. */
  record Generation(String id, Position after, boolean overruled) {}

  /** With a new generation, which no other call can draw again. */
  Lineage continued(Position after, boolean overruled, RandomGenerator random) {
    return with(
        new Generation(
            new UUID(random.nextLong(), random.nextLong()).toString(), after, overruled));
  }

  /** With a new generation, which is the same at all voters that have heard the same nonces. */
  Lineage restarted(Position after, List<Long> nonces) {
    UUID id = UUID.nameUUIDFromBytes((lastId() + after + nonces).getBytes(UTF_8));
    return with(new Generation(id.toString(), after, false));
  }

  private Lineage with(Generation next) {
    List<Generation> longer = new ArrayList<>(generations);
    longer.add(next);
    return new Lineage(List.copyOf(longer), past);
  }

  Lineage withPast(Traits traits) {
    return new Lineage(generations, traits);
  }

  /** Whether this is {@code parent} as {@link #continued} after that position. */
  boolean continues(Lineage parent, Position after) {
    return generations.size() == parent.generations.size() + 1
        && descendsFrom(parent)
        && generations.getLast().after.equals(after);
  }

  /** Without the generations of which a log that ends at {@code last} has no entry. */
  Lineage upTo(Position last) {
    List<Generation> begun =
        generations.stream().takeWhile(each -> !each.after.reaches(last)).toList();
    return begun.isEmpty() ? NONE : new Lineage(begun, past);
  }

  boolean descendsFrom(Lineage other) {
    int count = other.generations.size();
    return generations.size() > count && generations.subList(0, count).equals(other.generations);
  }

  /** Whether a log of the other lineage that ends at {@code last} is an earlier state of this. */
  boolean covers(Lineage other, Position last) {
    return upTo(last).equals(other.upTo(last));
  }

  String firstId() {
    return generations.isEmpty() ? "" : generations.getFirst().id;
  }

  String lastId() {
    return generations.isEmpty() ? "" : generations.getLast().id;
  }

  Optional<String> lastOverrule() {
    return generations.reversed().stream()
        .filter(Generation::overruled)
        .map(Generation::id)
        .findFirst();
  }

  ByteWriter write(ByteWriter out) {
    out.writeVarInt(generations.size());
    for (Generation each : generations) {
      each.after.write(out.writeString(each.id)).writeByte(each.overruled ? 1 : 0);
    }
    return past.write(out);
  }

  static Lineage read(ByteReader in) {
    List<Generation> generations = new ArrayList<>();
    for (int left = in.readVarInt(); left > 0; left--) {
      generations.add(new Generation(in.readString(), Position.read(in), in.readByte() != 0));
    }
    return new Lineage(List.copyOf(generations), Traits.read(in));
  }
}
