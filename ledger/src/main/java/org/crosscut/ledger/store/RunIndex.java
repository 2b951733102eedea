package org.crosscut.ledger.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** The totals of some {@link Sums}, among which a few keys are found without reading the rest. */
public final class RunIndex {
  private static final int SUMS_A_MARK = 64;

  private final byte[] run;

  /** By mark, the key before its first sum, and where that sum begins. */
  private final long[] keysBefore;

  private final int[] positions;

  public RunIndex(Sums sums) {
    Run.Writer totals = new Run.Writer(sums.mostKeysInARun());
    LongArrayList keys = new LongArrayList();
    IntArrayList starts = new IntArrayList();
    while (sums.next()) {
      if (totals.sums() == starts.size() * SUMS_A_MARK) {
        keys.add(totals.lastKey());
        starts.add(totals.position());
      }
      totals.addTotal(sums.key(), sums.amount(), sums.tally());
    }
    run = totals.finish();
    keysBefore = keys.toLongArray();
    positions = starts.toIntArray();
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
      Run.Reader reader = new Run.Reader(run, positions[mark], keysBefore[mark]);
      while (reader.next() && Run.major(reader.key) <= majors[i]) {
        if (Run.major(reader.key) == majors[i]) {
          selected.add(reader.key, 0, reader.amount, reader.tally);
        }
      }
    }
    return selected.finish();
  }
}
