package org.crosscut.base;

/**
 * Work has outgrown its node's {@link Room}. The heap is not full, so all else goes on. It is an
 * error because any allocation may throw it, and no handler of exceptions should take it for its
 * own.
 */
public final class NoRoom extends OutOfMemoryError {
  private static final long serialVersionUID = 1;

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

  /** How many pieces of work had the room between them. */
  public int sharers() {
    return sharers;
  }
}
