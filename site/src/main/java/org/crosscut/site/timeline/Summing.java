package org.crosscut.site.timeline;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.crosscut.protocol.timeline.Sheet;
import org.crosscut.protocol.timeline.Spell;
import org.crosscut.protocol.timeline.Usage;

/** Makes a site's sheet of its nodes' pages. */
final class Summing {
  private static final long WINDOW_MILLIS = 500;
  private static final double PLATEAU = 0.85;

  /** Heartbeats have a steady rate too. */
  private static final long LEAST_WINDOW_BYTES = 32 << 10;

  /** A page, and what to add to its times for the gatherer's. */
  record Copy(Page page, long shiftMillis) {
    long growth(Spell during, ToLongFunction<Page.Reading> total) {
      return page.growth(during.shifted(-shiftMillis), total);
    }
  }

  private record Part(String node, Page.Track track, List<Spell> spells) {
    long end() {
      return spells.getLast().to();
    }
  }

  private final List<Copy> copies;
  private final Spell whole;

  /** There must be a copy. */
  Summing(Collection<Copy> copies) {
    this.copies = List.copyOf(copies);
    long from = Long.MAX_VALUE;
    long to = Long.MIN_VALUE;
    for (Copy copy : copies) {
      from = Math.min(from, copy.page.beganMillis() + copy.shiftMillis);
      to = Math.max(to, copy.page.readings().getLast().atMillis() + copy.shiftMillis);
    }
    whole = new Spell(from, to);
  }

  /** The sheet's times count from here. */
  long originMillis() {
    return whole.from();
  }

  Sheet sheet(boolean settled) {
    Map<String, Integer> cores = new TreeMap<>();
    Map<String, List<Part>> parts = new LinkedHashMap<>();
    Map<Integer, Sheet.Upload> uploads = new TreeMap<>();
    for (Copy copy : copies) {
      cores.put(copy.page.node(), copy.page.cores());
      for (Page.Track track : copy.page.tracks()) {
        List<Spell> spells =
            track.spells().stream().map(it -> it.shifted(copy.shiftMillis)).toList();
        parts
            .computeIfAbsent(track.name(), _ -> new ArrayList<>())
            .add(new Part(copy.page.node(), track, spells));
      }
      for (int bank : copy.page.readings().getLast().received().keySet()) {
        uploads.computeIfAbsent(bank, this::upload);
      }
    }
    List<Sheet.Stage> stages =
        parts.values().stream()
            .map(this::stage)
            .sorted(comparingLong(Sheet.Stage::beganMillis))
            .toList();
    int allCores = cores.values().stream().mapToInt(Integer::intValue).sum();
    return new Sheet(cores.size(), allCores, usage(List.of(whole)), stages, uploads, settled)
        .shifted(-whole.from());
  }

  private Sheet.Stage stage(List<Part> parts) {
    List<Spell> spells = Spell.cover(parts.stream().flatMap(part -> part.spells.stream()).toList());
    Part last = parts.stream().max(comparingLong(Part::end)).orElseThrow();
    Map<String, Long> ends =
        parts.stream()
            .filter(part -> part.track.finished())
            .collect(Collectors.toMap(Part::node, Part::end, Math::max));
    return new Sheet.Stage(
        last.track.name(),
        spells,
        ends.values().stream().sorted().toList(),
        last.node,
        last.track.finished(),
        parts.stream().mapToInt(part -> part.track.runs()).max().orElseThrow(),
        (int) parts.stream().filter(part -> part.track.broke()).count(),
        parts.stream().mapToLong(part -> part.track.cpuMillis()).sum(),
        usage(spells));
  }

  private Usage usage(List<Spell> spells) {
    return Usage.of(
        use -> spells.stream().mapToLong(spell -> growth(spell, at -> at.usage().of(use))).sum());
  }

  /**
   * The hub's voters share an upload, so the link's rate is that of their sum. The best windows may
   * be readers that catch up, so it is the best after the first that the next bears out. Those that
   * are passed over must be the smaller part of the upload.
   */
  private Sheet.Upload upload(int bank) {
    ToLongFunction<Page.Reading> total = at -> at.received().getOrDefault(bank, 0L);
    long window = Math.max(WINDOW_MILLIS, 2 * (whole.to() - whole.from()) / Notes.MOST_READINGS);
    long[] best =
        LongStream.iterate(whole.from(), from -> from + window)
            .limit(3 + (whole.to() - whole.from()) / window)
            .mapToObj(from -> growth(new Spell(from, from + window), total))
            .sorted(Comparator.reverseOrder())
            .mapToLong(Long::longValue)
            .toArray();
    long bytes = growth(whole, total);
    long passedOver = 0;
    for (int at = 1; at + 1 < best.length && 2 * passedOver <= bytes; at++) {
      if (best[at + 1] >= Math.max(LEAST_WINDOW_BYTES, PLATEAU * best[at])) {
        return new Sheet.Upload(bytes, best[at] * 1000 / window);
      }
      passedOver += best[at] + (at == 1 ? best[0] : 0);
    }
    return new Sheet.Upload(bytes, 0);
  }

  private long growth(Spell during, ToLongFunction<Page.Reading> total) {
    return copies.stream().mapToLong(copy -> copy.growth(during, total)).sum();
  }
}
