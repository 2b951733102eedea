package org.crosscut.spectral.sparsify.resistance;

import static org.crosscut.spectral.kernel.Block.WIDTH;

import org.crosscut.base.Parallel;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.kernel.Block;
import org.crosscut.spectral.sparsify.rows.Magnitudes;
import org.crosscut.spectral.sparsify.rows.Sweep;

/**
 * Refreshes the halo of a block with a few bits for each number. Between ranks a byte costs as much
 * as a cache miss, and random vectors can bear noise.
 *
 * <p>A row travels as one byte for the exponent of its largest number, and then each number as one
 * of 2<sup>bits</sup> even steps across that range.
 */
final class CoarseRows {
  private final int[] block;
  private final int bits;

  private CoarseRows(int[] block, int bits) {
    this.block = block;
    this.bits = bits;
  }

  /**
   * Leaves the owned rows as they are. Collective.
   *
   * @param rows the owned vertices that other ranks may see; the rest are sent as zeros
   * @param codes room for a number a slot
   * @param bits at most 7
   */
  static void refresh(Graph graph, int[] rows, int[] block, long[] codes, int bits) {
    if (graph.team().size() == 1) {
      return;
    }
    CoarseRows coarse = new CoarseRows(block, bits);
    Parallel.forRange(
        rows.length,
        Sweep.GRAIN,
        (from, to) -> {
          float[] row = new float[WIDTH];
          for (int i = from; i < to; i++) {
            Block.get(block, rows[i], row);
            codes[rows[i]] = coarse.encode(row);
          }
        });
    graph.refresh(codes, 1 + bits * WIDTH / Byte.SIZE);
    coarse.decode(codes, graph.owned(), graph.slots());
  }

  /** Also rounds the owned rows, so that all ranks see one and the same block. Collective. */
  static void roundAndRefresh(Graph graph, int[] rows, int[] block, long[] codes, int bits) {
    refresh(graph, rows, block, codes, bits);
    if (graph.team().size() > 1) {
      new CoarseRows(block, bits).decode(codes, 0, graph.owned());
    }
  }

  private long encode(float[] row) {
    float largest = 0;
    for (int column = 0; column < WIDTH; column++) {
      largest = Magnitudes.max(largest, Math.abs(row[column]));
    }
    int exponent = Math.max(Magnitudes.level(largest) / Magnitudes.AN_OCTAVE, bits);
    float perStep = 1 / step(exponent);
    long code = 0;
    for (int column = WIDTH - 1; column >= 0; column--) {
      int level = (int) (row[column] * perStep + (1 << (bits - 1)));
      code = code << bits | Math.min(level, (1 << bits) - 1);
    }
    return code << Byte.SIZE | exponent;
  }

  private void decode(long[] codes, int first, int end) {
    Parallel.forRange(
        end - first,
        Sweep.GRAIN,
        (from, to) -> {
          float[] row = new float[WIDTH];
          for (int slot = first + from; slot < first + to; slot++) {
            decode(codes[slot], row);
            Block.set(block, slot, row);
          }
        });
  }

  private void decode(long code, float[] row) {
    float step = step((int) code & 0xff);
    float middle = ((1 << bits) - 1) / 2f;
    for (int column = 0; column < WIDTH; column++) {
      int level = (int) (code >>> (Byte.SIZE + bits * column)) & ((1 << bits) - 1);
      row[column] = (level - middle) * step;
    }
  }

  /** Numbers with at most this exponent lie in a range four times its power of two. */
  private float step(int exponent) {
    return Magnitudes.value(Math.max(0, exponent + 2 - bits) * Magnitudes.AN_OCTAVE);
  }
}
