package org.crosscut.spectral.search;

import java.util.Arrays;
import org.crosscut.spectral.refine.ClusterTotals;

/**
 * A finished partition on a scale that owes nothing to the search that found it.
 *
 * @param worth the sum of what the {@link Objective} gives whole communities for their size
 * @param weak the clusters, scraps apart, that keep no more of their votes than a cut through noise
 * @param clearness the least that one of them keeps, as a multiple of what such a cut does
 */
public record Merit(double worth, int weak, double clearness) {
  /** {@code size} is by cluster: its accounts, with those in chains discounted. */
  public static Merit of(
      ClusterTotals votes, ClusterTotals money, double[] size, double noiseRetention) {
    Body[] clusters = new Body[size.length];
    Arrays.setAll(
        clusters,
        c ->
            new Body(
                money.accounts(c),
                size[c],
                votes.volume(c),
                votes.cut(c),
                money.volume(c),
                money.cut(c),
                false));
    Objective objective =
        new Objective(clusters, new Goal(size.length, noiseRetention, Goal.Cut.WHOLE));
    Body[] sizable =
        Arrays.stream(clusters).filter(c -> !objective.isScrap(c)).toArray(Body[]::new);
    return new Merit(
        Arrays.stream(sizable).mapToDouble(objective::bySize).sum(),
        (int) Arrays.stream(sizable).filter(objective::isWeak).count(),
        Arrays.stream(sizable).mapToDouble(objective::votesRetention).min().orElse(0)
            / noiseRetention);
  }
}
