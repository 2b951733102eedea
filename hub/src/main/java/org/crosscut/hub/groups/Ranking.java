package org.crosscut.hub.groups;

/**
 * How much a group deserves an analyst's time. journal/small-groups.md has each factor's effect.
 */
final class Ranking {
  private Ranking() {}

  /** From 0, for one that is never listed, to 1. */
  static double score(Portrait group) {
    double closed = Math.clamp((group.kept - 0.3) / 0.45, 0, 1);
    double broad = 1 - 2 / (1 + Math.min(group.links + 1, group.members.length));
    return closed
        * closed
        * broad
        * Math.sqrt(group.crossing)
        * group.evenness
        * (1 - 0.7 * group.mutual)
        * (0.6 + 0.4 * group.passed)
        * (0.7 + 0.3 * group.astray);
  }
}
