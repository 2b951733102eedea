package org.crosscut.protocol.groups;

import java.util.Comparator;

/**
 * A group on the list. Its figures come from the hub's sample.
 *
 * @param cluster the one that has most of its accounts
 * @param clusters how many have any
 * @param keptPercent the mean, over its accounts, of the share of money that stays in the group
 * @param passedPercent of the money inside it, what an account both gets and pays on
 * @param score from 0 to 1, in steps of 0.0001
 */
public record ListedGroup(
    int number,
    int cluster,
    int clusters,
    int accounts,
    int banks,
    int keptPercent,
    int passedPercent,
    Shape shape,
    double score) {
  public static final int FEWEST_ACCOUNTS = 3;
  public static final int MOST_ACCOUNTS = 512;

  public static final Comparator<ListedGroup> BEST_FIRST =
      Comparator.comparingDouble(ListedGroup::score).reversed().thenComparing(ListedGroup::number);

  /**
   * Any group's, listed or not. It is the same at every site, and means nothing in another round.
   */
  public static String id(long clustering, int number) {
    return "G" + clustering + "-" + number;
  }

  public ListedGroup numbered(int other) {
    return new ListedGroup(
        other, cluster, clusters, accounts, banks, keptPercent, passedPercent, shape, score);
  }

  /** Why it is listed. */
  public String reason() {
    String text =
        "%d accounts at %d banks %s. %d%% of their money stays in the group"
            .formatted(accounts, banks, shape.words, keptPercent);
    if (passedPercent >= 10) text += ", and %d%% of that is passed on".formatted(passedPercent);
    return text + (clusters > 1 ? ". They are from %d clusters.".formatted(clusters) : ".");
  }
}
