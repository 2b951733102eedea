package org.crosscut.graph;

import java.util.Arrays;

/** A growable list of weighted edges in three flat arrays. One thread fills one list. */
public final class EdgeList {
  private int[] from;
  private int[] to;
  private float[] weight;
  private int size;

  public EdgeList() {
    this(16);
  }

  public EdgeList(int capacity) {
    this(new int[capacity], new int[capacity], new float[capacity], 0);
  }

  /** Wraps the first {@code size} entries of the arrays, without copying. */
  public EdgeList(int[] from, int[] to, float[] weight, int size) {
    this.from = from;
    this.to = to;
    this.weight = weight;
    this.size = size;
  }

  public void add(int u, int v, float w) {
    makeRoom(1);
    addIf(1, u, v, w);
  }

  /** Makes room for so many more edges. */
  public void makeRoom(int more) {
    if (more > from.length - size) {
      int capacity = Math.addExact(size, size / 2 + more + 16);
      from = Arrays.copyOf(from, capacity);
      to = Arrays.copyOf(to, capacity);
      weight = Arrays.copyOf(weight, capacity);
    }
  }

  /** Adds the edge if the flag is one and not if it is zero, without a branch. It needs room. */
  public void addIf(int flag, int u, int v, float w) {
    from[size] = u;
    to[size] = v;
    weight[size] = w;
    size += flag;
  }

  /** A copy with no room to spare. */
  public EdgeList trimmed() {
    return new EdgeList(
        Arrays.copyOf(from, size), Arrays.copyOf(to, size), Arrays.copyOf(weight, size), size);
  }

  public int size() {
    return size;
  }

  /** The backing array, which may be longer than {@link #size}. Callers may renumber in place. */
  public int[] from() {
    return from;
  }

  /** The backing array, which may be longer than {@link #size}. Callers may renumber in place. */
  public int[] to() {
    return to;
  }

  /** The backing array, which may be longer than {@link #size}. */
  public float[] weight() {
    return weight;
  }
}
