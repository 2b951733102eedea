package org.crosscut.base;

/** Hears which stage of a long computation has begun. */
@FunctionalInterface
public interface Progress {
  Progress NONE = _ -> {};

  void stage(String name);

  /**
   * Says what heap this rank will need at its peak, by sizes that it has just learnt. If it runs
   * out, the operator is told to provide the most that it has said.
   */
  default void expect(long heapBytes) {}
}
