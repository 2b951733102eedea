package org.crosscut.protocol.control;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Which attempt at a round each site is on. Numbers count up through the round, whoever gets them.
 *
 * @param since the last attempt that all sites began together; earlier ones' messages are void
 * @param alone the later attempts of the sites that have begun again by themselves
 */
public record Attempts(int since, Map<Integer, Integer> alone) {
  static Attempts together(int number) {
    return new Attempts(number, Map.of());
  }

  /** Stands for those of the newest clustering, where an older log does not list them. */
  static Attempts behind(List<Clustering> clusterings) {
    return together(clusterings.isEmpty() ? 0 : clusterings.getLast().manifest().attempts());
  }

  int at(int site) {
    return alone.getOrDefault(site, since);
  }

  Attempts with(List<Integer> sites, int number) {
    Map<Integer, Integer> later = new TreeMap<>(alone);
    sites.forEach(site -> later.put(site, number));
    return new Attempts(since, later);
  }
}
