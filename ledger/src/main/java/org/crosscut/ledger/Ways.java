package org.crosscut.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.store.Extent;

/**
 * For each booking day, the {@link Way}s and sources by which its rows, but for mirrors, were
 * named. In a checkpoint:
 *
 * <pre>
 * Ways = count:varint Use{count} feeds:Sources hasOutside:u8 [hasEarlyOutside:u8]
 * Use  = day:zigzag way:string source:string rows:varint lowest:varint highest:varint lastBin:varint
 *        [outsideOf:varint early:u8]                          both parts once it is guarded
 * </pre>
 */
final class Ways {
  /**
   * The rows that one source has saved in one way for one day.
   *
   * @param lowest of the {@linkplain Extent#arrival arrivals} of their accounts, and {@code
   *     highest} likewise
   * @param outsideOf 0 for owned rows. For payments with non-members, how many banks had joined
   *     when the first was saved.
   * @param early whether any was saved before the guards, when only owned rows were recorded here
   */
  record Use(
      int day,
      Way way,
      String source,
      long rows,
      long lowest,
      long highest,
      int lastBin,
      int outsideOf,
      boolean early) {
    boolean isOutside() {
      return outsideOf > 0;
    }

    private boolean isOf(Way itsWay, String itsSource, boolean outside) {
      return way.equals(itsWay) && source.equals(itsSource) && isOutside() == outside;
    }

    private Use withRows(long newRows) {
      return new Use(day, way, source, newRows, lowest, highest, lastBin, outsideOf, early);
    }

    /** This tells apart unrelated sources. */
    boolean mayHave(long arrival) {
      return arrival >= lowest && arrival <= highest;
    }

    /** After a sweep, an arrival is a number. Those from either side of the last one are mixed. */
    private Use swept(Extent before) {
      long low = before.number(lowest);
      long high = before.number(highest);
      boolean mixed = high - low != highest - lowest;
      return new Use(
          day,
          way,
          source,
          rows,
          mixed ? 0 : low,
          mixed ? before.size() - 1L : high,
          lastBin,
          outsideOf,
          early);
    }

    private Use plus(Use more) {
      return new Use(
          day,
          way,
          source,
          rows + more.rows,
          Math.min(lowest, more.lowest),
          Math.max(highest, more.highest),
          Math.max(lastBin, more.lastBin),
          Math.min(outsideOf, more.outsideOf),
          early || more.early);
    }
  }

  private final Map<Integer, List<Use>> byDay = new TreeMap<>();

  /** "SOURCE WAY" for each way in which a source has sent batches that were no file's. */
  private final Set<String> feeds = new TreeSet<>();

  private boolean hasOutside;
  private volatile boolean hasEarlyOutside;

  List<Use> on(int day) {
    return byDay.getOrDefault(day, List.of());
  }

  List<Use> all() {
    return byDay.values().stream().flatMap(List::stream).toList();
  }

  /** Some rows are no longer saved as they were. */
  void subtract(int day, Way way, String source, boolean outside, long rows) {
    List<Use> uses = byDay.get(day);
    if (uses == null) return;
    uses.replaceAll(
        use -> use.isOf(way, source, outside) ? use.withRows(Math.max(0, use.rows - rows)) : use);
  }

  /** Erased rows are not among those that a file is compared with. */
  void discount(IntPredicate isErased) {
    byDay
        .values()
        .forEach(
            uses -> uses.replaceAll(use -> isErased.test(use.lastBin) ? use.withRows(0) : use));
  }

  void add(Use more) {
    List<Use> uses = byDay.computeIfAbsent(more.day, _ -> new ArrayList<>());
    for (int at = 0; at < uses.size(); at++) {
      Use use = uses.get(at);
      if (use.isOf(more.way, more.source, more.isOutside())) {
        uses.set(at, use.plus(more));
        return;
      }
    }
    uses.add(more);
  }

  void addFeed(String source, Way way) {
    feeds.add(source + " " + way.name());
  }

  /** Nothing is known of how feeds named their rows under an earlier release, so any way goes. */
  boolean goesOnAsBefore(String source, Way way) {
    return feeds.contains(source + " " + way.name())
        || feeds.contains(source + " " + way.plain().name())
        || feeds.contains(source + " " + Way.EARLIER_RELEASE.name());
  }

  void addOutside(boolean guarded) {
    hasOutside = true;
    hasEarlyOutside |= !guarded;
  }

  /** Whether some payments with non-members are in no {@link Use}. Any thread may ask. */
  boolean hasEarlyOutside() {
    return hasEarlyOutside;
  }

  /** Whether any payment with a non-member was ever saved. */
  boolean hasOutside() {
    return hasOutside;
  }

  /** Rows that have left the graph for good stand in nobody's way. */
  void forget(IntPredicate isGone) {
    byDay.values().forEach(uses -> uses.removeIf(use -> isGone.test(use.lastBin)));
    byDay.values().removeIf(List::isEmpty);
  }

  void sweep(Extent before) {
    byDay.values().forEach(uses -> uses.replaceAll(use -> use.swept(before)));
  }

  void write(ByteWriter out, boolean guarded) {
    List<Use> uses = all();
    out.writeVarInt(uses.size());
    for (Use use : uses) {
      out.writeSignedVarLong(use.day).writeString(use.way.name()).writeString(use.source);
      out.writeVarLong(use.rows).writeVarLong(use.lowest).writeVarLong(use.highest);
      out.writeVarInt(use.lastBin);
      if (guarded) out.writeVarInt(use.outsideOf).writeBoolean(use.early);
    }
    Entry.writeSources(out, feeds).writeBoolean(hasOutside);
    if (guarded) out.writeBoolean(hasEarlyOutside);
  }

  /** Fills a new one from a checkpoint. */
  void read(ByteReader in, boolean guarded) {
    for (int left = in.readVarInt(); left > 0; left--) {
      add(
          new Use(
              (int) in.readSignedVarLong(),
              new Way(in.readString()),
              in.readString(),
              in.readVarLong(),
              in.readVarLong(),
              in.readVarLong(),
              in.readVarInt(),
              guarded ? in.readVarInt() : 0,
              !guarded || in.readBoolean()));
    }
    feeds.addAll(Entry.readSources(in));
    hasOutside = in.readBoolean();
    hasEarlyOutside = guarded ? in.readBoolean() : hasOutside;
  }
}
