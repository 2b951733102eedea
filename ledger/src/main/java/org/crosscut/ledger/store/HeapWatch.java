package org.crosscut.ledger.store;

/** Hears how much heap a store holds as it grows, in time to end the process with a reason. */
@FunctionalInterface
public interface HeapWatch {
  HeapWatch NONE = (_, _) -> {};

  /** {@code expectedBytes} is more than {@code heldBytes} while a checkpoint is being read. */
  void check(long heldBytes, long expectedBytes);
}
