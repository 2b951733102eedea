package org.crosscut.bank.round.build;

import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;

/** Which ranks of a bank's team hold edges. */
public final class Workers {
  private static final int RANKS_TO_SPARE_ONE = 6;

  private Workers() {}

  /** In a large team rank 0 holds none: it deals with names, and every step would wait for it. */
  static int first(Team team) {
    return team.size() >= RANKS_TO_SPARE_ONE ? 1 : 0;
  }

  /** Ranges of about equal length for the ranks that hold edges. */
  public static Partition deal(int total, Team team) {
    return Partition.evenFrom(first(team), total, team.size());
  }
}
