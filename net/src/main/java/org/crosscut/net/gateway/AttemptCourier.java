package org.crosscut.net.gateway;

import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import org.crosscut.base.Aborted;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.control.AttemptId;
import org.crosscut.protocol.control.Basis;
import org.crosscut.protocol.control.Letters;
import org.jspecify.annotations.Nullable;

/**
 * The gateway as one attempt sees it. What it sends goes on being delivered, through broken
 * connections and after it has ended, until its round is released or this node stops leading.
 */
public final class AttemptCourier implements Courier {
  /** Long enough that a heartbeat passes on the news of any data. */
  private static final long STARVED_MILLIS = 10_000;

  private final AttemptId attempt;
  private final Map<Integer, Peer> bySite;
  private final Collection<Peer> peers;
  private final Capture capture;
  private final AtomicReference<@Nullable String> abortReason = new AtomicReference<>();

  /** The other sites are under their numbers in the round, of which the hub's stands for either. */
  AttemptCourier(AttemptId attempt, Map<Integer, Peer> bySite, Capture capture) {
    this.attempt = attempt;
    this.bySite = bySite;
    this.peers = bySite.values();
    this.capture = capture;
  }

  /** The hub's number in the round. */
  public int hub() {
    return bySite.size();
  }

  /** Returns once the body is on this node's disk. */
  @Override
  public void send(int site, String topic, byte[] body) {
    if (abortReason.get() != null) throw aborted();
    try {
      if (peer(site).mail().send(attempt, topic, body)) {
        capture.message(true, peer(site).site(), attempt, topic, () -> body);
      }
    } catch (IOException e) {
      throw abortReason.get() != null ? aborted() : Spool.failure(e);
    }
  }

  /** A body that went to a porter has to cross the link again for this. */
  @Override
  public byte[] receive(int site, String topic) {
    Peer sender = peer(site);
    return await(site, inbox -> inbox.receive(attempt.number(), topic, sender::askFor));
  }

  /** Waits for the message, and says where its body is. Ranks call this first. */
  public Ticket locate(int site, String topic) {
    Packet.Fingerprint body = await(site, inbox -> inbox.take(attempt.number(), topic));
    Inbox inbox = peer(site).mail().inbox(attempt.round());
    if (inbox == null) throw aborted();
    String porter = inbox.assembler().porterOf(body);
    return Ticket.of(
        Detours.NOBODY.equals(porter) ? null : porter, attempt.round(), peer(site).site(), body);
  }

  /**
   * Has other sites send at once the bodies that went to an earlier leader here. Otherwise each
   * comes only when it is received, which costs a round trip.
   */
  public void wantAll() {
    peers.forEach(other -> other.wantAll(attempt.round()));
  }

  private interface Reading<T> {
    @Nullable T from(Inbox inbox) throws IOException, InterruptedException;
  }

  private <T> T await(int site, Reading<T> reading) {
    try {
      Inbox inbox = peer(site).mail().inbox(attempt.round());
      T body = inbox == null ? null : reading.from(inbox);
      if (body == null) throw aborted();
      return body;
    } catch (IOException e) {
      throw abortReason.get() != null ? aborted() : Spool.failure(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Aborted("interrupted while waiting for site " + site, e);
    }
  }

  /** What the attempt has taken, until another is opened. It is starved if no data is coming. */
  public Basis basis() {
    Map<Integer, Letters.Use> uses = new TreeMap<>();
    bySite.forEach((site, other) -> uses.put(site, other.mail().use(attempt)));
    boolean quiet =
        peers.stream().allMatch(other -> other.mail().millisSinceChunk() > STARVED_MILLIS);
    return Basis.of(uses, quiet);
  }

  /** Why messages that the attempt has sent will never leave, if so. */
  public Optional<String> failure() {
    return peers.stream()
        .flatMap(other -> other.mail().failure().stream())
        .findFirst()
        .map(cause -> String.valueOf(Spool.failure(cause).getMessage()));
  }

  /** Ends this attempt's calls, now and later, with {@link Aborted}. */
  public void abort(String reason) {
    abortReason.compareAndSet(null, reason);
    peers.forEach(other -> other.mail().end(attempt));
  }

  public boolean isAborted() {
    return abortReason.get() != null;
  }

  private Peer peer(int site) {
    Peer peer = bySite.get(site);
    if (peer == null) throw new IllegalArgumentException("there is no other site " + site);
    return peer;
  }

  private Aborted aborted() {
    String reason = abortReason.get();
    return new Aborted(reason != null ? reason : "attempt " + attempt + " is over");
  }
}
