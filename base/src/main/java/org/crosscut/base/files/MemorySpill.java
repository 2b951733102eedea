package org.crosscut.base.files;

import static org.crosscut.base.files.SpareMemory.LOAN_BYTES;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.crosscut.base.Halt;
import org.crosscut.base.Unavailable;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Spill} whose blocks stay in {@link SpareMemory} as far as there is any. A block on the
 * disk moves there when it is next used. Any threads may use it at once.
 */
public final class MemorySpill implements AutoCloseable {
  private static final int BUFFER_BYTES = 1 << 18;
  private static final ThreadLocal<ByteBuffer> BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(BUFFER_BYTES));

  private final SpareMemory memory;
  private final Spill file = new Spill();
  private final List<Block> blocks = new ArrayList<>();
  private volatile @Nullable Unavailable failure;

  public MemorySpill() {
    this(SpareMemory.OF_PROCESS);
  }

  MemorySpill(SpareMemory memory) {
    this.memory = memory;
  }

  /** One that borrows nothing, for what is seldom read. */
  public static MemorySpill onDisk() {
    return new MemorySpill(new SpareMemory(() -> 0));
  }

  /** As {@link Spill#reserve}. */
  public long reserve(long bytes) {
    return file.reserve(bytes);
  }

  /** Returns the offset after them. */
  public long write(long offset, MemorySegment bytes) {
    return transfer(offset, bytes, true);
  }

  /** Fills the segment with bytes that have been written, and returns the offset after them. */
  public long read(long offset, MemorySegment into) {
    return transfer(offset, into, false);
  }

  private long transfer(long offset, MemorySegment bytes, boolean writes) {
    for (long done = 0; done < bytes.byteSize(); ) {
      int from = (int) ((offset + done) % LOAN_BYTES);
      long length = Math.min(bytes.byteSize() - done, LOAN_BYTES - from);
      block(offset + done).transfer(from, bytes.asSlice(done, length), writes);
      done += length;
    }
    return offset + bytes.byteSize();
  }

  private synchronized Block block(long offset) {
    while (blocks.size() <= offset / LOAN_BYTES) {
      blocks.add(new Block((long) blocks.size() * LOAN_BYTES));
    }
    return blocks.get((int) (offset / LOAN_BYTES));
  }

  /** Moves blocks from the disk into memory for as long as there is room. */
  public synchronized void fetch() {
    for (Block block : blocks) {
      Halt.check();
      if (block.held() == null) return;
    }
  }

  /** Gives back the space from about this offset on, which nobody may be using. */
  public void truncate(long bytes) {
    long kept = Math.ceilDiv(bytes, LOAN_BYTES);
    dropFrom(kept);
    file.truncate(kept * LOAN_BYTES);
  }

  private synchronized void dropFrom(long first) {
    while (blocks.size() > first) blocks.removeLast().drop();
  }

  @Override
  public void close() {
    failure = new Unavailable("a round's temporary file is closed");
    dropFrom(0);
    file.close();
  }

  private final class Block implements SpareMemory.Borrower {
    private final long start;
    private int size;
    private boolean isAheadOfDisk;
    private SpareMemory.@Nullable Loan loan;

    Block(long start) {
      this.start = start;
    }

    synchronized void transfer(int from, MemorySegment bytes, boolean writes) {
      Unavailable cause = failure;
      if (cause != null) throw new Unavailable(String.valueOf(cause.getMessage()), cause);
      int to = from + (int) bytes.byteSize();
      if (!writes && to > size) {
        throw new Unavailable("a round's temporary file has no byte " + (start + to - 1));
      }
      MemorySegment held = held();
      if (held == null) useDisk(start + from, bytes, writes);
      else if (writes) MemorySegment.copy(bytes, 0, held, from, to - from);
      else MemorySegment.copy(held, from, bytes, 0, to - from);
      isAheadOfDisk |= writes && held != null;
      size = Math.max(size, to);
    }

    synchronized @Nullable MemorySegment held() {
      if (loan != null) return loan.bytes();
      SpareMemory.Loan taken = memory.take(this);
      if (taken == null) return null;
      try {
        file.read(start, taken.bytes().asByteBuffer().limit(size));
        loan = taken;
        return taken.bytes();
      } finally {
        if (loan == null) memory.giveBack(this, taken);
      }
    }

    /** If the disk cannot take the block, the file's next user hears of that. */
    @Override
    public synchronized void repay() {
      try {
        if (loan != null && isAheadOfDisk)
          file.write(start, loan.bytes().asByteBuffer().limit(size));
      } catch (Unavailable e) {
        failure = e;
      }
      drop();
    }

    synchronized void drop() {
      if (loan != null) memory.giveBack(this, loan);
      loan = null;
      isAheadOfDisk = false;
    }
  }

  private void useDisk(long offset, MemorySegment bytes, boolean writes) {
    for (int done = 0; done < bytes.byteSize(); done += BUFFER_BYTES) {
      MemorySegment part = bytes.asSlice(done, Math.min(BUFFER_BYTES, bytes.byteSize() - done));
      ByteBuffer buffer = BUFFER.get().clear().limit((int) part.byteSize());
      MemorySegment between = MemorySegment.ofBuffer(buffer);
      if (writes) {
        between.copyFrom(part);
        file.write(offset + done, buffer);
      } else {
        file.read(offset + done, buffer);
        part.copyFrom(between);
      }
    }
  }
}
