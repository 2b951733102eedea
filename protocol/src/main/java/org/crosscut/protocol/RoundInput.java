package org.crosscut.protocol;

import java.util.Arrays;
import java.util.List;

/** What one bank's part of a round was made from. Equal inputs ask the same of the same graph. */
public record RoundInput(List<?> settings, List<?> transfers) {
  public static RoundInput of(RoundSpec spec, Manifest.Cut cut) {
    return new RoundInput(
        List.of(
            spec.k(),
            spec.epsilon(),
            spec.seed(),
            spec.method().toString(),
            spec.groupSize(),
            spec.weights().toString()),
        transfers(cut));
  }

  public static RoundInput of(Manifest made, String bank) {
    return new RoundInput(
        List.of(
            made.k(), made.epsilon(), made.seed(), made.method(), made.groupSize(), made.weights()),
        transfers(made.cutOf(bank)));
  }

  /** The position is left out, since every round moves it. */
  private static List<?> transfers(Manifest.Cut cut) {
    return Arrays.asList(cut.transfers(), cut.amount().stripTrailingZeros(), cut.windowStart());
  }
}
