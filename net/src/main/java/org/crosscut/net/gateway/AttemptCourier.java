package org.crosscut.net.gateway;

import java.util.Collection;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.crosscut.base.Aborted;
import org.crosscut.protocol.Courier;
import org.jspecify.annotations.Nullable;

/**
 * The gateway as one attempt sees it. Messages keep flowing, through broken connections, until the
 * attempt is aborted or replaced, or its round is released. A received body must not be changed.
 */
public final class AttemptCourier implements Courier {
  private final Stamp stamp;
  private final IntFunction<Peer> peer;
  private final Collection<Peer> peers;
  private final Capture capture;
  private final AtomicReference<@Nullable String> abortReason = new AtomicReference<>();

  AttemptCourier(Stamp stamp, IntFunction<Peer> peer, Collection<Peer> peers, Capture capture) {
    this.stamp = stamp;
    this.peer = peer;
    this.peers = peers;
    this.capture = capture;
  }

  Stamp stamp() {
    return stamp;
  }

  @Override
  public void send(int site, String topic, byte[] body) {
    send(site, topic, body, () -> body);
  }

  @Override
  public void send(int site, String topic, byte[] body, Supplier<byte[]> again) {
    if (!peer.apply(site).mail().send(stamp, topic, body, again)) throw aborted();
    capture.message(true, site, stamp, topic, body);
  }

  @Override
  public byte[] receive(int site, String topic) {
    try {
      byte[] body = peer.apply(site).mail().receive(stamp, topic);
      if (body == null) throw aborted();
      return body;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Aborted("interrupted while waiting for site " + site, e);
    }
  }

  /**
   * Says that the computation here is over, so every site has joined the attempt. What was sent
   * goes on being delivered, but not to a site's next leader, which cannot take the attempt up.
   */
  public void finish() {
    peers.forEach(other -> other.mail().finish(stamp));
  }

  /** Wakes every receiver with {@link Aborted}, and drops what has not been sent yet. */
  public void abort(String reason) {
    abortReason.compareAndSet(null, reason);
    peers.forEach(other -> other.mail().dropBefore(stamp.nextAttempt()));
  }

  private Aborted aborted() {
    String reason = abortReason.get();
    return new Aborted(reason != null ? reason : stamp + " is over");
  }
}
