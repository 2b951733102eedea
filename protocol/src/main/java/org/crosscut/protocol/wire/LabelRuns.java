package org.crosscut.protocol.wire;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Codes runs of labels, each against a palette of the labels in it, commonest first. A block of
 * neighbours has nearly one label, and so costs a fraction of a bit a vertex.
 *
 * <pre>
 * Run = size label{size} [spread place{length}]       places only if the palette has several
 * </pre>
 *
 * <p>{@code spread}, the logarithm of the mean place, picks the context for the places.
 */
public final class LabelRuns {
  private static final int CONTEXTS = 40;
  private static final int SIZE = 0;
  private static final int LABEL = 1;
  private static final int SPREAD = 2;
  private static final int PLACE = 3;

  /** By label, first its count and then its place. Zero between runs. */
  private final int[] scratch;

  /** Labels are below {@code limit}. */
  LabelRuns(int limit) {
    this.scratch = new int[limit];
  }

  /**
   * Cuts the rows from {@code from} to {@code to} into runs, one for each block that has any of
   * them. Returns each run's start, counted from {@code from}, and then the number of rows.
   */
  public static int[] starts(int[] blockStarts, int from, int to) {
    IntStream.Builder starts = IntStream.builder().add(0);
    int found = Arrays.binarySearch(blockStarts, from);
    int last = from;
    for (int b = found < 0 ? -found - 1 : found;
        b < blockStarts.length && blockStarts[b] < to;
        b++) {
      if (blockStarts[b] > last) {
        last = blockStarts[b];
        starts.add(last - from);
      }
    }
    return starts.add(to - from).build().toArray();
  }

  void put(SymbolWriter out, int[] labels, int from, int to) {
    long[] palette = new long[Math.min(scratch.length, to - from)];
    int size = 0;
    for (int i = from; i < to; i++) {
      if (scratch[labels[i]]++ == 0) {
        palette[size++] = labels[i];
      }
    }
    for (int i = 0; i < size; i++) {
      palette[i] |= (long) -scratch[(int) palette[i]] << Integer.SIZE;
    }
    Arrays.sort(palette, 0, size);
    out.put(SIZE, size);
    long sumOfPlaces = 0;
    for (int place = 0; place < size; place++) {
      int label = (int) palette[place];
      out.put(LABEL, label);
      sumOfPlaces += (long) place * scratch[label];
      scratch[label] = place;
    }
    if (size > 1) {
      int spread = Long.SIZE - Long.numberOfLeadingZeros(32 * sumOfPlaces / (to - from));
      out.put(SPREAD, spread);
      for (int i = from; i < to; i++) {
        out.put(PLACE + spread, scratch[labels[i]]);
      }
    }
    for (int place = 0; place < size; place++) {
      scratch[(int) palette[place]] = 0;
    }
  }

  static void get(SymbolReader in, int limit, int[] labels, int from, int to) {
    int[] palette = new int[in.getBelow(SIZE, to - from + 1L)];
    Arrays.setAll(palette, _ -> in.getBelow(LABEL, limit));
    if (palette.length == 1) {
      Arrays.fill(labels, from, to, palette[0]);
    } else if (to > from) {
      int context = PLACE + in.getBelow(SPREAD, CONTEXTS - PLACE);
      for (int i = from; i < to; i++) {
        labels[i] = palette[in.getBelow(context, palette.length)];
      }
    }
  }
}
