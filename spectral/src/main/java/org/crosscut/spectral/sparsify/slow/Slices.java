package org.crosscut.spectral.sparsify.slow;

import java.util.Arrays;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;

/**
 * Combines the ranks' arrays a slice at a time, so that no message or copy is large. Collective.
 */
final class Slices {
  private static final int LENGTH = 1 << 21;

  private Slices() {}

  static void maxInPlace(Team team, long[] values) {
    for (int from = 0; team.size() > 1 && from < values.length; from += LENGTH) {
      long[] slice = Arrays.copyOfRange(values, from, Math.min(values.length, from + LENGTH));
      System.arraycopy(Collectives.reduce(team, slice, Math::max), 0, values, from, slice.length);
    }
  }

  static void sumInPlace(Team team, double[] values) {
    for (int from = 0; team.size() > 1 && from < values.length; from += LENGTH) {
      double[] slice = Arrays.copyOfRange(values, from, Math.min(values.length, from + LENGTH));
      System.arraycopy(Collectives.sum(team, slice), 0, values, from, slice.length);
    }
  }
}
