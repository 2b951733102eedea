package org.crosscut.site.engine;

/** Hears that a stage of a rank has begun or finished. It must not block. */
@FunctionalInterface
public interface Marks {
  /** {@code cpuMillis} is all that the engine had used by then. */
  void mark(String stage, boolean begins, long agoMillis, long cpuMillis);
}
