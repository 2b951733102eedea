package org.crosscut.upgrade;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.ledger.Load;
import org.crosscut.upgrade.OldEntry.Marks;
import org.crosscut.upgrade.OldEntry.Part;
import org.jspecify.annotations.Nullable;

/**
 * The numbered rows that each load, a file's or a feed's, has saved.
 *
 * <pre>
 * Loads  = count:varint Load{count} Marked                    version 1 has no Marked
 * Load   = id:string note:string beganMillis:zigzag position:varint
 *          count:varint (first:varint last:varint){count}
 * Marked = count:varint (id:string reliesOn:varint){count}
 * </pre>
 */
final class OldLoads {
  static final class Saved {
    /** For the first row of each range, its last. */
    private final NavigableMap<Long, Long> saved = new TreeMap<>();

    /** Of its latest batch. */
    long position;

    private final String note;
    private final long beganMillis;

    private Saved(String note, long beganMillis) {
      this.note = note;
      this.beganMillis = beganMillis;
    }

    private Load named(String id) {
      List<Load.Rows> ranges =
          saved.entrySet().stream()
              .map(rows -> new Load.Rows(rows.getKey(), rows.getValue()))
              .toList();
      return new Load(id, note, beganMillis, position, ranges);
    }

    private long savedOf(Part part) {
      Long from = saved.floorKey(part.first());
      long rows = 0;
      for (var range : saved.tailMap(from == null ? 0 : from, true).entrySet()) {
        if (range.getKey() > part.last()) break;
        long first = Math.max(range.getKey(), part.first());
        rows += Math.max(0, Math.min(range.getValue(), part.last()) - first + 1);
      }
      return rows;
    }

    private void add(long first, long last) {
      Map.Entry<Long, Long> near = saved.floorEntry(last + 1);
      if (near == null || near.getValue() + 1 < first) {
        saved.put(first, last);
      } else {
        saved.remove(near.getKey());
        add(Math.min(first, near.getKey()), Math.max(last, near.getValue()));
      }
    }
  }

  private final Map<String, Saved> loads = new LinkedHashMap<>();

  /** The loads with marks, oldest first, and the position of the load that each relies on. */
  private final SequencedMap<String, Long> marked = new LinkedHashMap<>();

  void read(ByteReader in, int version) {
    for (int left = in.readVarInt(); left > 0; left--) {
      String id = in.readString();
      Saved load = new Saved(in.readString(), in.readSignedVarLong());
      loads.put(id, load);
      load.position = in.readVarLong();
      for (int ranges = in.readVarInt(); ranges > 0; ranges--) {
        load.saved.put(in.readVarLong(), in.readVarLong());
      }
    }
    for (int left = version == 1 ? 0 : in.readVarInt(); left > 0; left--) {
      marked.put(in.readString(), in.readVarLong());
    }
  }

  List<Load> streams() {
    return loads.entrySet().stream().map(load -> load.getValue().named(load.getKey())).toList();
  }

  /** The load that has all of these rows already, if there is one. */
  @Nullable Saved holder(Part part) {
    Saved load = loads.get(part.load());
    return load != null && load.savedOf(part) > part.last() - part.first() ? load : null;
  }

  boolean hasSomeOf(Part part) {
    Saved load = loads.get(part.load());
    return load != null && load.savedOf(part) > 0;
  }

  /** Whether a load may take more rows. One with marks ends for good when another begins. */
  boolean admits(Part part, @Nullable Marks marks) {
    if (marks == null) return !marked.containsKey(part.load());
    String last = marked.isEmpty() ? null : marked.lastEntry().getKey();
    return loads.containsKey(part.load())
        ? part.load().equals(last)
        : marks.basis().equals(last == null ? "" : last + "@" + positionOf(last));
  }

  /** Counts in rows that have no {@link #holder}. */
  void add(Part part, @Nullable Marks marks, long position, OldEntry.Stamp stamp) {
    Saved load =
        loads.computeIfAbsent(part.load(), _ -> new Saved(part.note(), stamp.dateMillis()));
    if (part.last() >= part.first()) load.add(part.first(), part.last());
    load.position = Math.max(load.position, position);
    if (marks != null) marked.putIfAbsent(part.load(), marks.reliesOn());
  }

  /** Forgets the loads that a window has erased, unless a later one relies on them. */
  void forgetBefore(long position) {
    Set<Long> reliedOn = new HashSet<>();
    marked.forEach((id, reliesOn) -> {
      if (reliesOn > 0 && positionOf(id) >= position) reliedOn.add(reliesOn);
    });
    long horizon = reliedOn.stream().reduce(position, Math::min);
    while (!marked.isEmpty() && positionOf(marked.firstEntry().getKey()) < horizon) {
      marked.pollFirstEntry();
    }
    loads
        .entrySet()
        .removeIf(load ->
            load.getValue().position < position
                && !marked.containsKey(load.getKey())
                && !reliedOn.contains(load.getValue().position));
  }

  private long positionOf(String id) {
    return Objects.requireNonNull(loads.get(id)).position;
  }
}
