package org.crosscut.spectral.sparsify.slow;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.Graphs;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.junit.jupiter.api.Test;

/** The vector code gives the bits that plain loops do. */
public class LanesTest {
  private static final int WIDTH = Modes.WIDTH;
  private static final int WORDS = Modes.WORDS;
  private static final int ACCOUNTS = 1009;

  private final Random random = new Random(1);

  /** Lets a test of another package call all of it. */
  public static Runnable calls() {
    int[] ends = new int[8];
    int[] rows = new int[8 * WORDS];
    float[] numbers = new float[8 * WIDTH];
    int[] start = {0, 3, 8};
    Panel.Term term = new Panel.Term(1, 1, 1);
    return () -> {
      Lanes.advance(0, 2, start, ends, term, rows, rows);
      Lanes.addRows(ends.length, ends, ends, numbers, rows, numbers, 0);
      Lanes.addOwnRows(0, ends.length, numbers, 1, rows, numbers, 0);
      Lanes.pack(0, ends.length, numbers, 0, rows);
      Lanes.distances(ends.length, ends, ends, rows, numbers);
    };
  }

  @Test
  void aStepOfTheFilterFollowsItsFormulaToTheBit() {
    EdgeList edges = new EdgeList();
    for (int i = 0; i < 10_007; i++) {
      edges.add(random.nextInt(ACCOUNTS), random.nextInt(ACCOUNTS), random.nextFloat());
    }
    Modes x = modes();
    Modes found = modes();
    Modes expected = new Modes(found.rows().clone());
    float[] degree = new float[ACCOUNTS];
    float[][] sums = new float[ACCOUNTS][WIDTH];
    Panel.Term term = new Panel.Term(1.7f, 0.3f, -0.9f);
    Panel panel = new Panel(401);
    try (Pairs pairs = Graphs.pairsOf(Team.SOLO, ACCOUNTS, ACCOUNTS, 401, List.of(edges))) {
      for (int index = 0; index < pairs.tiles().count(); index++) {
        try (Tile tile = pairs.open(index)) {
          while (tile.next()) {
            panel.add(tile, x);
            addPlainly(tile, x, sums);
            tile.addAtEnds(tile.weight, tile.weight, degree);
          }
          panel.store(tile.from(), tile.to(), term, degree, x, found);
        }
      }
    }
    for (int v = 0; v < ACCOUNTS; v++) {
      float[] row = sums[v];
      for (int c = 0; c < WIDTH; c++) {
        row[c] =
            row[c] * (term.walked() / degree[v])
                + value(x, v, c) * term.current()
                + value(expected, v, c) * term.previous();
      }
      for (int word = 0; word < WORDS; word++) {
        expected.rows()[WORDS * v + word] = Halves.of(row[word], row[WORDS + word]);
      }
    }
    assertArrayEquals(expected.rows(), found.rows());
  }

  @Test
  void soDoesAStepOnTheRowsOfANet() {
    int[] start = random.ints(ACCOUNTS + 1, 0, 5003).sorted().toArray();
    int[] entries = random.ints(5003, 0, ACCOUNTS << Net.WEIGHT_BITS).toArray();
    Modes x = modes();
    Modes found = modes();
    int[] expected = new int[found.rows().length];
    Panel.Term term = new Panel.Term(1.7f, 0.3f, -0.9f);
    for (int v = 0; v < ACCOUNTS; v++) {
      int degree = Arrays.stream(entries, start[v], start[v + 1]).map(Net::steps).sum();
      float[] row = new float[WIDTH];
      for (int c = 0; c < WIDTH; c++) {
        for (int at = start[v]; at < start[v + 1]; at++) {
          row[c] += Net.steps(entries[at]) * value(x, entries[at] >>> Net.WEIGHT_BITS, c);
        }
        row[c] =
            row[c] * (term.walked() / Math.max(1, degree))
                + value(x, v, c) * term.current()
                + value(found, v, c) * term.previous();
      }
      for (int word = 0; word < WORDS; word++) {
        expected[WORDS * v + word] = Halves.of(row[word], row[WORDS + word]);
      }
    }
    Lanes.advance(0, ACCOUNTS, start, entries, term, x.rows(), found.rows());
    assertArrayEquals(expected, found.rows());
  }

  private static void addPlainly(Tile tile, Modes x, float[][] sums) {
    for (int c = 0; c < WIDTH; c++) {
      for (int i = 0; tile.isInside() && i < tile.size(); i++) {
        sums[tile.far[i]][c] += tile.weight[i] * value(x, tile.near[i], c);
      }
      for (int i = 0; i < tile.size(); i++) {
        sums[tile.near[i]][c] += tile.weight[i] * value(x, tile.far[i], c);
      }
    }
  }

  @Test
  void variancesFollowTheirFormulaToTheBit() {
    Modes x = modes();
    int[] near = random.ints(37, 0, ACCOUNTS).toArray();
    int[] far = random.ints(37, 0, ACCOUNTS).toArray();
    float[] expected = new float[near.length];
    for (int i = 0; i < near.length; i++) {
      float[] parts = new float[WORDS];
      for (int c = 0; c < WIDTH; c++) {
        float difference = value(x, near[i], c) - value(x, far[i], c);
        parts[c % WORDS] += difference * difference;
      }
      expected[i] = (parts[0] + parts[1] + (parts[2] + parts[3])) / WIDTH;
    }
    float[] found = new float[near.length];
    x.variances(near.length, near, far, found, new float[WORDS * near.length]);
    assertArrayEquals(expected, found);
  }

  private static float value(Modes modes, int v, int column) {
    int word = modes.rows()[WORDS * v + column % WORDS];
    return column < WORDS ? Halves.first(word) : Halves.second(word);
  }

  private Modes modes() {
    Modes modes = new Modes(ACCOUNTS);
    Arrays.setAll(modes.rows(), _ -> Halves.of(random.nextFloat(-1, 1), random.nextFloat(-1, 1)));
    return modes;
  }
}
