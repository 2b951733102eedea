package org.crosscut.base;

/** Hears which stage of a long computation has begun. */
@FunctionalInterface
public interface Progress {
  Progress NONE = _ -> {};

  /** Work that goes on beside the stages, until it is closed. */
  @FunctionalInterface
  interface Span extends AutoCloseable {
    @Override
    void close();
  }

  /** Ends the one before. The name reaches the hub, so it must not depend on the data. */
  void stage(String name);

  /** For the timeline only. Any thread may begin one, and any number may overlap. */
  default Span span(String name) {
    return () -> {};
  }

  /**
   * Says what heap this rank will need at its peak, by sizes that it has just learnt. If it runs
   * out, the operator is told to provide the most that it has said.
   */
  default void expect(long heapBytes) {}
}
