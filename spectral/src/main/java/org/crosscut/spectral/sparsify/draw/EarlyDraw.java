package org.crosscut.spectral.sparsify.draw;

import java.util.List;
import org.crosscut.base.Hashing;
import org.crosscut.base.Hoist;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.rows.Strip;
import org.crosscut.spectral.sparsify.rows.Sweep;

/**
 * A first {@link Walk} along each row, at the {@link LocalRates}. Its pairs are most of the sample,
 * and can cross the slow link while the rest is worked out.
 *
 * <p>Nothing is stored: the {@link Draw} repeats this walk, and gives each other edge the chance
 * that brings it from its local rate to its whole one. One thread uses an instance.
 */
public final class EarlyDraw {
  private final Graph share;
  private final LocalRates.Columns columns;
  private final Strip strip;
  private final long seed;
  private final float[] rate;
  private final float[] probability;
  private final float[] whole;
  private final int[] places;
  private final Walk walk = new Walk();

  /** Is given a row and a place in the strip. */
  interface Pick {
    void accept(int v, int place);
  }

  EarlyDraw(Graph share, LocalRates.Columns columns, long seed) {
    this.share = share;
    this.columns = columns;
    this.strip = columns.strip;
    this.seed = seed;
    this.rate = strip.newFloats();
    this.probability = strip.newFloats();
    this.whole = strip.newFloats();
    this.places = strip.newInts();
  }

  /** Each pair once over the team, between slots. Their weights mean nothing. */
  public static List<EdgeList> pairs(Graph share, LocalRates rates, long seed) {
    return Sweep.map(
        share,
        (from, to) -> {
          EarlyDraw draw =
              new EarlyDraw(share, rates.new Columns(new Strip(share, from, to)), seed);
          EdgeList pairs = new EdgeList((share.start()[to] - share.start()[from]) / 5);
          rates.forEachStrip(draw.strip, from, to, false, () -> draw.list(pairs));
          return pairs.trimmed();
        });
  }

  private void list(EdgeList pairs) {
    int[] target = share.target();
    columns.read();
    pick((v, place) -> pairs.add(v, target[strip.first() + place], 1));
    pairs.makeRoom(strip.size());
    for (int v = strip.firstRow(); v < strip.endRow(); v++) {
      for (int i = strip.from(v), to = strip.to(v); i < to; i++) {
        // The end that would decide lists a whole edge, and the payer a boundary one.
        int isListedHere = (~Float.floatToRawIntBits(rate[i]) | columns.far[i]) >>> 31;
        pairs.addIf((int) whole[i] & isListedHere, v, target[strip.first() + i], 1);
      }
    }
  }

  /** Walks the strip, whose columns have been read. Whole edges are not picked. */
  void pick(Pick pick) {
    columns.write(rate);
    strip.read(share.weight(), probability);
    Quanta.flagWhole(strip.size(), probability, rate, whole);
    Quanta.probabilitiesInPlace(strip.size(), rate, whole, probability);
    for (int v = strip.firstRow(); v < strip.endRow(); v++) {
      if (strip.begins(v)) {
        walk.restart(Hashing.mix(seed, share.globalId(v), -1));
      }
      int to = strip.to(v);
      for (int i = strip.from(v); (i = walk.next(probability, i, to)) < to; i++) {
        pick.accept(v, i);
      }
    }
  }

  /** Lists the entries that have just been walked, and whose mark is positive. */
  void listLight(float[] mark, EdgeList into) {
    Hoist.arrays(probability, mark, whole);
    for (int i = 0, size = strip.size(); i < size; i++) {
      whole[i] = Math.min(probability[i], mark[i]);
    }
    for (int i = 0, count = strip.listPositive(whole, places), v = strip.firstRow();
        i < count;
        i++) {
      v = strip.rowOf(places[i], v);
      into.add(v, strip.first() + places[i], 1);
    }
  }

  /** Turns the strip's final probabilities into those of the edges that this walk has passed by. */
  void conditionInPlace(float[] last) {
    Hoist.arrays(last, probability);
    for (int i = 0, size = strip.size(); i < size; i++) {
      last[i] = Quanta.afterMissing(probability[i], last[i]);
    }
  }
}
