package org.crosscut.net.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Sha256;

/**
 * What tells the disks of releases before 0.4 apart, which have no {@link Lineage}. In one history
 * each name has one value, and in another it has a different one. The names are the terms in the
 * log, whose entries bear the random id of their leader, and the checkpoint's {@link
 * Machine#traits}.
 *
 * <pre>
 * Traits = count:varint (name:string value:string){count}
 * </pre>
 */
record Traits(Map<String, String> values) {
  static final Traits NONE = new Traits(Map.of());

  enum Kinship {
    SAME,
    OTHER,
    /** No name is in both, as when one disk is far older. */
    UNKNOWN
  }

  static Traits of(Path logFolder, Map<String, String> ofCheckpoint) throws IOException {
    Map<String, String> values = new HashMap<>(ofCheckpoint);
    for (Segment segment : LogFiles.segments(logFolder)) {
      segment.forEachIntact(entry -> noteLeader(entry, values));
    }
    return new Traits(Map.copyOf(values));
  }

  private static void noteLeader(Entry entry, Map<String, String> values) {
    if (entry.data() == null) return;
    values.computeIfAbsent(
        "term " + entry.term(), _ -> new Sha256().add(EntryFormat.bytesOf(entry.leader())).hex());
  }

  static Traits union(Collection<Traits> kin) {
    Map<String, String> values = new HashMap<>();
    kin.forEach(each -> values.putAll(each.values));
    return new Traits(Map.copyOf(values));
  }

  /** Two disks with no traits at all have no data in which they could differ. */
  Kinship to(Traits other) {
    List<String> shared = values.keySet().stream().filter(other.values::containsKey).toList();
    if (shared.isEmpty()) return equals(other) ? Kinship.SAME : Kinship.UNKNOWN;
    return shared.stream()
            .allMatch(name -> Objects.equals(values.get(name), other.values.get(name)))
        ? Kinship.SAME
        : Kinship.OTHER;
  }

  ByteWriter write(ByteWriter out) {
    out.writeVarInt(values.size());
    values.forEach((name, value) -> out.writeString(name).writeString(value));
    return out;
  }

  static Traits read(ByteReader in) {
    Map<String, String> values = new HashMap<>();
    for (int left = in.readVarInt(); left > 0; left--) values.put(in.readString(), in.readString());
    return new Traits(Map.copyOf(values));
  }
}
