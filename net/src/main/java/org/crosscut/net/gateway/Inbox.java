package org.crosscut.net.gateway;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosscut.base.Aborted;
import org.crosscut.net.gateway.Packet.Chunk;
import org.crosscut.net.gateway.Packet.Position;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds one site's messages in one attempt from chunks that may come twice or out of order. All
 * its chunks come from one term, so two leaders' messages are never spliced.
 */
final class Inbox {
  /** Charged for each chunk and message kept, so that empty ones are bounded too. */
  private static final int OVERHEAD_BYTES = 256;

  /** A whole message. */
  record Message(String topic, byte[] body) {}

  private final Stamp stamp;
  private final long term;
  private final long maxUnreadBytes;
  private final HeldBodies held;
  private final Map<Integer, Chunk> early = new HashMap<>();
  private final Map<String, byte[]> unread = new HashMap<>();
  private long unreadBytes;
  private int nextSequence;
  private @Nullable Message open;
  private int filled;
  private @Nullable String failure;

  Inbox(Stamp stamp, long term, long maxUnreadBytes, HeldBodies held) {
    this.stamp = stamp;
    this.term = term;
    this.maxUnreadBytes = maxUnreadBytes;
    this.held = held;
  }

  Position lacks() {
    return new Position(stamp, term, nextSequence);
  }

  boolean failed() {
    return failure != null;
  }

  /** Takes a chunk, and returns the messages that it completes. */
  List<Message> accept(Chunk chunk) {
    List<Message> completed = new ArrayList<>();
    int sequence = chunk.position().sequence();
    if (chunk.position().term() != term) fail("changed its leader");
    if (failure != null || sequence < nextSequence || early.containsKey(sequence)) return completed;
    early.put(sequence, chunk);
    charge(chunk.length());
    for (Chunk due; (due = early.remove(nextSequence)) != null; nextSequence++) {
      refund(due.length());
      Message message = assemble(due);
      if (message != null) {
        unread.put(message.topic(), message.body());
        completed.add(message);
      }
    }
    return completed;
  }

  /**
   * Removes the message, if it has come.
   *
   * @throws Aborted if the site's messages cannot be trusted to be whole
   */
  byte @Nullable [] take(int site, String topic) {
    if (failure != null) throw new Aborted("site " + site + " " + failure + " during " + stamp);
    byte[] body = unread.remove(topic);
    if (body != null) refund(body.length);
    return body;
  }

  private @Nullable Message assemble(Chunk chunk) {
    if ((open != null) != (chunk.part() instanceof Packet.Continuation)) {
      return fail("sent a chunk out of place");
    }
    if (chunk.part() instanceof Packet.Repeat(String topic, Packet.Fingerprint fingerprint)) {
      byte[] body = held.find(fingerprint);
      if (body == null) return fail("named a body that this node does not hold");
      return charge(body.length) ? new Message(topic, body) : null;
    }
    if (chunk.part() instanceof Packet.Opening(String topic, int length) && charge(length)) {
      open = new Message(topic, new byte[length]);
      filled = 0;
    }
    Message message = open;
    if (message == null) return null;
    if (chunk.length() > message.body().length - filled) return fail("overran a message");
    System.arraycopy(chunk.bytes(), chunk.offset(), message.body(), filled, chunk.length());
    filled += chunk.length();
    if (filled < message.body().length) return null;
    open = null;
    held.keep(stamp.round(), message.body());
    return message;
  }

  private boolean charge(int bytes) {
    unreadBytes += (long) bytes + OVERHEAD_BYTES;
    if (unreadBytes > maxUnreadBytes) {
      fail("sent more than the " + maxUnreadBytes + " bytes that this node can hold unread");
    }
    return failure == null;
  }

  private void refund(int bytes) {
    unreadBytes -= (long) bytes + OVERHEAD_BYTES;
  }

  private @Nullable Message fail(String reason) {
    if (failure == null) failure = reason;
    early.clear();
    unread.clear();
    open = null;
    return null;
  }
}
