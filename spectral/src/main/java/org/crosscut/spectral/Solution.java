package org.crosscut.spectral;

import java.util.Locale;
import java.util.Optional;

/**
 * One rank's part of a clustering.
 *
 * @param label by slot: a cluster from 0 to k - 1, or k plus an island's number
 * @param islands the number of islands in the whole graph
 * @param weakClusters those that the default method cannot tell from a cut through noise
 * @param mostlyWeak whether those hold most of the accounts
 * @param sketched whether its first draft was so doubtful that it made one from a spectral sketch
 */
@SuppressWarnings("ArrayRecordComponent")
public record Solution(
    int[] label, int islands, int weakClusters, boolean mostlyWeak, boolean sketched) {
  /** A solution that was not tested. */
  public Solution(int[] label, int islands) {
    this(label, islands, 0, false, false);
  }

  /** What to tell the user, if the clusters may be no more than cuts through noise. */
  public Optional<String> warning(int k) {
    String text =
        "These clusters may be noise: %,d of the %,d, which hold most accounts, are no better than"
            + " cuts through random payments. Try a smaller k, more days of transfers, or in a"
            + " round a smaller epsilon.";
    return mostlyWeak
        ? Optional.of(String.format(Locale.ROOT, text, weakClusters, k))
        : Optional.empty();
  }

  public Solution relabelled(int[] other) {
    return new Solution(other, islands, weakClusters, mostlyWeak, sketched);
  }
}
