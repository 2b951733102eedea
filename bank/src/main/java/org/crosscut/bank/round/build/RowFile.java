package org.crosscut.bank.round.build;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.crosscut.base.files.MemorySpill;

/**
 * {@link RowBatch}es in a temporary file, which any threads may use at once.
 *
 * <pre>
 * Batch = account:i32{rows} start:i32{rows + 1} target:i32{pairs} weight:f32{pairs}
 * </pre>
 */
public final class RowFile implements AutoCloseable {
  private final MemorySpill file = new MemorySpill();

  /** Where a batch lies. */
  public record Stored(MemorySpill file, long offset, int rows, int pairs) {
    public void read(RowBatch into) {
      long weights = readUnweighted(into);
      file.read(weights, slice(MemorySegment.ofArray(into.weight), 0, pairs));
    }

    /** Leaves any numbers in place of the weights, and returns where those lie. */
    long readUnweighted(RowBatch into) {
      into.reserve(rows, pairs);
      into.rows = rows;
      long at = file.read(offset, slice(MemorySegment.ofArray(into.account), 0, rows));
      at = file.read(at, slice(MemorySegment.ofArray(into.start), 0, rows + 1));
      return file.read(at, slice(MemorySegment.ofArray(into.target), 0, pairs));
    }
  }

  /** Stores the batch's rows from {@code from} to before {@code to}. */
  public Stored append(RowBatch batch, int from, int to) {
    int rows = to - from;
    int first = batch.start[from];
    int pairs = batch.start[to] - first;
    int[] start = Arrays.copyOfRange(batch.start, from, to + 1);
    for (int row = 0; row < start.length; row++) start[row] -= first;
    long offset = file.reserve(Integer.BYTES * (2L * rows + 1 + 2L * pairs));
    long at = file.write(offset, slice(MemorySegment.ofArray(batch.account), from, rows));
    at = file.write(at, MemorySegment.ofArray(start));
    at = file.write(at, slice(MemorySegment.ofArray(batch.target), first, pairs));
    file.write(at, slice(MemorySegment.ofArray(batch.weight), first, pairs));
    return new Stored(file, offset, rows, pairs);
  }

  private static MemorySegment slice(MemorySegment numbers, long first, long count) {
    return numbers.asSlice(Integer.BYTES * first, Integer.BYTES * count);
  }

  @Override
  public void close() {
    file.close();
  }
}
