package org.crosscut.ledger;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.rows.Profile;
import org.jspecify.annotations.Nullable;

/**
 * What each source has declared. Any thread may read the profiles. In a checkpoint:
 *
 * <pre>
 * Sources = count:varint (name:string position:varint profile:string){count}
 *           count:varint (name:string disjointFrom:Sources){count}
 *           [count:varint name:string{count}]          once guarded: the numbered ones
 *           [former:string*]                            and each profile's predecessor
 * </pre>
 */
final class Sources {
  /** The number of no source. */
  static final int UNKNOWN = 0;

  /** A profile, and the position at which it was logged. */
  static final class Stored {
    static final Stored NONE = new Stored("{}", 0, "{}");

    private final String json;
    private final long position;
    private final String former;
    private volatile @Nullable Profile profile;

    private Stored(String json, long position, String former) {
      this.former = former;
      this.json = json;
      this.position = position;
    }

    /** The last different one that its source had. */
    Stored former() {
      return new Stored(former, position, former);
    }

    long position() {
      return position;
    }

    /** Only request threads read the JSON, so no profile can stop the log. */
    Profile profile() {
      Profile known = profile;
      if (known == null) {
        known = Terms.profile(json);
        profile = known;
      }
      return known;
    }
  }

  private final Map<String, Stored> profiles = new ConcurrentSkipListMap<>();

  /** By its profile or its latest saved batch, whichever came last. */
  private final Map<String, Set<String>> disjointFrom = new HashMap<>();

  /** Those that have saved a file with no ids, in order. */
  private final List<String> numbered = new ArrayList<>();

  /** What stands for it in its rows' {@link Copies}. Only the apply thread may ask. */
  int numberOf(String name) {
    if (!numbered.contains(name)) numbered.add(name);
    return numbered.indexOf(name) + 1;
  }

  String nameOf(int number) {
    return numbered.get(number - 1);
  }

  Stored get(String name) {
    return profiles.getOrDefault(name, Stored.NONE);
  }

  /** The JSON of each profile. */
  SortedMap<String, String> all() {
    SortedMap<String, String> all = new TreeMap<>();
    profiles.forEach((name, stored) -> all.put(name, stored.json));
    return all;
  }

  void set(Entry.Source source, long position) {
    Stored old = get(source.name());
    profiles.put(
        source.name(),
        new Stored(
            source.profile(), position, old.json.equals(source.profile()) ? old.former : old.json));
    declare(source.name(), source.disjointFrom());
  }

  void declare(String name, Set<String> others) {
    if (others.isEmpty()) {
      disjointFrom.remove(name);
    } else {
      disjointFrom.put(name, others);
    }
  }

  /** Whether either says that it never has a transfer that the other has. */
  boolean areDisjoint(Batch.Sender sender, String other) {
    return !other.equals(sender.source())
        && (sender.disjointFrom().contains(other)
            || disjointFrom.getOrDefault(other, Set.of()).contains(sender.source()));
  }

  void write(ByteWriter out, boolean guarded) {
    out.writeVarInt(profiles.size());
    profiles.forEach((name, stored) ->
        out.writeString(name).writeVarLong(stored.position).writeString(stored.json));
    out.writeVarInt(disjointFrom.size());
    new TreeMap<>(disjointFrom)
        .forEach((name, others) -> Entry.writeSources(out.writeString(name), others));
    if (guarded) {
      out.writeVarInt(numbered.size());
      numbered.forEach(out::writeString);
      profiles.values().forEach(stored -> out.writeString(stored.former));
    }
  }

  /** Fills a new one from a checkpoint. */
  void read(ByteReader in, boolean guarded) {
    for (int left = in.readVarInt(); left > 0; left--) {
      String name = in.readString();
      long position = in.readVarLong();
      String json = in.readString();
      profiles.put(name, new Stored(json, position, json));
    }
    for (int left = in.readVarInt(); left > 0; left--) {
      disjointFrom.put(in.readString(), Entry.readSources(in));
    }
    for (int left = guarded ? in.readVarInt() : 0; left > 0; left--) numbered.add(in.readString());
    if (guarded)
      profiles.replaceAll((_, stored) -> new Stored(stored.json, stored.position, in.readString()));
  }
}
