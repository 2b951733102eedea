package org.crosscut.protocol.groups;

/** All that a bank is told of a group that is not listed, in one byte: its size and share kept. */
public final class Glimpse {
  private static final int[] SIZES = {
    3, 4, 5, 6, 8, 11, 16, 23, 32, 45, 64, 90, 128, 200, 320, 512
  };
  private static final int KEPT_STEPS = 15;

  private Glimpse() {}

  public static byte of(int accounts, double kept) {
    int size = 0;
    while (size + 1 < SIZES.length && accounts * accounts >= SIZES[size] * SIZES[size + 1]) size++;
    return (byte) (size << 4 | Math.clamp(Math.round(kept * KEPT_STEPS), 0, KEPT_STEPS));
  }

  /** Exact up to 6, and else within a quarter. */
  public static int accounts(byte glimpse) {
    return SIZES[glimpse >> 4 & 0xf];
  }

  /** Within 4 points. */
  public static int keptPercent(byte glimpse) {
    return Math.round(100f * (glimpse & 0xf) / KEPT_STEPS);
  }
}
