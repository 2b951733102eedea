package org.crosscut.protocol;

/**
 * Carries a round's messages between sites, for one site's attempt at it. Any thread of any rank
 * may use it.
 *
 * <p>An attempt has one body for each receiver and topic. Every attempt sends all its messages, and
 * receives all that its result depends on. Other sites carry on undisturbed as long as the bodies
 * are those that an earlier attempt sent. Large data goes as numbered topics of about a megabyte.
 */
public interface Courier {
  /**
   * Queues the message without waiting for its delivery. Sending the same again does nothing. The
   * body must not change afterwards.
   *
   * @throws Aborted if the attempt is called off, or has sent another body on this topic
   */
  void send(int site, String topic, byte[] body);

  /**
   * Waits for the message, which can be received any number of times.
   *
   * @throws Aborted if the attempt is called off or the thread is interrupted
   */
  byte[] receive(int site, String topic);
}
