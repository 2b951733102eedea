package org.crosscut.protocol.flows;

import java.util.List;
import java.util.Locale;

/**
 * The lists of flows, in the order of their ranks. Stored outcomes depend on that order.
 *
 * <p>A score is roughly the logarithm of how much likelier laundering makes what it scores. Scores
 * travel as whole <em>points</em>.
 */
public enum FlowList {
  /** Payments that are unusual for accounts of their kind. */
  MAIN,
  /** Among the accounts with most turnover, for which no single payment is unusual. */
  BUSY,
  /**
   * Around the accounts that a bank watches, however they score. Only that bank has them, except in
   * outcomes from before {@link org.crosscut.base.Levels#GUARDS}.
   */
  WATCHED;

  /** Those that the hub makes. */
  public static final List<FlowList> SHARED = List.of(MAIN, BUSY);

  public static final int POINTS_A_UNIT = 4;

  /** As in {@code main}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
