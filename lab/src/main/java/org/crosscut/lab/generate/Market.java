package org.crosscut.lab.generate;

/**
 * The ways in which a real consortium is less tidy than equal banks with their own communities.
 *
 * @param zipf the i-th bank's size follows i to the minus this; 0 makes them equal
 * @param freeChoice the share of accounts whose bank is independent of their community
 * @param merchants accounts of no cluster, which customers of all banks pay
 * @param busyPairs pairs that pay each other small sums all day
 * @param churn the share of accounts that close each night. A new one takes the place of each.
 */
public record Market(double zipf, double freeChoice, int merchants, int busyPairs, double churn) {
  public static final Market TIDY = new Market(0, 0, 0, 0, 0);

  public Market {
    Payments.require(zipf >= 0 && zipf <= 4, "the Zipf exponent must be from 0 to 4, got " + zipf);
    Payments.require(
        freeChoice >= 0 && freeChoice <= 1, "free choice must be from 0 to 1, got " + freeChoice);
    Payments.require(merchants >= 0, "the number of merchants cannot be " + merchants);
    Payments.require(busyPairs >= 0, "the number of busy pairs cannot be " + busyPairs);
    Payments.require(churn >= 0 && churn <= 1, "churn must be from 0 to 1, got " + churn);
  }
}
