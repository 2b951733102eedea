package org.crosscut.ledger.store;

import java.util.Arrays;

/** The totals of some {@link Sums}, among which a few keys are found without reading the rest. */
public final class RunIndex {
  private static final int SUMS_A_MARK = 64;

  private final byte[] run;

  /** By mark, the key before its first sum, and where that sum begins. */
  private final long[] keysBefore;

  private final int[] positions;

  public RunIndex(Sums sums) {
    run = sums.toTotals();
    Run.Reader reader = new Run.Reader(run, BinMap.NONE);
    int size = Run.sums(run);
    keysBefore = new long[Math.ceilDiv(size, SUMS_A_MARK)];
    positions = new int[keysBefore.length];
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
    for (int i = 0; i < majors.length && positions.length > 0; i++) {
      // The last mark that follows a lower key, or else the first.
      int found = Arrays.binarySearch(keysBefore, 1, keysBefore.length, Run.key(majors[i], 0));
      int mark = (found < 0 ? -found - 1 : found) - 1;
      Run.Reader reader = new Run.Reader(run, BinMap.NONE, positions[mark], keysBefore[mark]);
      while (reader.next() && Run.major(reader.key) <= majors[i]) {
        if (Run.major(reader.key) == majors[i]) {
          selected.add(reader.key, 0, reader.amount, reader.tally);
        }
      }
    }
    return selected.finish();
  }
}
