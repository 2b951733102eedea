package org.crosscut.spectral.search;

/**
 * The totals of a set of accounts, by votes and by money.
 *
 * @param size its accounts, with those in chains discounted
 * @param ring whether it is one ring and nothing else
 */
record Body(
    double accounts,
    double size,
    double votes,
    double votesCut,
    double money,
    double moneyCut,
    boolean ring) {
  static final Body EMPTY = new Body(0, 0, 0, 0, 0, 0, false);

  /** The union with another set, given the weights between the two. */
  Body plus(Body other, double votesBetween, double moneyBetween) {
    return new Body(
        accounts + other.accounts,
        size + other.size,
        votes + other.votes,
        votesCut + other.votesCut - 2 * votesBetween,
        money + other.money,
        moneyCut + other.moneyCut - 2 * moneyBetween,
        size == 0 && other.ring);
  }

  /** What is left without a part, given the weights between the part and the rest. */
  Body minus(Body part, double votesBetween, double moneyBetween) {
    return new Body(
        accounts - part.accounts,
        size - part.size,
        votes - part.votes,
        votesCut - part.votesCut + 2 * votesBetween,
        money - part.money,
        moneyCut - part.moneyCut + 2 * moneyBetween,
        false);
  }
}
