package org.crosscut.spectral.sparsify.resistance;

import static org.crosscut.spectral.kernel.Block.INTS;
import static org.crosscut.spectral.kernel.Block.WIDTH;

import java.util.Arrays;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.Packed;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.rows.Sweep;

/**
 * Refreshes the halo of a block with a few bits for each number. Between ranks a byte costs as much
 * as a cache miss, and random vectors can bear noise.
 *
 * <p>A row travels as one byte for the exponent of its largest number, and then each number as one
 * of 2<sup>bits</sup> even steps across that range.
 */
final class CoarseRows {
  private static final int SIGNIFICAND_BITS = 23;
  private static final int BIAS = 127;

  /** Doubles both numbers in an int of a block. */
  private static final int BOTH_DOUBLED = 1 << SIGNIFICAND_BITS | 1 << (SIGNIFICAND_BITS - 16);

  private final Graph graph;
  private final int[] rows;
  private final int bits;
  private final int rowBytes;

  /** By two levels, their values in steps, as an int of a block. None is zero. */
  private final int[] pairs;

  /** By owned vertex. */
  private final long[] codes;

  /**
   * @param rows the owned vertices that other ranks may see; the rest are sent as zeros
   * @param bits at most 7
   */
  CoarseRows(Graph graph, int[] rows, int bits) {
    this.graph = graph;
    this.rows = rows;
    this.bits = bits;
    this.rowBytes = 1 + bits * WIDTH / Byte.SIZE;
    this.pairs = new int[graph.team().size() == 1 ? 0 : 1 << 2 * bits];
    Arrays.setAll(pairs, both -> half(both >>> bits) << Short.SIZE | half(both % (1 << bits)));

    this.codes = new long[graph.team().size() == 1 ? 0 : graph.owned()];
  }

  private int half(int level) {
    return Float.floatToRawIntBits(level - ((1 << bits) - 1) / 2f) >>> Short.SIZE;
  }

  /** Leaves the owned rows as they are. Collective. */
  void refresh(int[] block) {
    if (graph.team().size() == 1) {
      return;
    }
    Parallel.forRange(
        rows.length,
        Sweep.GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            codes[rows[i]] = encode(block, rows[i]);
          }
        });
    graph
        .halo()
        .refresh(
            rowBytes,
            this::pack,
            (message, row, slot, count) -> {
              for (int i = 0; i < count; i++) {
                decode(read(message, (row + i) * rowBytes), block, slot + i);
              }
            });
  }

  /** Also rounds the owned rows, so that all ranks see one and the same block. Collective. */
  void roundAndRefresh(int[] block) {
    refresh(block);
    Parallel.forRange(
        codes.length,
        Sweep.GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            decode(codes[v], block, v);
          }
        });
  }

  /** A row is written as a whole long, whose excess the next row overwrites. The last has none. */
  private void pack(int[] vertices, int from, int to, byte[] message) {
    for (int i = from; i < to - 1; i++) {
      Packed.LONGS.set(message, i * rowBytes, codes[vertices[i]]);
    }
    for (int j = 0; j < rowBytes; j++) {
      message[(to - 1) * rowBytes + j] = (byte) (codes[vertices[to - 1]] >>> Byte.SIZE * j);
    }
  }

  /** The bits beyond the row are the next row's. */
  private long read(byte[] message, int at) {
    if (at + Long.BYTES <= message.length) {
      return (long) Packed.LONGS.get(message, at);
    }
    long code = 0;
    for (int j = 0; j < rowBytes; j++) {
      code |= (message[at + j] & 0xffL) << Byte.SIZE * j;
    }
    return code;
  }

  private long encode(int[] block, int row) {
    int exponent = bits;
    for (int i = 0; i < INTS; i++) {
      int pair = block[row * INTS + i];
      int upper = pair >>> SIGNIFICAND_BITS & 0xff;
      exponent = Math.max(exponent, Math.max(upper, pair >>> SIGNIFICAND_BITS - 16 & 0xff));
    }
    float perStep = Float.intBitsToFloat(BIAS - stepOctave(exponent) << SIGNIFICAND_BITS);
    long code = 0;
    for (int i = INTS - 1; i >= 0; i--) {
      int pair = block[row * INTS + i];
      code = code << bits | level(pair & -1 << Short.SIZE, perStep);
      code = code << bits | level(pair << Short.SIZE, perStep);
    }
    return code << Byte.SIZE | exponent;
  }

  private int level(int floatBits, float perStep) {
    int level = (int) (Float.intBitsToFloat(floatBits) * perStep + (1 << (bits - 1)));
    return Math.min(level, (1 << bits) - 1);
  }

  /** A step is a power of two, so the values need only their exponents changed. */
  private void decode(long code, int[] block, int row) {
    int exponent = (int) code & 0xff;
    int scale = stepOctave(exponent) * BOTH_DOUBLED;
    int isSent = -exponent >> 31;
    for (int i = 0; i < INTS; i++) {
      int levels = (int) (code >>> (Byte.SIZE + 2 * bits * i));
      block[row * INTS + i] = (pairs[levels & (pairs.length - 1)] + scale) & isSent;
    }
  }

  /** Numbers with at most this biased exponent lie in a range four times its power of two. */
  private int stepOctave(int exponent) {
    return exponent + 2 - bits - BIAS;
  }
}
