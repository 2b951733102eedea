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
 * For each booking day, the {@link Way}s and sources by which its owned rows were named. In a
 * checkpoint:
 *
 * <pre>
 * Ways = count:varint Use{count} feeds:Sources hasOutside:u8
 * Use  = day:zigzag way:string source:string rows:varint lowest:varint highest:varint lastBin:varint
 * </pre>
 */
final class Ways {
  /**
   * The rows that one source has saved in one way for one day.
   *
   * @param lowest of the {@linkplain Extent#arrival arrivals} of their accounts, and {@code
   *     highest} likewise
   */
  record Use(int day, Way way, String source, long rows, long lowest, long highest, int lastBin) {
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
          day, way, source, rows, mixed ? 0 : low, mixed ? before.size() - 1L : high, lastBin);
    }

    private Use plus(Use more) {
      return new Use(
          day,
          way,
          source,
          rows + more.rows,
          Math.min(lowest, more.lowest),
          Math.max(highest, more.highest),
          Math.max(lastBin, more.lastBin));
    }
  }

  private final Map<Integer, List<Use>> byDay = new TreeMap<>();

  /** "SOURCE WAY" for each way in which a source has sent batches that were no file's. */
  private final Set<String> feeds = new TreeSet<>();

  private boolean hasOutside;

  List<Use> on(int day) {
    return byDay.getOrDefault(day, List.of());
  }

  List<Use> all() {
    return byDay.values().stream().flatMap(List::stream).toList();
  }

  long rows(int day, Way way) {
    return on(day).stream().filter(use -> use.way.equals(way)).mapToLong(Use::rows).sum();
  }

  void add(Use more) {
    List<Use> uses = byDay.computeIfAbsent(more.day, _ -> new ArrayList<>());
    for (int at = 0; at < uses.size(); at++) {
      Use use = uses.get(at);
      if (use.way.equals(more.way) && use.source.equals(more.source)) {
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
        || feeds.contains(source + " " + Way.EARLIER_RELEASE.name());
  }

  void addOutside() {
    hasOutside = true;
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

  void write(ByteWriter out) {
    List<Use> uses = all();
    out.writeVarInt(uses.size());
    for (Use use : uses) {
      out.writeSignedVarLong(use.day).writeString(use.way.name()).writeString(use.source);
      out.writeVarLong(use.rows).writeVarLong(use.lowest).writeVarLong(use.highest);
      out.writeVarInt(use.lastBin);
    }
    Entry.writeSources(out, feeds).writeBoolean(hasOutside);
  }

  /** Fills a new one from a checkpoint. */
  void read(ByteReader in) {
    for (int left = in.readVarInt(); left > 0; left--) {
      add(
          new Use(
              (int) in.readSignedVarLong(),
              new Way(in.readString()),
              in.readString(),
              in.readVarLong(),
              in.readVarLong(),
              in.readVarLong(),
              in.readVarInt()));
    }
    feeds.addAll(Entry.readSources(in));
    hasOutside = in.readBoolean();
  }
}
