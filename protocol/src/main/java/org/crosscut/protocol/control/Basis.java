package org.crosscut.protocol.control;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What an attempt has taken from other sites.
 *
 * @param attempts for each site that it took from, the newest attempt there that has sent all of it
 * @param contradicted the sites that have since sent something else on a topic that it took
 * @param starved whether only another site's message can move it on, and no data has come of late
 */
public record Basis(Map<Integer, Integer> attempts, List<Integer> contradicted, boolean starved) {
  public static final Basis NONE = new Basis(Map.of(), List.of(), false);

  /** Of the attempt that reads these, which are by sender. */
  public static Basis of(Map<Integer, Letters.Use> uses, boolean starved) {
    Map<Integer, Integer> attempts = new TreeMap<>();
    List<Integer> contradicted = new ArrayList<>();
    uses.forEach((site, use) -> {
      use.attempt().ifPresent(number -> attempts.put(site, number));
      if (use.contradicted()) contradicted.add(site);
    });
    return new Basis(attempts, contradicted, starved);
  }

  /** Whether all that was taken has been sent by the attempts that the senders are on now. */
  boolean isCurrent(Attempts current) {
    return attempts.entrySet().stream()
        .allMatch(sender -> sender.getValue() == current.at(sender.getKey()));
  }
}
