package org.crosscut.bsp;

/** Finds the owners of many scattered ids in a {@link Partition}, by a table and with no search. */
public final class Owners {
  /** So that few ids share a stride with a boundary, where the processor would guess wrongly. */
  private static final int STRIDES_A_RANK = 64;

  private static final int MOST_STRIDES = 1 << 18;

  private final int[] starts;
  private final int shift;
  private final int[] ownerOfStride;

  public Owners(Partition partition) {
    long strides = Math.min((long) STRIDES_A_RANK * partition.ranks(), MOST_STRIDES);
    this.starts = partition.starts();
    this.shift = Long.SIZE - Long.numberOfLeadingZeros(partition.total() / strides);
    this.ownerOfStride = new int[Math.ceilDiv(partition.total(), 1 << shift)];
    for (int stride = 0, rank = 0; stride < ownerOfStride.length; stride++) {
      while (stride << shift >= starts[rank + 1]) {
        rank++;
      }
      ownerOfStride[stride] = rank;
    }
  }

  public int of(int id) {
    int rank = ownerOfStride[id >>> shift];
    while (id >= starts[rank + 1]) {
      rank++;
    }
    return rank;
  }
}
