package org.crosscut.spectral.refine;

import java.util.Arrays;

/**
 * Sums of weights by label, for one thread. A hash table that stays in the first-level cache
 * however many labels exist, and clears in time proportional to its contents. Entries are numbered
 * in the order in which their labels first appeared.
 */
public final class Tally {
  private static final int GOLDEN_RATIO = 0x9e3779b9;
  private static final int CELLS_AN_ENTRY = 4;
  private static final int FIRST_CAPACITY = 256;

  /** An entry's number plus one, or zero in an empty cell. */
  private int[] table = new int[FIRST_CAPACITY * CELLS_AN_ENTRY];

  private int[] cells = new int[FIRST_CAPACITY];
  private int[] labels = new int[FIRST_CAPACITY];
  private double[] sums = new double[FIRST_CAPACITY];
  private int size;

  /** Adds to a label's sum, and returns its entry. */
  public int add(int label, double weight) {
    int cell = cellOf(label);
    int entry = table[cell] - 1;
    if (entry >= 0) {
      sums[entry] += weight;
      return entry;
    }
    entry = size++;
    table[cell] = size;
    cells[entry] = cell;
    labels[entry] = label;
    sums[entry] = weight;
    if (size == labels.length) {
      grow();
    }
    return entry;
  }

  public int size() {
    return size;
  }

  public int label(int entry) {
    return labels[entry];
  }

  public double sum(int entry) {
    return sums[entry];
  }

  public void clear() {
    for (int entry = 0; entry < size; entry++) {
      table[cells[entry]] = 0;
    }
    size = 0;
  }

  private int cellOf(int label) {
    int mask = table.length - 1;
    int cell = label * GOLDEN_RATIO >>> Integer.numberOfLeadingZeros(mask);
    while (table[cell] != 0 && labels[table[cell] - 1] != label) {
      cell = cell + 1 & mask;
    }
    return cell;
  }

  private void grow() {
    cells = new int[2 * size];
    labels = Arrays.copyOf(labels, 2 * size);
    sums = Arrays.copyOf(sums, 2 * size);
    table = new int[2 * size * CELLS_AN_ENTRY];
    for (int entry = 0; entry < size; entry++) {
      cells[entry] = cellOf(labels[entry]);
      table[cells[entry]] = entry + 1;
    }
  }
}
