package org.crosscut.graph;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.crosscut.base.Hoist;
import org.jspecify.annotations.Nullable;

/**
 * One thread's copy of some of a graph's rows, in flat arrays. Targets and weights are each decoded
 * when they are first asked for. The arrays may be longer than is needed, may be overwritten, and
 * last until other rows are read.
 */
public final class Rows {
  /** Decoding so many entries between two runs costs less than beginning again. */
  private static final int WIDEST_GAP = 256;

  /** Runs are decoded together up to so many entries, which fit the first-level cache. */
  private static final int LONGEST_SPAN = 4096;

  private static final int RUN = 3;

  private final Entries entries;
  private final Graph.@Nullable Weigher weigher;
  private final int[] graphStart;

  private final int pageStartMask;

  private Column.@Nullable Coder coder;

  /** For each run of rows on one page: the page, and its first entry and its end there. */
  private int[] runs = new int[0];

  private int runsEnd;

  private int count;
  private int[] start = new int[1];

  /** By row, but only for a weigher. */
  private int[] vertex = new int[0];

  private int[] target = new int[0];
  private int[] span = new int[0];
  private int[] codes = new int[0];
  private float[] weight = new float[0];
  private float[] paid = new float[0];
  private boolean hasTargets;
  private boolean hasWeights;

  Rows(Entries entries, Graph.@Nullable Weigher weigher) {
    this.pageStartMask = entries.pageStartMask();
    this.weigher = weigher;
    this.entries = entries;
    this.graphStart = entries.start();
  }

  /** Holds just the rows from {@code from} to before {@code to}. */
  public void read(int from, int to) {
    clear();
    add(from, to);
  }

  public void clear() {
    runsEnd = 0;
    count = 0;
  }

  /** Appends the rows from {@code from} to before {@code to}. */
  public void add(int from, int to) {
    hasTargets = false;
    hasWeights = false;
    if (start.length <= count + to - from) {
      start = Arrays.copyOf(start, count + to - from + 1 + count / 2);
    }
    int[] here = start;
    int[] there = graphStart;
    Hoist.arrays(here, there);

    if (weigher != null) {
      vertex = IntArrays.grow(vertex, count + to - from);
      for (int v = from; v < to; v++) {
        vertex[count + v - from] = v;
      }
    }
    for (int first = from, end; first < to; first = end) {
      end = Math.min(to - 1, first | (Graph.PAGE_ROWS - 1)) + 1;
      if (runs.length < runsEnd + RUN) {
        runs = IntArrays.grow(runs, runsEnd + RUN);
      }
      int pageStart = there[first & -Graph.PAGE_ROWS] & pageStartMask;
      int begin = first % Graph.PAGE_ROWS == 0 ? pageStart : there[first];
      for (int v = first + 1, place = count - first, shift = here[count] - begin; v <= end; v++) {
        here[place + v] = there[v] + shift;
      }
      count += end - first;
      runs[runsEnd++] = first / Graph.PAGE_ROWS;
      runs[runsEnd++] = begin - pageStart;
      runs[runsEnd++] = there[end] - pageStart;
    }
  }

  /** The number of entries. */
  public int size() {
    return start[count];
  }

  /** The i-th row here is the entries from {@code start[i]} to {@code start[i + 1]}. Read only. */
  public int[] start() {
    return start;
  }

  /** Each entry's neighbour, as a slot. */
  public int[] target() {
    if (!hasTargets) {
      hasTargets = true;
      target = target.length < size() ? new int[roomy()] : target;
      switch (entries) {
        case Entries.InArrays arrays -> copy(arrays.target(), target);
        case Entries.InColumns columns -> decode(columns.target(), target);
      }
      if (weigher != null) {
        // The caller may overwrite the targets before it asks for the weights.
        paid = paid.length < size() ? new float[roomy()] : paid;
        weigher.weigh(this, vertex, count, paid);
      }
    }
    return target;
  }

  public float[] weight() {
    if (weigher != null) {
      var _ = target();
    }
    if (!hasWeights) {
      hasWeights = true;
      weight = weight.length < size() ? new float[roomy()] : weight;
      switch (entries) {
        case Entries.InArrays arrays -> copy(arrays.weight(), weight);
        case Entries.InColumns columns -> decodeWeights(columns, false, weight);
      }
    }
    return weight;
  }

  /** The part of each weight that is {@link EntryCode#PAID}. Only a merged graph has any. */
  public float[] paid() {
    paid = paid.length < size() ? new float[roomy()] : paid;
    switch (entries) {
      case Entries.InArrays _ -> Arrays.fill(paid, 0, size(), 0);
      case Entries.InColumns columns -> decodeWeights(columns, true, paid);
    }
    return paid;
  }

  private void copy(Object all, Object into) {
    for (int run = 0, at = 0, length; run < runsEnd; run += RUN, at += length) {
      length = runs[run + 2] - runs[run + 1];
      int first = graphStart[runs[run] * Graph.PAGE_ROWS] + runs[run + 1];
      System.arraycopy(all, first, into, at, length);
    }
  }

  private void decode(Shelf shelf, int[] into) {
    for (int run = 0, at = 0, end; run < runsEnd; run = end) {
      end = endOfSpan(run);
      int from = runs[run + 1];
      int to = runs[end - 1];
      if (end == run + RUN) {
        shelf.read(runs[run], coder(), from, to, into, at);
        at += to - from;
        continue;
      }
      span = IntArrays.grow(span, LONGEST_SPAN, 0);
      shelf.read(runs[run], coder(), from, to, span, 0);
      for (int i = run, length; i < end; i += RUN, at += length) {
        length = runs[i + 2] - runs[i + 1];
        System.arraycopy(span, runs[i + 1] - from, into, at, length);
      }
    }
  }

  /** The end of the runs that follow this one closely. */
  private int endOfSpan(int run) {
    int end = run + RUN;
    while (end < runsEnd
        && runs[end] == runs[run]
        && Integer.compareUnsigned(runs[end + 1] - runs[end - 1], WIDEST_GAP) <= 0
        && runs[end + 2] - runs[run + 1] <= LONGEST_SPAN) {
      end += RUN;
    }
    return end;
  }

  private void decodeWeights(Entries.InColumns columns, boolean onlyPaid, float[] into) {
    int[] code = codes();
    decode(columns.weight(), code);
    for (int run = 0, from = 0, to = 0; run < runsEnd; from = to) {
      int page = runs[run];
      for (; run < runsEnd && runs[run] == page; run += RUN) {
        to += runs[run + 2] - runs[run + 1];
      }
      if (!columns.isCoded()[page] && onlyPaid) {
        Arrays.fill(into, from, to, 0);
      } else if (!columns.isCoded()[page]) {
        EntryCode.asFloats(code, from, to, into);
      } else if (onlyPaid) {
        EntryCode.paid(code, from, to, into);
      } else {
        EntryCode.weights(code, from, to, into);
      }
    }
  }

  Column.Coder coder() {
    coder = coder == null ? new Column.Coder() : coder;
    return coder;
  }

  /** Scratch space by entry. */
  int[] codes() {
    codes = codes.length < size() ? new int[roomy()] : codes;
    return codes;
  }

  private int roomy() {
    return size() + Math.min(size() / 4, 1 << 16);
  }
}
