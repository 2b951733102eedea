package org.crosscut.protocol.wire;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;

/**
 * An {@link EdgePage} that is sent in <em>layers</em> while its sample grows: early pairs in up to
 * two, then the others with all weights, and then what a repair has changed. No pair is sent twice.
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

  /**
   * The layer that turns some earlier ones, or none, into this page.
   *
   * @param page has every pair of the earlier layers
   * @param blockStarts the roster's
   */
  public byte[] encode(List<byte[]> earlier, EdgePage page, int[] blockStarts) {
    return earlier.isEmpty()
        ? page.encode(blockStarts, targets)
        : encode(decode(earlier, _ -> {}), page, blockStarts);
  }

  /** The same, given what the earlier layers decode to. */
  public byte[] encode(EdgePage before, EdgePage page, int[] blockStarts) {
    EdgePage added = added(before, page);
    if (before.target().length + added.target().length != page.target().length) {
      throw new IllegalArgumentException("page " + index + " has lost a pair");
    }
    boolean anew = Arrays.stream(before.step()).allMatch(step -> step == 0);
    SymbolWriter out = new SymbolWriter(page.step().length);
    if (anew) {
      StepCoder steps = new StepCoder(page, StepCoder.usualStep(page), rows, STEPS);
      out.putSigned(USUAL, steps.usualStep());
      for (int i = 0; i < page.rows(); i++) {
        steps.write(i, out);
      }
    } else {
      int[] last = merged(before, added).step();
      for (int e = 0; e < last.length; e++) {
        out.putSigned(STEPS, page.step()[e] - last[e]);
      }
    }
    ByteWriter layer = new ByteWriter().writeBytes(added.encode(blockStarts, targets));
    return Envelope.seal(NAME, 1, out.writeTo(layer.writeBoolean(anew)).toArray());
  }

  /** A later layer of early pairs, of which the earlier layers have none. */
  public byte[] encodePairs(EdgePage added, int[] blockStarts) {
    return Envelope.seal(
        NAME, 1, new ByteWriter().writeBytes(added.encode(blockStarts, targets)).toArray());
  }

  /** {@code blockStarts} is told what {@link EdgePage#decode} tells it. */
  public EdgePage decode(List<byte[]> layers, IntConsumer blockStarts) {
    EdgePage page = EdgePage.decode(layers.getFirst(), index, rows, targets, blockStarts);
    for (byte[] layer : layers.subList(1, layers.size())) {
      page = add(page, layer);
    }
    return page;
  }

  /** What a later layer makes of a page. */
  public EdgePage add(EdgePage before, byte[] layer) {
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

  /** The pairs of a page that an earlier one lacks, with every step zero. */
  public static EdgePage added(EdgePage before, EdgePage page) {
    int[] start = new int[page.rows() + 1];
    int[] target = new int[page.target().length];
    for (int i = 0, size = 0; i < page.rows(); i++) {
      int old = before.start()[i];
      int e = page.start()[i];
      for (int oldEnd = before.start()[i + 1], end = page.start()[i + 1];
          old < oldEnd && e < end; ) {
        int lead = page.target()[e] - before.target()[old];
        target[size] = page.target()[e];
        size += lead >>> 31;
        e += (lead - 1) >>> 31;
        old += ~lead >>> 31;
      }
      while (e < page.start()[i + 1]) {
        target[size++] = page.target()[e++];
      }
      start[i + 1] = size;
    }
    int size = start[page.rows()];
    return new EdgePage(page.firstRow(), start, Arrays.copyOf(target, size), new int[size]);
  }

  /** The pairs of two pages that share none. */
  public static EdgePage merged(EdgePage first, EdgePage second) {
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
