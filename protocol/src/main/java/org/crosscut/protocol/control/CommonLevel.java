package org.crosscut.protocol.control;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The level of the next round: the lowest that any site has logged. The hub that stands by counts,
 * since it copies each outcome. A site that is new, or restored, may bring it down again, which
 * every build that can talk to that site also takes.
 *
 * @param lower the sites that keep it below the publishing hub's own
 */
public record CommonLevel(int level, List<Integer> lower) {
  /** At a site that opens no rounds. */
  public static final CommonLevel UNKNOWN = new CommonLevel(0, List.of());

  /**
   * @param others by site, with 0 for one that has not been heard
   * @param last that of the newest clustering, which a site that has not been heard could take
   */
  static CommonLevel of(int own, SortedMap<Integer, Integer> others, int last) {
    SortedMap<Integer, Integer> below = new TreeMap<>(others);
    below.replaceAll((_, level) -> level == 0 ? last : level);
    below.values().removeIf(level -> level >= own);
    return new CommonLevel(
        below.values().stream().reduce(own, Math::min), List.copyOf(below.keySet()));
  }
}
