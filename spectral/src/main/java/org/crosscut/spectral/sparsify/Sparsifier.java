package org.crosscut.spectral.sparsify;

import java.util.List;
import java.util.function.Consumer;
import org.crosscut.base.Refusal;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.jspecify.annotations.Nullable;

/**
 * Thins one bank's <em>share</em>, the pairs that it owns, so that the kept edges of all banks
 * together have the whole graph's Laplacian form to within 1 &plusmn; epsilon.
 *
 * <p>Banks exchange resistance classes on the way: {@link #prepare}, then {@link Prepared#classes}
 * for the peers, {@link Prepared#begin} while those travel, and {@link Sampling#finish} with the
 * peers' own.
 */
public final class Sparsifier {
  /** The class of an account whose bank can vouch for no route from it to the bank's bulk. */
  public static final byte NO_CLASS = 0;

  /** In place of a ghost's bank: one of the bank's own accounts. */
  public static final byte OWN = -1;

  /** Rounding alone moves a bridge's weight by up to 9.1%. */
  public static final double MIN_EPSILON = 0.1;

  private Sparsifier() {}

  /** Estimates the share's resistances, with no early pairs. Collective. */
  public static Prepared prepare(
      Graph share, byte[] ghostBank, int banks, double epsilon, long seed) {
    return prepare(share, ghostBank, banks, epsilon, seed, null);
  }

  /**
   * Estimates the share's resistances. Collective.
   *
   * @param share no edge joins two ghosts
   * @param ghostBank by slot, a ghost's bank, which is below {@code banks}, or else {@link #OWN}
   * @param early is given most pairs that the sample is sure to have, before the slow resistances
   *     are estimated. They are between slots, and their weights mean nothing. It is null on all
   *     ranks or none
   * @throws Refusal on every rank, if epsilon is below {@link #MIN_EPSILON}
   */
  public static Prepared prepare(
      Graph share,
      byte[] ghostBank,
      int banks,
      double epsilon,
      long seed,
      @Nullable Consumer<List<EdgeList>> early) {
    if (!(epsilon >= MIN_EPSILON)) {
      throw new Refusal(
          "epsilon must be at least %s, as weights are rounded by up to 9.1%%; got %s"
              .formatted(MIN_EPSILON, epsilon));
    }
    if (ghostBank.length != share.slots()) {
      throw new IllegalArgumentException(
          "expected the banks of %d slots, got %d".formatted(share.slots(), ghostBank.length));
    }
    return Prepared.of(share, ghostBank, banks, Budget.of(epsilon, banks), seed, early);
  }
}
