package org.crosscut.spectral.search;

import java.util.Arrays;
import org.crosscut.spectral.refine.ClusterTotals;

/**
 * A finished partition on a scale that owes nothing to the search that found it.
 *
 * @param worth the sum of what the {@link Objective} gives whole communities for their size
 * @param weak the clusters, scraps apart, that keep no more of their votes than parts of noise may
 * @param mostlyWeak whether those hold most of the accounts
 */
public record Merit(double worth, int weak, boolean mostlyWeak) {
  /** {@code size} is by cluster: its accounts, with those in chains discounted. */
  public static Merit of(ClusterTotals votes, ClusterTotals money, double[] size, Goal goal) {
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
    Objective objective = new Objective(clusters, goal);
    Body[] sizable =
        Arrays.stream(clusters).filter(c -> !objective.isScrap(c)).toArray(Body[]::new);
    return new Merit(
        Arrays.stream(sizable).mapToDouble(objective::bySize).sum(),
        (int) Arrays.stream(sizable).filter(objective::isChance).count(),
        2 * Arrays.stream(sizable).filter(objective::isChance).mapToDouble(Body::size).sum()
            > Arrays.stream(size).sum());
  }
}
