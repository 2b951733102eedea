package org.crosscut.bank.round.build;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.crosscut.base.files.Spill;

/**
 * {@link RowBatch}es in a temporary file, which any threads may use at once.
 *
 * <pre>
 * Batch = account:i32{rows} start:i32{rows + 1} target:i32{pairs} weight:f32{pairs}
 * </pre>
 */
public final class RowFile implements AutoCloseable {
  /** A batch that is larger, which takes one very long row, goes through the heap. */
  private static final int BUFFER_BYTES = 1 << 20;

  private static final ThreadLocal<ByteBuffer> BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(BUFFER_BYTES));

  private final Spill file = new Spill();

  /** Where a batch lies. */
  public record Stored(Spill file, long offset, int rows, int pairs) {
    public void read(RowBatch into) {
      ByteBuffer bytes = read(into, bytes(rows, pairs, true));
      bytes.asFloatBuffer().get(2 * rows + 1 + pairs, into.weight, 0, pairs);
    }

    /** Leaves any numbers in place of the weights. */
    void readUnweighted(RowBatch into) {
      var _ = read(into, bytes(rows, pairs, false));
    }

    private ByteBuffer read(RowBatch into, int length) {
      ByteBuffer bytes = buffer(length);
      for (int at = 0; at < length; at += BUFFER_BYTES) {
        file.read(offset + at, piece(bytes, at));
      }
      into.reserve(rows, pairs);
      into.rows = rows;
      bytes
          .asIntBuffer()
          .get(into.account, 0, rows)
          .get(into.start, 0, rows + 1)
          .get(into.target, 0, pairs);
      return bytes;
    }
  }

  /** Stores the batch's rows from {@code from} to before {@code to}. */
  public Stored append(RowBatch batch, int from, int to) {
    int rows = to - from;
    int first = batch.start[from];
    int pairs = batch.start[to] - first;
    ByteBuffer bytes = buffer(bytes(rows, pairs, true));
    int[] start = Arrays.copyOfRange(batch.start, from, to + 1);
    for (int row = 0; row < start.length; row++) start[row] -= first;
    bytes.asIntBuffer().put(batch.account, from, rows).put(start).put(batch.target, first, pairs);
    bytes.asFloatBuffer().put(2 * rows + 1 + pairs, batch.weight, first, pairs);
    long offset = file.reserve(bytes.limit());
    for (int at = 0; at < bytes.limit(); at += BUFFER_BYTES) {
      file.write(offset + at, piece(bytes, at));
    }
    return new Stored(file, offset, rows, pairs);
  }

  private static int bytes(int rows, int pairs, boolean withWeights) {
    return Math.toIntExact(Integer.BYTES * (2L * rows + 1 + (withWeights ? 2L : 1L) * pairs));
  }

  private static ByteBuffer buffer(int length) {
    return (length > BUFFER_BYTES ? ByteBuffer.allocate(length) : BUFFER.get().slice(0, length))
        .order(ByteOrder.nativeOrder());
  }

  private static ByteBuffer piece(ByteBuffer bytes, int from) {
    return bytes.slice(from, Math.min(BUFFER_BYTES, bytes.limit() - from));
  }

  @Override
  public void close() {
    file.close();
  }
}
