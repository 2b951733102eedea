package org.crosscut.site.team;

/**
 * What a round may need at worst, by all that its site has learnt of it. The estimate that ranks
 * teams is of a usual graph. But an operator who is told too little loses another night.
 *
 * @param margin by how much the graph's shape may make the estimate too low
 * @param idBytes the length of all account ids that the site knows
 * @param strangers how many of the site's accounts it has heard of only in this round
 */
public record Headroom(double margin, long idBytes, long strangers) {
  /** As they are read, aligned, sorted into parts and stored. */
  private static final int COPIES_OF_AN_ID = 5;

  /** A stranger's is not known until it has come, and may be the longest that there is. */
  private static final int LONGEST_ID_BYTES = 128;

  /** {@code estimate} has the strangers among its accounts. */
  public Needs over(Needs estimate) {
    long namesBytes = COPIES_OF_AN_ID * (idBytes + LONGEST_ID_BYTES * strangers);
    return new Needs(
        estimate.usefulRanks(),
        estimate.mostRanks(),
        ranks -> (long) (margin * estimate.heapBytes(ranks)) + namesBytes / ranks);
  }
}
