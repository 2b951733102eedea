package org.crosscut.spectral.multilevel;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.crosscut.graph.Graph;

/**
 * Counts the votes of several vertices at once, one in each lane of a vector.
 *
 * <p>A tally in memory waits for each sum before it can add to it. Comparing every pair of a short
 * row's labels takes more steps, but they wait for nothing and serve all lanes. The sums and the
 * winners are exactly those of {@link Plurality#ofRow}.
 */
final class Panel {
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;

  static final int LANES = INTS.length();

  /** Pairs cost more than a tally in longer rows. */
  static final int LONGEST_ROW = Integer.getInteger("lr", 4) * LANES;

  /** These three are by a neighbour's place in its row, and then by lane. */
  private final int[] heard = new int[LONGEST_ROW * LANES];

  private final float[] votes = new float[heard.length];
  private final float[] appeals = new float[heard.length];

  private final int[] salts = new int[LANES];
  private final int[] winners = new int[LANES];
  private final float[] won = new float[LANES];
  private final float[] all = new float[LANES];

  /** Puts a vertex in a lane, with no votes from the end of its row up to {@code width}. */
  void seat(int lane, Graph graph, int v, int salt, int width) {
    int[] target = graph.target();
    float[] weight = graph.weight();
    int at = lane;
    for (int e = graph.start()[v], end = graph.start()[v + 1]; e < end; e++, at += LANES) {
      heard[at] = target[e];
      votes[at] = weight[e];
    }
    for (; at < width * LANES; at += LANES) {
      heard[at] = v;
      votes[at] = 0;
    }
    salts[lane] = salt;
  }

  void lookUp(int width, int[] label) {
    for (int at = 0; at < width * LANES; at++) {
      heard[at] = Plurality.OFFSET + label[heard[at]];
    }
  }

  void weigh(int width, float[] appeal) {
    for (int at = 0; at < width * LANES; at++) {
      appeals[at] = appeal[heard[at]];
    }
  }

  void count(int width) {
    IntVector salt = IntVector.fromArray(INTS, salts, 0);
    FloatVector total = FloatVector.zero(FLOATS);
    FloatVector bestScore = total;
    FloatVector bestSum = total;
    IntVector bestTie = IntVector.broadcast(INTS, Integer.MAX_VALUE);
    for (int at = 0; at < width * LANES; at += LANES) {
      IntVector region = IntVector.fromArray(INTS, heard, at);
      FloatVector sum = FloatVector.zero(FLOATS);
      for (int other = 0; other <= at; other += LANES) {
        VectorMask<Float> same = region.eq(IntVector.fromArray(INTS, heard, other)).cast(FLOATS);
        sum = sum.add(FloatVector.fromArray(FLOATS, votes, other), same);
      }
      FloatVector score = sum.mul(FloatVector.fromArray(FLOATS, appeals, at));
      IntVector tie = region.lanewise(VectorOperators.XOR, salt);
      VectorMask<Float> wins =
          bestScore.lt(score).or(bestScore.eq(score).and(bestTie.lt(tie).cast(FLOATS)));
      bestScore = bestScore.blend(score, wins);
      bestSum = bestSum.blend(sum, wins);
      bestTie = bestTie.blend(tie, wins.cast(INTS));
      total = total.add(FloatVector.fromArray(FLOATS, votes, at));
    }
    bestTie.lanewise(VectorOperators.XOR, salt).intoArray(winners, 0);
    bestSum.intoArray(won, 0);
    total.intoArray(all, 0);
  }

  int winner(int lane) {
    return winners[lane];
  }

  /** The winner's votes; zero if no region got any. */
  float won(int lane) {
    return won[lane];
  }

  float all(int lane) {
    return all[lane];
  }
}
