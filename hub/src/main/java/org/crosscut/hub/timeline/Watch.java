package org.crosscut.hub.timeline;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.crosscut.protocol.control.Outlook;
import org.crosscut.protocol.timeline.Sheet;
import org.crosscut.protocol.timeline.Spell;
import org.crosscut.protocol.timeline.Usage;

/**
 * What the hub's leaders have seen of a round by its heartbeats. That costs no bytes, and is all
 * there is of a bank that gives no sheet.
 *
 * @param untilMillis when it was last seen running
 * @param spareBytes as in the last {@link Outlook} that had them
 */
record Watch(long untilMillis, long spareBytes, Map<Integer, Site> sites) {
  static final Watch NONE = new Watch(0, 0, Map.of());

  private static final int MOST_GLIMPSES = 200;

  /** A longer gap between looks is the leader's own pause, or an election. */
  private static final long LONGEST_LOOK_MILLIS = 1000;

  record Glimpse(String stage, long fromMillis) {}

  /**
   * One site.
   *
   * @param aloneMillis for how long the round waited for it and no other
   * @param silentMillis the longest that its heartbeat was missed
   */
  record Site(List<Glimpse> glimpses, long aloneMillis, long silentMillis) {
    static final Site NONE = new Site(List.of(), 0, 0);
  }

  Watch after(Outlook outlook, long ageMillis) {
    long millis = Math.clamp(ageMillis - untilMillis, 0, LONGEST_LOOK_MILLIS);
    boolean one = outlook.sites().values().stream().filter(Outlook.Site::awaited).count() == 1;
    Map<Integer, Site> next = new TreeMap<>();
    outlook
        .sites()
        .forEach((number, now) -> {
          Site was = sites.getOrDefault(number, Site.NONE);
          next.put(
              number,
              new Site(
                  extend(was.glimpses, Sheet.plain(now.stage()), ageMillis),
                  was.aloneMillis + (one && now.awaited() ? millis : 0),
                  Math.max(was.silentMillis, now.silentMillis())));
        });
    long spare = Objects.requireNonNullElse(outlook.spareBytes(), spareBytes);
    return new Watch(Math.max(ageMillis, untilMillis), spare, next);
  }

  private static List<Glimpse> extend(List<Glimpse> known, String stage, long ageMillis) {
    if (!known.isEmpty() && known.getLast().stage.equals(stage)) return known;
    List<Glimpse> all = new ArrayList<>(known);
    if (all.size() == MOST_GLIMPSES) all.removeLast();
    all.add(new Glimpse(stage, ageMillis));
    return all;
  }

  /**
   * The site's stages, as if it were one machine. Those shorter than a heartbeat may be missing.
   */
  List<Sheet.Stage> stages(int site, String name, boolean published) {
    List<Glimpse> seen = sites.getOrDefault(site, Site.NONE).glimpses;
    Map<String, List<Spell>> spells = new LinkedHashMap<>();
    for (int at = 0; at < seen.size(); at++) {
      long to = at + 1 < seen.size() ? seen.get(at + 1).fromMillis : untilMillis;
      spells
          .computeIfAbsent(seen.get(at).stage, _ -> new ArrayList<>())
          .add(new Spell(seen.get(at).fromMillis, to));
    }
    spells.remove(Outlook.DONE);
    List<Sheet.Stage> stages = new ArrayList<>();
    spells.forEach((stage, all) -> {
      boolean finished = published || !stage.equals(seen.getLast().stage);
      List<Long> ends = finished ? List.of(all.getLast().to()) : List.of();
      stages.add(
          new Sheet.Stage(
              stage, Spell.cover(all), ends, name, finished, all.size(), 0, 0, Usage.NONE));
    });
    return stages;
  }
}
