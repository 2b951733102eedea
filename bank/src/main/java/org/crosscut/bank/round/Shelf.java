package org.crosscut.bank.round;

import org.crosscut.base.Aborted;

/**
 * How a bank's speaker and its ranges tell each other things. Any thread may use it.
 *
 * <p>A topic has one value in a round, whoever puts it and however often. So it must not depend on
 * the number of ranges, and a seat that is run again finds all that it read before. Arrays may be
 * shared rather than copied, so neither side may change them afterwards.
 *
 * <p>Each reading waits for the value, and throws {@link Aborted} if the round is called off or the
 * thread is interrupted. A seat reads a topic once, or once each time that it runs a step.
 */
public interface Shelf {
  /** Does not wait for a reader. */
  void put(String topic, byte[] values);

  void put(String topic, int[] values);

  void put(String topic, long[] values);

  byte[] bytes(String topic);

  int[] ints(String topic);

  long[] longs(String topic);
}
