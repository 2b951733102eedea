package org.crosscut.hub.round;

import org.crosscut.base.codec.WeightCode;
import org.crosscut.graph.EdgeList;
import org.crosscut.hub.round.Tiling.Strip;

/**
 * One strip's rows of the merged graph. A page lists each edge at its lower end and in order, so a
 * row is four runs that are each sorted already, and that follow each other by id: {@link
 * FarEntries} from before the strip, edges from earlier rows of the strip, the row's own edges
 * inside its bank, and far entries from later banks.
 */
final class StripRows {
  private final StripEdges edges;
  private final Strip strip;
  private final long[] far;

  /** Where each row begins, counted from the strip's first entry; then the number of entries. */
  private final int[] start;

  private final int paidEdges;

  /** {@code far} is sorted. */
  StripRows(StripEdges edges, long[] far) {
    this.edges = edges;
    this.strip = edges.strip();
    this.far = far;
    this.start = new int[strip.rows() + 2];
    int paid = 0;
    for (int i = 0; i < far.length; i++) {
      start[FarEntries.row(far[i]) + 1] += isNewEdge(i) ? 1 : 0;
      paid += FarEntries.isPaid(far[i]) ? 1 : 0;
    }
    this.paidEdges = paid;
    for (int row = 0; row < strip.rows(); row++) {
      start[row + 1] += start[row] + countOwn(row);
    }
  }

  /** Also counts each edge at its other end, or in a spare place if that is past the strip. */
  private int countOwn(int row) {
    int[] target = edges.page().target();
    int own = 0;
    for (int e = edges.start(row), end = edges.start(row + 1); e < end; e++) {
      start[Math.min(target[e] - strip.firstRow(), strip.rows()) + 1]++;
      own += (target[e] - edges.bankRows()) >>> 31;
    }
    return own;
  }

  int entries() {
    return start[strip.rows()];
  }

  /**
   * Writes the rows from entry {@code firstEntry} on, with global ids as targets.
   *
   * @param firstSlot the slot of the strip's first row, in {@code rowStart}
   * @return the edges that other banks pay, each from its entry to its payee's slot, by payee
   */
  EdgeList write(int firstSlot, int firstEntry, int[] rowStart, int[] target, float[] weight) {
    int[] next = new int[strip.rows() + 1];
    for (int row = 0; row < strip.rows(); row++) {
      next[row] = firstEntry + start[row];
      rowStart[firstSlot + row + 1] = firstEntry + start[row + 1];
    }
    EdgeList paid = new EdgeList(paidEdges);
    for (int from = 0, to = 0; from < far.length; from = to) {
      int row = FarEntries.row(far[from]);
      while (to < far.length && FarEntries.row(far[to]) == row) {
        to++;
      }
      next[row] = writeFar(from, to, firstEntry, target, weight, firstSlot, paid);
    }
    for (int row = 0; row < strip.rows(); row++) {
      writeOwn(row, next, target, weight);
    }
    return paid;
  }

  /**
   * Fills one row's front and back from {@code far[from..to)}, and returns where the front ends.
   */
  private int writeFar(
      int from,
      int to,
      int firstEntry,
      int[] target,
      float[] weight,
      int firstSlot,
      EdgeList paid) {
    int row = FarEntries.row(far[from]);
    int front = firstEntry + start[row];
    int back = firstEntry + start[row + 1];
    for (int i = from; i < to; i++) {
      back -= isNewEdge(i) && FarEntries.neighbour(far[i]) > strip.firstVertex() ? 1 : 0;
    }
    for (int i = from, entry = 0; i < to; i++) {
      int neighbour = FarEntries.neighbour(far[i]);
      if (isNewEdge(i)) {
        entry = neighbour < strip.firstVertex() ? front++ : back++;
      }
      target[entry] = neighbour;
      weight[entry] += FarEntries.weight(far[i]);
      if (FarEntries.isPaid(far[i])) {
        paid.add(entry, firstSlot + row, FarEntries.weight(far[i]));
      }
    }
    return front;
  }

  /**
   * All earlier rows have added their edges to this one, so {@code next} is where its own begin.
   */
  private void writeOwn(int row, int[] next, int[] target, float[] weight) {
    int[] laterRow = edges.page().target();
    int[] step = edges.page().step();
    int bankVertex = strip.firstVertex() - strip.firstRow();
    int entry = next[row];
    int end = edges.start(row + 1);
    for (int e = edges.start(row); e < end && laterRow[e] < edges.bankRows(); e++) {
      float amount = WeightCode.weight(step[e]);
      // Past the strip, the mirror lands on the edge's own entry and is overwritten: no branch.
      next[strip.rows()] = entry;
      int mirror = next[Math.min(laterRow[e] - strip.firstRow(), strip.rows())]++;
      target[mirror] = strip.firstVertex() + row;
      weight[mirror] = amount;
      target[entry] = bankVertex + laterRow[e];
      weight[entry++] = amount;
    }
  }

  private boolean isNewEdge(int i) {
    return i == 0 || !FarEntries.isSameEdge(far[i], far[i - 1]);
  }
}
