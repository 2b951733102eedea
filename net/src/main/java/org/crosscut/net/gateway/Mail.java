package org.crosscut.net.gateway;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.crosscut.base.Aborted;
import org.crosscut.net.gateway.Packet.Chunk;
import org.crosscut.net.gateway.Packet.Fingerprint;
import org.crosscut.net.gateway.Packet.Holding;
import org.crosscut.net.gateway.Packet.Position;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The courier traffic with one other site, across attempts and connections.
 *
 * <p>At most two inboxes exist: the open attempt's, and that of a later attempt which the other
 * site began first. Chunks of any other attempt are dropped.
 */
final class Mail {
  private static final Logger LOG = LoggerFactory.getLogger(Mail.class);
  private static final Holding NOTHING_HELD = new Holding(0, List.of());

  private final int site;
  private final long maxUnreadBytes;
  private final HeldBodies held;
  private final NavigableMap<Stamp, Inbox> inboxes = new TreeMap<>();
  private Stamp oldestWanted = Stamp.FIRST;
  private @Nullable Outbox outbox;
  private Holding heldThere = NOTHING_HELD;
  private @Nullable Long chunkNanos;

  /** The session whose lanes may take chunks, or null while the other site has no leader. */
  private @Nullable Object route;

  Mail(int site, long maxUnreadBytes, long maxHeldBytes) {
    this.site = site;
    this.maxUnreadBytes = maxUnreadBytes;
    this.held = new HeldBodies(maxHeldBytes);
  }

  HeldBodies held() {
    return held;
  }

  synchronized void open(Stamp stamp, long term) {
    dropBefore(stamp);
    outbox = new Outbox(stamp, term);
  }

  /** Ends every attempt before the given one, here and for chunks still to come. */
  synchronized void dropBefore(Stamp stamp) {
    if (oldestWanted.isBefore(stamp)) oldestWanted = stamp;
    inboxes.headMap(stamp).clear();
    if (outbox != null && outbox.stamp().isBefore(stamp)) outbox = null;
    held.advanceTo(stamp.round());
    notifyAll();
  }

  /** Returns false if the attempt is over. */
  boolean send(Stamp stamp, String topic, byte[] body, Supplier<byte[]> again) {
    List<Fingerprint> candidates = heldThere(stamp.round(), body.length);
    Fingerprint fingerprint = candidates.isEmpty() ? null : HeldBodies.fingerprint(body);
    synchronized (this) {
      if (outbox == null || !outbox.stamp().equals(stamp)) return false;
      outbox.add(
          topic,
          body.length,
          again,
          fingerprint != null && candidates.contains(fingerprint) ? fingerprint : null);
      notifyAll();
      return true;
    }
  }

  /**
   * Waits for a message, and returns null if the attempt ends first.
   *
   * @throws Aborted if the site's messages cannot be trusted to be whole
   */
  synchronized byte @Nullable [] receive(Stamp stamp, String topic) throws InterruptedException {
    while (!stamp.isBefore(oldestWanted)) {
      Inbox inbox = inboxes.get(stamp);
      byte[] body = inbox == null ? null : inbox.take(site, topic);
      if (body != null) return body;
      wait();
    }
    return null;
  }

  /** Takes a chunk from the other site, and returns the messages that it completes. */
  synchronized List<Inbox.Message> accept(Chunk chunk) {
    Stamp stamp = chunk.position().stamp();
    if (stamp.isBefore(oldestWanted)) return List.of();
    Inbox inbox = inboxes.get(stamp);
    if (inbox == null) {
      if (!isOpen(stamp)) {
        if (inboxes.higherKey(stamp) != null) return List.of();
        inboxes.keySet().removeIf(earlier -> !isOpen(earlier));
      }
      inbox = new Inbox(stamp, chunk.position().term(), maxUnreadBytes, held);
      inboxes.put(stamp, inbox);
    }
    chunkNanos = System.nanoTime();
    List<Inbox.Message> completed = inbox.accept(chunk);
    if (!completed.isEmpty() || inbox.failed()) notifyAll();
    return completed;
  }

  /** The first chunk that this end lacks of the other site's latest attempt. */
  synchronized Position lacks() {
    return inboxes.isEmpty()
        ? new Position(oldestWanted, 0, 0)
        : inboxes.lastEntry().getValue().lacks();
  }

  /** Sends from now on by another session, starting with what its far end lacks. */
  synchronized void reroute(Object session, Position lacks) {
    route = session;
    heldThere = NOTHING_HELD;
    if (outbox != null) outbox.resume(lacks);
    notifyAll();
  }

  synchronized void finish(Stamp stamp) {
    if (outbox != null && isOpen(stamp)) outbox.finish();
  }

  synchronized long unsentBytes() {
    return outbox == null ? 0 : outbox.unsentBytes();
  }

  /** Stops sending until {@link #reroute}. */
  synchronized void suspend() {
    route = null;
    heldThere = NOTHING_HELD;
  }

  synchronized void learn(Holding holding) {
    heldThere = holding;
  }

  /**
   * Waits until the session is the route and there is something to send. Returns null instead
   * whenever the lane has {@code otherWork}, which it announces by {@link #wakeLanes}.
   */
  synchronized @Nullable Chunk nextChunk(Object session, BooleanSupplier otherWork)
      throws InterruptedException {
    while (!otherWork.getAsBoolean()) {
      Chunk chunk = route == session && outbox != null ? poll(outbox) : null;
      if (chunk != null) return chunk;
      wait();
    }
    return null;
  }

  synchronized void wakeLanes() {
    notifyAll();
  }

  /** How long ago a chunk came that was still wanted. */
  synchronized long millisSinceChunk() {
    return chunkNanos == null
        ? Long.MAX_VALUE
        : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - chunkNanos);
  }

  /** A body that cannot be had again ends its attempt, and not the session. */
  private @Nullable Chunk poll(Outbox open) {
    try {
      return open.poll();
    } catch (RuntimeException e) {
      LOG.warn("giving up {}: {}", open.stamp(), e.toString());
      dropBefore(open.stamp().nextAttempt());
      return null;
    }
  }

  private boolean isOpen(Stamp stamp) {
    return outbox != null && outbox.stamp().equals(stamp);
  }

  private synchronized List<Fingerprint> heldThere(long round, int length) {
    List<Fingerprint> bodies = heldThere.round() == round ? heldThere.bodies() : List.of();
    return bodies.stream().filter(body -> body.length() == length).toList();
  }
}
