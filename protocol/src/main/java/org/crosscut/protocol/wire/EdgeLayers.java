package org.crosscut.protocol.wire;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;

/**
 * Reads an {@link EdgePage}. One in an audit of release 0.4 or before may be in <em>layers</em>:
 * early pairs in up to two, then the others with all weights, and then what a repair changed.
 *
 * <pre>
 * Layers = EdgePage Layer*
 * Layer  = Envelope("edge-layer", 1, added:bytes Steps?)        without Steps, all stay zero
 * Steps  = anew:bool Symbols(anew ? Weights : change*)
 * added  = an EdgePage of the new pairs, with every step zero
 * Weights = usualStep step*       of all pairs so far, as in an EdgePage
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

  private static final int USUAL = 0;
  private static final int STEPS = 1;

  /** {@code blockStarts} is told what {@link EdgePage#decode} tells it. */
  public EdgePage decode(List<byte[]> layers, IntConsumer blockStarts) {
    EdgePage page = EdgePage.decode(layers.getFirst(), index, rows, targets, blockStarts);
    for (byte[] layer : layers.subList(1, layers.size())) {
      page = add(page, layer);
    }
    return page;
  }

  /** What a later layer makes of a page. */
  private EdgePage add(EdgePage before, byte[] layer) {
    ByteReader in = Envelope.read(NAME, 1, layer);
    EdgePage page = merged(before, EdgePage.decode(in.readBytes(), index, rows, targets, _ -> {}));
    if (in.remaining() > 0) {
      boolean anew = in.readBoolean();
      readSteps(page, anew, new SymbolReader(in));
    }
    in.expectEnd();
    return page;
  }

  private void readSteps(EdgePage page, boolean anew, SymbolReader in) {
    if (anew) {
      StepCoder steps = new StepCoder(page, in.getSigned(USUAL), rows, STEPS);
      for (int i = 0; i < page.rows(); i++) {
        steps.read(i, in);
      }
    } else {
      Arrays.setAll(page.step(), e -> StepCoder.checked(page.step()[e] + in.getSigned(STEPS)));
    }
    in.expectEnd();
  }

  /** The pairs of two pages that share none. */
  private static EdgePage merged(EdgePage first, EdgePage second) {
    int[] start = new int[first.rows() + 1];
    int[] target = new int[first.target().length + second.target().length];
    int[] step = new int[target.length];
    for (int i = 0, a = 0, b = 0; i < first.rows(); i++) {
      start[i + 1] = first.start()[i + 1] + second.start()[i + 1];
      for (int e = start[i]; e < start[i + 1]; e++) {
        int ofFirst = a < first.start()[i + 1] ? first.target()[a] : Integer.MAX_VALUE;
        int ofSecond = b < second.start()[i + 1] ? second.target()[b] : Integer.MAX_VALUE;
        if (ofFirst == ofSecond) {
          throw new FormatException("row " + (first.firstRow() + i) + " has a pair in two layers");
        }
        target[e] = Math.min(ofFirst, ofSecond);
        step[e] = ofFirst < ofSecond ? first.step()[a++] : second.step()[b++];
      }
    }
    return new EdgePage(first.firstRow(), start, target, step);
  }
}
