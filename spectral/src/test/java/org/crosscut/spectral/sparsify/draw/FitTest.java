package org.crosscut.spectral.sparsify.draw;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.Graphs;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.spectral.sparsify.Budget;
import org.crosscut.spectral.sparsify.Previews;
import org.crosscut.spectral.sparsify.boundary.CrossBankBound;
import org.crosscut.spectral.sparsify.boundary.Crossing;
import org.crosscut.spectral.sparsify.boundary.Peers;
import org.crosscut.spectral.sparsify.rows.Degrees;
import org.crosscut.spectral.sparsify.slow.Forework;
import org.crosscut.spectral.sparsify.slow.SlowResistances;
import org.junit.jupiter.api.Test;

class FitTest {
  private static final int OWN = 20_000;
  private static final int VERTICES = 60_000;
  private static final Budget BUDGET = Budget.of(0.5, 2);

  /** Each ghost's bank holds it about as well as this one holds its own accounts. */
  private static final class Vouching implements Peers {
    @Override
    public int banks() {
      return 2;
    }

    @Override
    public int self() {
      return 0;
    }

    @Override
    public byte[] ghostBank() {
      return filled(VERTICES - OWN, 1);
    }

    @Override
    public int rows() {
      return OWN;
    }

    @Override
    public int[] paid(int peer) {
      return new int[0];
    }

    @Override
    public byte[][] swapSupport(byte[] byVertex) {
      return new byte[2][0];
    }

    @Override
    public byte[] swapClasses(byte[] byRow) {
      return filled(VERTICES, Crossing.octaveAbove(1 / 100f));
    }

    private static byte[] filled(int size, int value) {
      byte[] bytes = new byte[size];
      Arrays.fill(bytes, (byte) value);
      return bytes;
    }
  }

  @Test
  void payersHeapNoWeightOnAGhostAndTheBoundaryKeepsItsOwn() {
    try (Pairs share = Graphs.pairsOf(Team.SOLO, OWN, VERTICES, 6_000, List.of(payments()))) {
      Forework begun = new Forework(share, 1);
      Degrees degrees = begun.finishDegrees();
      char[] local = LocalResistances.of(share, degrees);
      SlowResistances slow = SlowResistances.estimate(share, begun, local);
      Ends ends = Ends.of(share, slow, local, new Vouching(), BUDGET, degrees.parts());
      CrossBankBound bound = ends.bound();
      try (Draw draw = new Draw(share, ends, 1)) {
        draw.begin(Previews.IGNORED);
        double[] exact = ofGhosts(share);
        double[] kept;
        try (Pairs fitted = draw.fit()) {
          kept = ofGhosts(fitted);
        }
        double worst =
            IntStream.range(OWN, VERTICES)
                .mapToDouble(v -> (kept[v] - exact[v]) / (exact[v] + bound.ground(v)))
                .max()
                .orElseThrow();
        assertTrue(worst < 0.68 * BUDGET.limit(), "a ghost has gained " + worst);
        assertEquals(1, Arrays.stream(kept).sum() / Arrays.stream(exact).sum(), 0.02);
      }
    }
  }

  private static double[] ofGhosts(Pairs pairs) {
    double[] degree = new double[VERTICES];
    for (EdgeList edges : Graphs.edgesOf(pairs)) {
      for (int i = 0; i < edges.size(); i++) {
        degree[edges.to()[i]] += edges.to()[i] < OWN ? 0 : edges.weight()[i];
      }
    }
    return degree;
  }

  private static EdgeList payments() {
    SplittableRandom random = new SplittableRandom(1);
    EdgeList edges = new EdgeList();
    for (int i = 0; i < 40 * OWN; i++) {
      int payee = i % 3 == 0 ? random.nextInt(OWN, VERTICES) : random.nextInt(OWN);
      edges.add(random.nextInt(OWN), payee, (float) Math.exp(random.nextGaussian()));
    }
    return edges;
  }
}
