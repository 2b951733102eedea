package org.crosscut.base;

import static java.util.Objects.requireNonNull;

/**
 * Lifts the null checks of a hot loop's arrays out of it, when called just before the loop.
 *
 * <p>A node's JIT does not speculate, and so cannot do that by itself. A short loop that keeps them
 * gets no vector instructions, and takes five to eight times as long. See journal/ripples.md.
 */
public final class Hoist {
  private Hoist() {}

  public static void arrays(Object a, Object b) {
    requireNonNull(a);
    requireNonNull(b);
  }

  public static void arrays(Object a, Object b, Object c) {
    arrays(a, b);
    requireNonNull(c);
  }

  public static void arrays(Object a, Object b, Object c, Object d) {
    arrays(a, b);
    arrays(c, d);
  }

  public static void arrays(Object a, Object b, Object c, Object d, Object e) {
    arrays(a, b);
    arrays(c, d, e);
  }
}
