package org.crosscut.hub.round;

import org.crosscut.base.Method;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.spectral.eigen.SpectralClustering;

/**
 * An estimate of the heap that one of the hub's ranks fills: at the end of the merge, or as it
 * solves. The rows themselves are in files. See journal/compact-hub.md for the measurements.
 */
public final class HubMemory {
  // While it merges: far edges at both ends, near ones at one, and the rows' starts and survey.
  private static final double MERGING_A_FAR_EDGE = 12.3;
  private static final double MERGING_A_NEAR_EDGE = 3.5;
  private static final double MERGING_A_VERTEX = 8;
  private static final double MERGING_A_SLOT = 2;

  // While it solves.
  private static final double SOLVING_A_SLOT = 14;
  private static final double SOLVING_A_VERTEX = 18;

  /** At the first rank, which may join flows meanwhile: 100 bytes a link, by arithmetic. */
  private static final double FLOWS_ANY_VERTEX = 2;

  /** For the sets that have a bit for each vertex of the whole graph. */
  private static final double BYTES_ANY_VERTEX = 0.4;

  /** The threads' scratch space grows with the graph, up to a limit. */
  private static final double SCRATCH_ANY_VERTEX = 8;

  private static final double MOST_SCRATCH = 600e6;

  /** The textbook method has the rows in arrays, with a second set of weights. */
  private static final double TEXTBOOK_AN_EDGE = 24;

  private static final double FILES_AN_EDGE = 12;

  // A sample of a payments graph at the default epsilon.
  private static final double EDGES_A_VERTEX = 4.5;
  private static final double EDGES_A_GHOST = 0.6;
  private static final double FAR_EDGES_A_VERTEX = 0.6;
  private static final double FAR_EDGES_A_GHOST = 1.1;

  /** A sample grows as epsilon falls, until it has about all pairs. */
  private static final double MOST_GROWTH = 3;

  /** Of a payments graph: the other banks that pay an account. */
  private static final double USUAL_GHOSTS_A_VERTEX = 1.3;

  private static final int USUAL_BANKS = 9;

  private HubMemory() {}

  /** Of the accounts that the banks know together. The others are ghosts. */
  public static long usualVertices(long known) {
    return (long) (known / (1 + USUAL_GHOSTS_A_VERTEX));
  }

  /** Before any upload. */
  public static long expectedBytes(double vertices, double ghosts, int ranks) {
    return bytes(
        vertices, ghosts, edges(vertices, ghosts, RoundSpec.DEFAULT_EPSILON), USUAL_BANKS, ranks);
  }

  /** The same for all ranks' temporary files. */
  public static long fileBytes(double vertices, double ghosts) {
    return (long) (FILES_AN_EDGE * edges(vertices, ghosts, RoundSpec.DEFAULT_EPSILON));
  }

  /** From the whole graph's sizes, as the uploads' headers give them. */
  public static long bytes(RoundSpec spec, long vertices, long ghosts, int ranks) {
    double edges = edges((double) vertices, (double) ghosts, spec.epsilon());
    long bytes = bytes((double) vertices, (double) ghosts, edges, spec.banks().size(), ranks);
    return spec.method() == Method.TEXTBOOK
        ? bytes
            + (long) (TEXTBOOK_AN_EDGE * edges / ranks)
            + SpectralClustering.vectorBytes(vertices / ranks, vertices, spec.k())
        : bytes;
  }

  private static double edges(double vertices, double ghosts, double epsilon) {
    double growth = Math.pow(RoundSpec.DEFAULT_EPSILON / epsilon, 2);
    return (EDGES_A_VERTEX * vertices + EDGES_A_GHOST * ghosts)
        * Math.clamp(growth, 1, MOST_GROWTH);
  }

  private static long bytes(double vertices, double ghosts, double edges, int banks, int ranks) {
    int workers = Tiling.workers(ranks);
    double owned = vertices / workers;
    // About one edge is kept for each ghost, and its two entries lead anywhere.
    double halo = (owned - vertices) * Math.expm1(-2 * ghosts / workers / Math.max(1, vertices));
    // The ghosts of each bank that it has rows of are let go before those rows are written.
    double ghostTables = Integer.BYTES * Math.min(ghosts, ghosts / workers + ghosts / banks);
    double farShare =
        (FAR_EDGES_A_VERTEX * vertices + FAR_EDGES_A_GHOST * ghosts)
            / Math.max(1, EDGES_A_VERTEX * vertices + EDGES_A_GHOST * ghosts);
    double anEdge =
        MERGING_A_NEAR_EDGE + Math.min(1, farShare) * (MERGING_A_FAR_EDGE - MERGING_A_NEAR_EDGE);
    double merging =
        anEdge * edges / workers
            + Math.max(ghostTables, MERGING_A_VERTEX * owned + MERGING_A_SLOT * (owned + halo));
    double solving =
        SOLVING_A_SLOT * (owned + halo) + SOLVING_A_VERTEX * owned + FLOWS_ANY_VERTEX * vertices;
    double scratch = Math.min(SCRATCH_ANY_VERTEX * vertices, MOST_SCRATCH);
    return (long) (Math.max(merging + scratch, solving) + BYTES_ANY_VERTEX * vertices);
  }
}
