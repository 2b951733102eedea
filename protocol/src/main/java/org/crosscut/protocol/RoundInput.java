package org.crosscut.protocol;

import java.util.List;

/** What a round was asked, apart from its transfers. Equal inputs ask the same of a graph. */
public record RoundInput(List<?> settings) {
  public static RoundInput of(RoundSpec spec) {
    return new RoundInput(
        List.of(
            spec.k(),
            spec.epsilon(),
            spec.seed(),
            spec.method().toString(),
            spec.groupSize(),
            spec.weights().toString(),
            spec.banks()));
  }

  public static RoundInput of(Manifest made) {
    return new RoundInput(
        List.of(
            made.k(),
            made.epsilon(),
            made.seed(),
            made.method(),
            made.groupSize(),
            made.weights(),
            made.banks()));
  }
}
