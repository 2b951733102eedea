package org.crosscut.ledger.store;

import java.util.Arrays;

/** Finds a few keys of a {@link Run} without reading the rest, once it has been read through. */
public final class RunIndex {
  private static final int SUMS_A_MARK = 64;

  private final byte[] run;
  private final int size;

  /** By mark, the key before its first sum, and where that sum begins. */
  private final long[] keysBefore;

  private final int[] positions;

  public RunIndex(byte[] run) {
    Run.Reader reader = new Run.Reader(run);
    this.run = run;
    this.size = reader.remaining;
    this.keysBefore = new long[Math.ceilDiv(size, SUMS_A_MARK)];
    this.positions = new int[keysBefore.length];
    for (int sum = 0; sum < size; sum++) {
      if (sum % SUMS_A_MARK == 0) {
        keysBefore[sum / SUMS_A_MARK] = reader.key;
        positions[sum / SUMS_A_MARK] = reader.position();
      }
      reader.next();
    }
  }

  public byte[] whole() {
    return run;
  }

  /** A run of the sums whose keys have one of these majors, which ascend. */
  public byte[] select(int[] majors) {
    Run.Writer selected = new Run.Writer(majors.length);
    for (int i = 0; i < majors.length && size > 0; i++) {
      // The last mark that follows a lower key, or else the first.
      int found = Arrays.binarySearch(keysBefore, 1, keysBefore.length, Run.key(majors[i], 0));
      int mark = (found < 0 ? -found - 1 : found) - 1;
      Run.Reader reader =
          new Run.Reader(run, positions[mark], keysBefore[mark], size - mark * SUMS_A_MARK);
      while (reader.next() && Run.major(reader.key) <= majors[i]) {
        if (Run.major(reader.key) == majors[i]) {
          selected.add(reader.key, reader.amount, reader.count);
        }
      }
    }
    return selected.finish();
  }
}
