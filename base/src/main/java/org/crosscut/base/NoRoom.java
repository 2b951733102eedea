package org.crosscut.base;

/**
 * Work has outgrown its node's {@link Room}. The heap is not full, so all else goes on. It is an
 * error because any allocation may throw it, and no handler of exceptions should take it for its
 * own.
 */
public final class NoRoom extends OutOfMemoryError {
  private static final long serialVersionUID = 1;
  private static final int NARROW_PARTS = 8;

  private final long lackingBytes;
  private final int sharers;

  /** The reason is shown to users at every site. */
  public NoRoom(String reason, long lackingBytes, int sharers) {
    super(reason);
    this.lackingBytes = lackingBytes;
    this.sharers = sharers;
  }

  /** What was missing at that moment. The rest of the work may need more. */
  public long lackingBytes() {
    return lackingBytes;
  }

  /** Whether so little was missing that it may be down to timing, or to the node's other work. */
  public boolean isNarrow() {
    return lackingBytes <= Occupancy.HEAP_BYTES / NARROW_PARTS;
  }

  /** How many pieces of a round's work had the room between them. */
  public int sharers() {
    return sharers;
  }
}
