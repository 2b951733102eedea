package org.crosscut.hub.groups;

/** How much a group deserves an analyst's time. */
final class Ranking {
  private Ranking() {}

  /** From 0, for one that is never listed, to 1. */
  static double score(Portrait group) {
    return group.kept * Math.sqrt(group.crossing) * (0.3 + 0.7 * group.passed);
  }
}
