package org.crosscut.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import org.crosscut.base.Aside;

/**
 * Carries a round's messages between sites, for one site's attempt at it. Any thread of any rank
 * may use it.
 *
 * <p>An attempt has one body for each receiver and topic. Every attempt sends all its messages, and
 * receives all that its result depends on. Other sites carry on undisturbed as long as the bodies
 * are those that an earlier attempt sent. Large data goes as numbered topics of about a megabyte.
 */
public interface Courier {
  /** How many messages are worth waiting for at once: each costs two calls inside the site. */
  int LANES = 4;

  /** In place of a site: the leader keeps the message, for any rank of this site to receive. */
  int HOME = -1;

  /** A message that is awaited. */
  record From(int site, String topic) {}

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

  /**
   * Says how many of the bank's accounts this rank has found to be vertices so far. The highest
   * count holds. Messages leave only as far as such counts raise the bound on traffic.
   */
  default void vouch(long vertices) {}

  /** Waits until all that this rank has sent would outlive its node. */
  default void flush() {}

  /** As {@link #receive}, for several at once. */
  default List<byte[]> receiveAll(List<From> messages) {
    List<Aside<List<byte[]>>> lanes = new ArrayList<>();
    try {
      for (List<From> some : inLanes(messages)) {
        lanes.add(
            new Aside<>(
                "receive", () -> some.stream().map(m -> receive(m.site, m.topic)).toList()));
      }
      return lanes.stream().flatMap(lane -> lane.await().stream()).toList();
    } finally {
      lanes.forEach(Aside::close);
    }
  }

  /** Cuts a list into at most {@link #LANES} stretches, of which none is empty. */
  static <T> List<List<T>> inLanes(List<T> items) {
    return items.stream()
        .gather(Gatherers.windowFixed(Math.max(1, Math.ceilDiv(items.size(), LANES))))
        .toList();
  }
}
