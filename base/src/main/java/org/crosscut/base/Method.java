package org.crosscut.base;

import java.util.Locale;

/** How the bottom k eigenvectors are found. */
public enum Method {
  /** Rayleigh-Ritz on aggregates of accounts. Its memory follows the edges. */
  MULTILEVEL,
  /**
   * The true eigenvectors, to a checked residual. It is not the default, since it needs n × k
   * numbers of memory. Choose it for a small graph, or as a reference (journal/eigensolver.md).
   */
  TEXTBOOK;

  /** Reads the name that {@link #toString} gives. */
  public static Method parse(String name) {
    for (Method method : values()) {
      if (method.toString().equals(name)) {
        return method;
      }
    }
    throw new IllegalArgumentException("method must be multilevel or textbook, got " + name);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
