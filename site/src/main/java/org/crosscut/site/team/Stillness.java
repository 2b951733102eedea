package org.crosscut.site.team;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The watch on progress: what follows when a seat's {@link Motion} stops, whatever the cause. First
 * it is in {@link Trouble}, then its round counts as stalled, and in the end that is refused.
 */
public final class Stillness {
  /** This much sets a spare to work. A slow disk or a few lost packets take less. */
  static final long SUSPECT_MILLIS = 10_000;

  /** This much fails the status, and ends a team that another could replace. */
  public static final long STALLED_MILLIS = 30_000;

  /** This much ends a team that nothing could replace. */
  public static final long HOPELESS_MILLIS = 180_000;

  private Stillness() {}

  /** The first seat of a rank none of whose seats has moved for so long. */
  static Optional<Host> lasting(List<List<Host>> byRank, long millis, long nowMillis) {
    return byRank.stream()
        .filter(seats -> !seats.isEmpty())
        .filter(seats -> seats.stream().allMatch(host -> host.stillMillis(nowMillis) >= millis))
        .map(List::getFirst)
        .max(Comparator.comparingLong(host -> host.stillMillis(nowMillis)));
  }
}
