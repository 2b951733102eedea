package org.crosscut.protocol.wire;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;

/**
 * An {@link EdgePage} that is whole, or in <em>layers</em>. A large bank sends some of the pairs
 * before it knows their weights, and then the others with the weights of all.
 *
 * <pre>
 * Layers  = Pairs Envelope("edge-rest", 1, added:bytes Symbols(Weights))
 * added   = the Pairs that the first layer lacks
 * Weights = usualStep step*       of all pairs so far, as in an EdgePage
 * </pre>
 *
 * <p>A page in an audit of release 0.4 or before has early pairs in up to two layers, then the
 * others with all weights, and then what a repair changed.
 *
 * <pre>
 * Layers = EdgePage Layer*
 * Layer  = Envelope("edge-layer", 1, added:bytes Steps?)        without Steps, all stay zero
 * Steps  = anew:bool Symbols(anew ? Weights : change*)
 * added  = an EdgePage of the new pairs, with every step zero
 * change = a pair's step, less its last one or zero; one for each pair so far
 * </pre>
 *
 * <p>A layer of early pairs has every step zero too, which takes no bits.
 *
 * @param index the page's number in its bank
 * @param rows the bank's
 * @param targets the bank's rows and ghosts
 */
public record EdgeLayers(int index, int rows, int targets) {
  private static final String NAME = "edge-layer";
  private static final String REST = "edge-rest";
  private static final int STEPS = 1;

  /** The weights of all of a page's pairs, for {@link #encodeRest}. */
  public static byte[] encodeWeights(EdgePage page, int rows) {
    SymbolWriter out = new SymbolWriter(page.step().length);
    StepCoder steps = StepCoder.begin(page, rows, STEPS, out);
    for (int i = 0; i < page.rows(); i++) {
      steps.write(i, out);
    }
    return out.writeTo(new ByteWriter(), SymbolTables.TIGHT).toArray();
  }

  /** The second layer. Its pairs, like the first layer, are from {@link EdgePage#encodePairs}. */
  public static byte[] encodeRest(byte[] addedPairs, byte[] weights) {
    return Envelope.seal(
        REST, 1, new ByteWriter().writeVarInt(addedPairs.length).toArray(), addedPairs, weights);
  }

  /** Whether these bytes claim to be a part of a page that another follows. */
  public static boolean hasNext(byte[] part) {
    return EdgePage.hasOnlyPairs(part) || SplitPage.isEarly(part) || SplitPage.isFar(part);
  }

  /** {@code blockStarts} is told what {@link EdgePage#decode} tells it. */
  public EdgePage decode(List<byte[]> layers, IntConsumer blockStarts) {
    if (layers.size() > 1 && SplitPage.isFar(layers.get(layers.size() - 2))) {
      return SplitPage.whole(layers, this, blockStarts);
    }
    if (EdgePage.hasOnlyPairs(layers.getFirst())) {
      return decodeRest(decodePairs(layers.getFirst()), layers.getLast(), blockStarts);
    }
    EdgePage page = EdgePage.decode(layers.getFirst(), index, rows, targets, blockStarts);
    for (byte[] layer : layers.subList(1, layers.size())) {
      page = add(page, layer);
    }
    return page;
  }

  /** The first of two layers, as a page with no steps. */
  public EdgePage decodePairs(byte[] layer) {
    return EdgePage.decodePairs(layer, index, rows, targets, _ -> {});
  }

  /** What the second makes of the first. */
  public EdgePage decodeRest(EdgePage pairs, byte[] layer, IntConsumer blockStarts) {
    ByteReader in = Envelope.read(REST, 1, layer);
    EdgePage page =
        merged(pairs, EdgePage.decodePairs(in.readBytes(), index, rows, targets, blockStarts));
    readSteps(page, true, new SymbolReader(in));
    in.expectEnd();
    return page;
  }

  /** What a later layer makes of a page. */
  private EdgePage add(EdgePage before, byte[] layer) {
    ByteReader in = Envelope.read(NAME, 1, layer);
    EdgePage page = merged(before, EdgePage.decode(in.readBytes(), index, rows, targets, _ -> {}));
    carrySteps(before, page);
    if (in.remaining() > 0) {
      boolean anew = in.readBoolean();
      readSteps(page, anew, new SymbolReader(in));
    }
    in.expectEnd();
    return page;
  }

  private void readSteps(EdgePage page, boolean anew, SymbolReader in) {
    if (anew) {
      StepCoder steps = StepCoder.begin(page, rows, STEPS, in);
      for (int i = 0; i < page.rows(); i++) {
        steps.read(i, in);
      }
    } else {
      Arrays.setAll(page.step(), e -> StepCoder.checked(page.step()[e] + in.getSigned(STEPS)));
    }
    in.expectEnd();
  }

  private static void carrySteps(EdgePage before, EdgePage page) {
    for (int i = 0; i < page.rows(); i++) {
      for (int old = before.start()[i], e = page.start()[i]; old < before.start()[i + 1]; e++) {
        if (page.target()[e] == before.target()[old]) page.step()[e] = before.step()[old++];
      }
    }
  }

  /**
   * The pairs of two pages that share none, with every step zero. Most of a row's second ones are
   * its last.
   */
  private static EdgePage merged(EdgePage first, EdgePage second) {
    int[] start = new int[first.rows() + 1];
    int[] target = new int[first.target().length + second.target().length];
    int[] ofFirst = first.target();
    int[] ofSecond = second.target();
    for (int i = 0, a = 0, b = 0; i < first.rows(); i++) {
      int firstEnd = first.start()[i + 1];
      for (int secondEnd = second.start()[i + 1]; b < secondEnd; b++) {
        for (; a < firstEnd && ofFirst[a] <= ofSecond[b]; a++) {
          if (ofFirst[a] == ofSecond[b]) {
            throw new FormatException(
                "row " + (first.firstRow() + i) + " has a pair in two layers");
          }
          target[a + b] = ofFirst[a];
        }
        target[a + b] = ofSecond[b];
      }
      for (; a < firstEnd; a++) {
        target[a + b] = ofFirst[a];
      }
      start[i + 1] = a + b;
    }
    return new EdgePage(first.firstRow(), start, target, new int[target.length]);
  }
}
