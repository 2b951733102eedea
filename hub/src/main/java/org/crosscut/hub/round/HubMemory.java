package org.crosscut.hub.round;

/** An estimate, for choosing a team, of the heap that one of the hub's ranks fills as it solves. */
public final class HubMemory {
  private static final double BYTES_A_VERTEX = 100;
  private static final double BYTES_AN_EDGE = 32;
  private static final double BYTES_A_HALO_VERTEX = 50;
  private static final double HALO_AN_EDGE = 0.55;

  /** For the sets that have a bit for each vertex of the whole graph. */
  private static final double BYTES_ANY_VERTEX = 0.3;

  /** Of a payments graph at the default epsilon. */
  private static final double USUAL_EDGES_A_VERTEX = 5.3;

  /** Of a payments graph: an account is known to its own bank, and to those that pay it. */
  private static final double USUAL_BANKS_AN_ACCOUNT = 2.2;

  private HubMemory() {}

  /** Before any upload, from the accounts that the banks know together. */
  public static long expectedBytes(long known, int ranks) {
    return bytes(known / USUAL_BANKS_AN_ACCOUNT, ranks);
  }

  /** From the number of vertices. */
  public static long bytes(double vertices, int ranks) {
    return bytes(vertices, USUAL_EDGES_A_VERTEX * vertices, ranks);
  }

  /** {@code vertices} and {@code edges} are the whole graph's. */
  private static long bytes(double vertices, double edges, int ranks) {
    double halo = Math.min(HALO_AN_EDGE * edges / ranks, vertices - vertices / ranks);
    return (long)
        ((BYTES_A_VERTEX * vertices + BYTES_AN_EDGE * edges) / ranks
            + BYTES_A_HALO_VERTEX * halo
            + BYTES_ANY_VERTEX * vertices);
  }
}
