package org.crosscut.site.team;

/** How much of a round's work a stage leaves to be done, which decides what trouble is worth. */
public enum Phase {
  /**
   * A team that loses a node is better dealt out anew. Nothing that it has sent depends on its
   * size.
   */
  EARLY,
  MIDDLE,
  /** Even a seat that crawls ends sooner than another could. */
  LAST
}
