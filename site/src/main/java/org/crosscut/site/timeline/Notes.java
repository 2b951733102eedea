package org.crosscut.site.timeline;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosscut.protocol.timeline.Spell;
import org.crosscut.site.timeline.Page.Reading;

/** A {@link Page} that is being written. Its size is bounded, however long the round. */
final class Notes {
  static final int MOST_READINGS = 256;
  private static final int MOST_STAGES = 100;

  /** Spans of one name that overlap count as one. */
  private static final class Track {
    List<Spell> spells = List.of();
    int open;
    long openedMillis;
    long openedCpuMillis;
    int runs;
    long cpuMillis;
    boolean finished;
    boolean broke;
  }

  private final Map<String, Track> tracks = new LinkedHashMap<>();
  private List<Reading> readings = new ArrayList<>();
  private long spacingMillis;

  /** {@code cpuMillis} is what the engine has used since it started. */
  synchronized void begin(String stage, long atMillis, long cpuMillis) {
    if (tracks.size() == MOST_STAGES && !tracks.containsKey(stage)) return;
    Track track = tracks.computeIfAbsent(stage, _ -> new Track());
    if (track.open++ > 0) return;
    track.runs++;
    track.openedMillis = atMillis;
    track.openedCpuMillis = cpuMillis;
  }

  synchronized void end(String stage, long atMillis, long cpuMillis, boolean finished) {
    Track track = tracks.get(stage);
    if (track == null || track.open == 0) return;
    track.broke |= !finished;
    if (--track.open > 0) return;
    track.spells = spellsUntil(track, atMillis);
    track.cpuMillis += Math.max(0, cpuMillis - track.openedCpuMillis);
    track.finished = finished;
  }

  private static List<Spell> spellsUntil(Track track, long atMillis) {
    List<Spell> all = new ArrayList<>(track.spells);
    all.add(new Spell(track.openedMillis, Math.max(track.openedMillis, atMillis)));
    return Spell.cover(all);
  }

  /** The newest is always kept. The others grow sparser as the round goes on. */
  synchronized void add(Reading reading) {
    int last = readings.size() - 1;
    if (last > 0
        && readings.get(last).atMillis() - readings.get(last - 1).atMillis() < spacingMillis) {
      readings.removeLast();
    }
    if (readings.size() == MOST_READINGS) {
      spacingMillis = 2 * (reading.atMillis() - readings.getFirst().atMillis()) / MOST_READINGS;
      readings =
          new ArrayList<>(
              IntStream.range(0, MOST_READINGS / 2).mapToObj(at -> readings.get(2 * at)).toList());
    }
    readings.add(reading);
  }

  synchronized List<Reading> readings() {
    return List.copyOf(readings);
  }

  /** Stages that go on are given up to now. */
  synchronized List<Page.Track> tracks(long nowMillis, long cpuMillis) {
    List<Page.Track> all = new ArrayList<>();
    tracks.forEach((name, track) -> {
      boolean open = track.open > 0;
      all.add(
          new Page.Track(
              name,
              open ? spellsUntil(track, nowMillis) : track.spells,
              track.runs,
              track.finished && !open,
              track.broke || open,
              track.cpuMillis + (open ? Math.max(0, cpuMillis - track.openedCpuMillis) : 0)));
    });
    return all;
  }
}
