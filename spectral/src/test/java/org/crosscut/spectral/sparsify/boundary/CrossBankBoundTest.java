package org.crosscut.spectral.sparsify.boundary;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.Banks;
import org.junit.jupiter.api.Test;

/** Errors that no bank can measure. Accounts are dealt to the banks in turn. */
class CrossBankBoundTest {
  private static final int BANKS = 24;

  /** The first accounts, which pay each other large sums. */
  private static final int CORE = 15 * BANKS;

  private final SplittableRandom random = new SplittableRandom(1);
  private final EdgeList edges = new EdgeList();

  CrossBankBoundTest() {
    for (int i = 0; i < 30 * CORE; i++) {
      int v = i % CORE;
      edges.add(v, i < 20 * CORE ? coreAtBankOf(v) : random.nextInt(CORE), 1000);
    }
  }

  @Test
  void aWeakSetWithOneAccountAtEachBankKeepsItsCut() {
    int accounts = CORE + 200 * BANKS;
    for (int v = CORE; v < accounts; v++) {
      for (int i = 0; i < BANKS; i++) {
        edges.add(v, v / BANKS * BANKS + i, 1000);
      }
      for (int i = 0; i < 30; i++) {
        edges.add(v, coreAtBankOf(v), 1);
      }
    }
    assertCutsHold(accounts, v -> v / BANKS, 0.3);
  }

  @Test
  void anAccountThatOnlyOtherBanksPayKeepsItsDegreeWithFewEdges() {
    int payees = 900;
    for (int v = CORE; v < CORE + payees; v++) {
      for (int payer = 0; payer < CORE; payer++) {
        if (payer % BANKS != v % BANKS) {
          edges.add(payer, v, random.nextFloat(0.1f, 1));
        }
      }
    }
    Graph thinned = assertCutsHold(CORE + payees, v -> v, 0.3);
    int kept = thinned.entries() - thinned.start()[CORE];
    // Without support, each of 23 banks would keep at least 7.
    assertTrue(kept < 120 * payees, kept / payees + " edges a payee");
  }

  private int coreAtBankOf(int v) {
    return random.nextInt(CORE / BANKS) * BANKS + v % BANKS;
  }

  private Graph assertCutsHold(int accounts, IntUnaryOperator setOf, double error) {
    Banks banks = new Banks(accounts, edges, v -> v % BANKS);
    Graph thinned = banks.sparsify(0.5, 1, 1).graph();
    double[] exact = cuts(banks.whole(), setOf);
    double[] kept = cuts(thinned, setOf);
    for (int set = setOf.applyAsInt(CORE); set <= setOf.applyAsInt(accounts - 1); set++) {
      assertEquals(1, kept[set] / exact[set], error, "set " + set);
    }
    return thinned;
  }

  private static double[] cuts(Graph graph, IntUnaryOperator setOf) {
    double[] cuts = new double[graph.owned()];
    for (int v = 0; v < graph.owned(); v++) {
      int set = setOf.applyAsInt(v);
      for (int e = graph.start()[v]; e < graph.start()[v + 1]; e++) {
        cuts[set] += setOf.applyAsInt(graph.target()[e]) == set ? 0 : graph.weight()[e];
      }
    }
    return cuts;
  }
}
