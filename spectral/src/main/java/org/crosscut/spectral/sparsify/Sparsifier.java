package org.crosscut.spectral.sparsify;

import org.crosscut.graph.Graph;
import org.crosscut.graph.Hashing;
import org.crosscut.graph.Refusal;

/**
 * Thins one bank's <em>share</em>, the pairs that it owns, so that the kept edges of all banks
 * together have the whole graph's Laplacian form to within 1 &plusmn; epsilon.
 *
 * <p>It takes two calls, because banks exchange resistance classes in between: {@link #prepare},
 * then {@link Prepared#classes} for the peers, then {@link Prepared#sample} with the peers' own.
 */
public final class Sparsifier {
  /** The class of an account whose bank can vouch for no route from it to the bank's bulk. */
  public static final byte NO_CLASS = 0;

  /** Rounding alone moves a bridge's weight by up to 9.1%. */
  public static final double MIN_EPSILON = 0.1;

  private Sparsifier() {}

  /**
   * Estimates the share's resistances. Collective.
   *
   * @param share own accounts first, then the ghosts bank by bank; no edge joins two ghosts
   * @param ghostStarts the global id of each bank's first ghost, then the number of ids
   * @throws Refusal on every rank, if epsilon is below {@link #MIN_EPSILON}
   */
  public static Prepared prepare(Graph share, int[] ghostStarts, double epsilon, long seed) {
    if (!(epsilon >= MIN_EPSILON)) {
      throw new Refusal(
          "epsilon must be at least %s, as weights are rounded by up to 9.1%%; got %s"
              .formatted(MIN_EPSILON, epsilon));
    }
    if (ghostStarts[ghostStarts.length - 1] != share.partition().total()) {
      throw new IllegalArgumentException(
          "the ghosts end at %d, but the share has %d vertices"
              .formatted(ghostStarts[ghostStarts.length - 1], share.partition().total()));
    }
    Resistances resistances = Resistances.estimate(share, Hashing.mix(seed, 0));
    return new Prepared(
        share,
        ghostStarts.clone(),
        resistances,
        Budget.of(epsilon, ghostStarts.length - 1),
        Hashing.mix(seed, 1));
  }
}
