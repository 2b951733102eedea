package org.crosscut.protocol;

import java.util.function.Supplier;
import org.crosscut.base.Aborted;

/**
 * Carries the messages of one attempt at a round between sites. Messages of other rounds or
 * attempts never appear. Only a site's rank 0 has one; any of its threads may use it.
 *
 * <p>A topic is used once for each sender and receiver. Large data goes as numbered topics of a few
 * megabytes each.
 */
public interface Courier {
  /** Queues the message without waiting for its delivery. The body must not change afterwards. */
  void send(int site, String topic, byte[] body);

  /**
   * The same, for a body that need not stay in memory until the attempt ends.
   *
   * @param again gives the same bytes, whenever and however often they are needed
   */
  default void send(int site, String topic, byte[] body, Supplier<byte[]> again) {
    send(site, topic, body);
  }

  /**
   * Waits for the message, which can be taken once.
   *
   * @throws Aborted if the attempt is called off or the thread is interrupted
   */
  byte[] receive(int site, String topic);
}
