package org.crosscut.base;

/**
 * Work has outgrown its node's {@link Room}. The heap is not full, so all else goes on. It is an
 * error so that no handler of exceptions takes it for its own.
 */
public final class NoRoom extends OutOfMemoryError {
  private static final long serialVersionUID = 1;

  private final long lackingBytes;

  /** The reason is shown to users at every site. */
  public NoRoom(String reason, long lackingBytes) {
    super(reason);
    this.lackingBytes = lackingBytes;
  }

  /** What was missing at that moment. The rest of the work may need more. */
  public long lackingBytes() {
    return lackingBytes;
  }
}
