package org.crosscut.bank.round.names;

import java.util.stream.Stream;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;

/**
 * Several lists, of each of which every rank has a stretch, in order of rank.
 *
 * @param first by list, where this rank's stretch begins
 */
public record Stretches(int[] first, int[] lengths) {
  /** {@code own} is this rank's stretch of each list. Collective. */
  public static Stretches of(Team team, int[]... own) {
    int[] all = Collectives.allGather(team, Stream.of(own).mapToInt(list -> list.length).toArray());
    Stretches stretches = new Stretches(new int[own.length], new int[own.length]);
    for (int i = 0; i < all.length; i++) {
      stretches.first[i % own.length] += i / own.length < team.rank() ? all[i] : 0;
      stretches.lengths[i % own.length] += all[i];
    }
    return stretches;
  }
}
