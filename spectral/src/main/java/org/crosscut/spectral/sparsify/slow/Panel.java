package org.crosscut.spectral.sparsify.slow;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorSpecies;
import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Tile;

/**
 * One tile's part of a sparse product, in floats. Each account has a cache line: its row of the
 * {@link Modes}, and then the sum of its neighbours' rows. One thread uses it.
 */
final class Panel {
  private static final int WIDTH = Modes.WIDTH;
  private static final int LINE = 2 * WIDTH;

  /** With the header of a large array, this many floats fill its first cache line. */
  private static final int PADDING = 12;

  private static final VectorSpecies<Float> SPECIES =
      FloatVector.SPECIES_PREFERRED.length() < WIDTH
          ? FloatVector.SPECIES_128
          : FloatVector.SPECIES_256;

  /** A line for the far end of each of a chunk's entries, and then the tile's lines. */
  private final float[] lines;

  // By entry, where its ends' lines begin.
  private final int[] near = new int[Tile.CHUNK];
  private final int[] far = new int[Tile.CHUNK];

  /** The vertex that would have the first line. */
  private int origin;

  Panel(int mostAccounts) {
    this.lines = new float[PADDING + LINE * (Tile.CHUNK + mostAccounts)];
  }

  /** Begins the tile whose first account this is. */
  void moveTo(int from) {
    origin = from - Tile.CHUNK;
  }

  private int line(int v) {
    return PADDING + LINE * (v - origin);
  }

  /** Gives some of the tile's accounts their rows. Their sums are zero. */
  void load(int from, int to, long[] x) {
    Hoist.arrays(x, lines);
    for (int v = from; v < to; v++) {
      unpack(x, v, lines, line(v));
    }
  }

  private static void unpack(long[] x, int v, float[] into, int at) {
    for (int word = 0; word < Modes.WORDS; word++) {
      long four = x[v * Modes.WORDS + word];
      into[at + 4 * word] = Modes.column(four, 0);
      into[at + 4 * word + 1] = Modes.column(four, 1);
      into[at + 4 * word + 2] = Modes.column(four, 2);
      into[at + 4 * word + 3] = Modes.column(four, 3);
    }
  }

  /** Adds the present chunk's part of the product. */
  void add(Tile tile, long[] x) {
    int size = tile.size();
    locate(size, tile.near, near);
    Touch.floats(size, near, lines);
    if (tile.isInside()) {
      locate(size, tile.far, far);
      addRows(size, far, near, tile.weight, lines);
    } else {
      Modes.touch(size, tile.far, x);
      fetch(size, tile.far, x);
    }
    addRows(size, near, far, tile.weight, lines);
  }

  private void locate(int size, int[] vertex, int[] into) {
    int first = line(0);
    Hoist.arrays(vertex, into);
    for (int i = 0; i < size; i++) {
      into[i] = first + LINE * vertex[i];
    }
  }

  private void fetch(int size, int[] vertex, long[] x) {
    Hoist.arrays(vertex, x, far, lines);
    for (int i = 0; i < size; i++) {
      far[i] = PADDING + LINE * i;
      unpack(x, vertex[i], lines, PADDING + LINE * i);
    }
  }

  /** Vector code here casts nothing, since casts allocate in some JVMs. */
  static void addRows(int size, int[] to, int[] from, float[] weight, float[] lines) {
    Hoist.arrays(to, from, weight, lines);
    for (int i = 0; i < size; i++) {
      for (int column = 0; column < WIDTH; column += SPECIES.length()) {
        int sum = to[i] + WIDTH + column;
        FloatVector.fromArray(SPECIES, lines, from[i] + column)
            .mul(FloatVector.broadcast(SPECIES, weight[i]))
            .add(FloatVector.fromArray(SPECIES, lines, sum))
            .intoArray(lines, sum);
      }
    }
  }

  /** The next vectors are the sum of these times the walk's, the current and the previous ones. */
  record Term(float walked, float current, float previous) {}

  /** Replaces some accounts' previous rows by their next ones, and clears their sums. */
  void store(int from, int to, Term term, float[] degree, long[] y) {
    Hoist.arrays(degree, y, lines);
    for (int v = from; v < to; v++) {
      unpack(y, v, lines, PADDING + WIDTH * (v - from));
    }
    combine(from, to, term, degree, line(from), lines);
    for (int word = from * Modes.WORDS, at = PADDING; word < to * Modes.WORDS; word++, at += 4) {
      y[word] = Modes.word(lines[at], lines[at + 1], lines[at + 2], lines[at + 3]);
    }
  }

  /** The previous rows stand side by side at the start of the lines, and are overwritten. */
  static void combine(int from, int to, Term term, float[] degree, int firstLine, float[] lines) {
    FloatVector current = FloatVector.broadcast(SPECIES, term.current);
    FloatVector previous = FloatVector.broadcast(SPECIES, term.previous);
    Hoist.arrays(degree, lines);
    for (int i = 0; i < to - from; i++) {
      FloatVector walked =
          FloatVector.broadcast(SPECIES, term.walked / (degree[from + i] + Float.MIN_NORMAL));
      for (int column = 0; column < WIDTH; column += SPECIES.length()) {
        int line = firstLine + LINE * i + column;
        int row = PADDING + WIDTH * i + column;
        FloatVector.fromArray(SPECIES, lines, line + WIDTH)
            .mul(walked)
            .add(FloatVector.fromArray(SPECIES, lines, line).mul(current))
            .add(FloatVector.fromArray(SPECIES, lines, row).mul(previous))
            .intoArray(lines, row);
        FloatVector.zero(SPECIES).intoArray(lines, line + WIDTH);
      }
    }
  }
}
