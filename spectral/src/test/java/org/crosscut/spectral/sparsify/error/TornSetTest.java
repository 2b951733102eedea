package org.crosscut.spectral.sparsify.error;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import java.util.stream.IntStream;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.Banks;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Weak sets that lie in several districts, whose cuts are too faint for any search by vectors. */
@ParameterizedClass
@ValueSource(ints = {2, 6})
class TornSetTest {
  @Parameter int districts;

  private static final int ACCOUNTS = 2_397;
  private static final int BORDER = 1_200;
  private static final float FAINT = 1e-9f;

  /** The members are the first accounts of each half of the districts. */
  enum Shape {
    /** Each half is a weak set in its district. */
    TWO_HALVES(20, 20),
    /** No two members in one district have a pair. */
    ONLY_ACROSS(12, 12),
    TRIANGLE(2, 1),
    /** The members share their ghosts, and have no pair with each other. */
    THROUGH_GHOSTS(3, 3),
    /** One half is a component of its district. */
    HANGING_ON_ONE_SIDE(20, 20),
    WHOLE_DISTRICT(0, ACCOUNTS - BORDER);

    private final int inFirst;
    private final int inSecond;

    Shape(int inFirst, int inSecond) {
      this.inFirst = inFirst;
      this.inSecond = inSecond;
    }

    boolean has(int v) {
      return v < inFirst || (v >= BORDER && v < BORDER + inSecond) || v >= ACCOUNTS;
    }

    int ghosts() {
      return this == THROUGH_GHOSTS ? 2 : 0;
    }

    EdgeList edges() {
      int[] members = IntStream.range(0, ACCOUNTS).filter(this::has).toArray();
      int[] others = IntStream.range(0, ACCOUNTS).filter(v -> !has(v)).toArray();
      Random random = new Random(1);
      EdgeList edges = new EdgeList();
      for (int i = 0; i < 20 * others.length; i++) {
        edges.add(others[i % others.length], others[random.nextInt(others.length)], 1);
      }
      for (int i = 0; i < 20 * members.length; i++) {
        int u = members[i % members.length];
        int v =
            ghosts() > 0 ? ACCOUNTS + random.nextInt(2) : members[random.nextInt(members.length)];
        if (this != ONLY_ACROSS || u < BORDER != v < BORDER) edges.add(u, v, 1);
      }
      for (int i = 0; i < 60; i++) {
        int member = members[i % (this == HANGING_ON_ONE_SIDE ? inFirst : members.length)];
        edges.add(member, others[random.nextInt(others.length)], FAINT);
      }
      return edges;
    }
  }

  @ParameterizedTest
  @EnumSource
  void aLostCutIsMeasuredAndBlamed(Shape shape) {
    EdgeList edges = shape.edges();
    EdgeList kept = Planted.reweighted(edges, (u, v) -> shape.has(u) == shape.has(v) ? 1 : 0.5f);
    Planted planted = new Planted(districts, ACCOUNTS, ACCOUNTS + shape.ghosts(), edges, kept, 0);
    Measurement measurement = planted.measure();
    assertEquals(0.5, measurement.error(), 0.01);
    assertTrue(planted.raised(measurement).length > 0);
  }

  @ParameterizedTest
  @EnumSource
  void theFirstDrawKeepsTheCut(Shape shape) {
    Banks banks = new Banks(ACCOUNTS + shape.ghosts(), shape.edges(), v -> v / ACCOUNTS);
    Banks.Merged merged = banks.inDistricts(districts).sparsify(0.5, 1, 2);
    assertEquals(1, cut(shape, merged.graph()) / cut(shape, banks.whole()), 0.15);
    assertEquals(0, merged.repairs());
  }

  private static double cut(Shape shape, Graph graph) {
    double cut = 0;
    for (int v = 0; v < graph.owned(); v++) {
      for (int e = graph.start()[v]; shape.has(v) && e < graph.start()[v + 1]; e++) {
        cut += shape.has(graph.target()[e]) ? 0 : graph.weight()[e];
      }
    }
    return cut;
  }
}
