package org.crosscut.base;

/** Hears which stage of a long computation has begun. */
@FunctionalInterface
public interface Progress {
  Progress NONE = _ -> {};

  void stage(String name);
}
