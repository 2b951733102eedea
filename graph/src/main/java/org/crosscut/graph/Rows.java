package org.crosscut.graph;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.crosscut.base.Hoist;

/**
 * One thread's copy of some of a graph's rows, in flat arrays. Targets and weights are each decoded
 * when they are first asked for. The arrays may be longer than is needed, may be overwritten, and
 * last until other rows are read.
 */
public final class Rows {
  private final Entries entries;
  private final int[] graphStart;
  private final Column.Coder coder = new Column.Coder();

  /** For each run of rows on one page: its first row, its end and its first entry here. */
  private final IntArrayList runs = new IntArrayList();

  private int count;
  private int[] start = new int[1];
  private int[] target = new int[0];
  private int[] codes = new int[0];
  private float[] weight = new float[0];
  private float[] paid = new float[0];
  private boolean hasTargets;
  private boolean hasWeights;

  Rows(Entries entries) {
    this.entries = entries;
    this.graphStart = entries.start();
  }

  /** Holds just the rows from {@code from} to before {@code to}. */
  public void read(int from, int to) {
    clear();
    add(from, to);
  }

  public void clear() {
    runs.clear();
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
    int shift = here[count] - there[from];
    for (int v = from + 1, place = count - from; v <= to; v++) {
      here[place + v] = there[v] + shift;
    }
    count += to - from;
    for (int first = from, end; first < to; first = end) {
      end = Math.min(to - 1, first | (Graph.PAGE_ROWS - 1)) + 1;
      runs.add(first);
      runs.add(end);
      runs.add(there[first] + shift);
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
      int[] run = runs.elements();
      for (int i = 0; i < runs.size(); i += 3) {
        entries.targets(this, run[i], run[i + 1], target, run[i + 2]);
      }
    }
    return target;
  }

  public float[] weight() {
    if (!hasWeights) {
      hasWeights = true;
      weight = weight.length < size() ? new float[roomy()] : weight;
      int[] run = runs.elements();
      for (int i = 0; i < runs.size(); i += 3) {
        entries.weights(this, run[i], run[i + 1], weight, run[i + 2]);
      }
    }
    return weight;
  }

  /** The part of each weight that is {@link EntryCode#PAID}. Only a merged graph has any. */
  public float[] paid() {
    paid = paid.length < size() ? new float[roomy()] : paid;
    int[] run = runs.elements();
    for (int i = 0; i < runs.size(); i += 3) {
      entries.paid(this, run[i], run[i + 1], paid, run[i + 2]);
    }
    return paid;
  }

  Column.Coder coder() {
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
