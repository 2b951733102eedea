package org.crosscut.net.gateway;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.crosscut.net.gateway.Packet.Chunk;
import org.crosscut.net.gateway.Packet.Fingerprint;
import org.crosscut.net.gateway.Packet.Position;
import org.jspecify.annotations.Nullable;

/**
 * The chunks of one attempt for one site. They stay until the attempt ends, so no acknowledgments
 * are needed: a new connection says where to go on from.
 */
final class Outbox {
  static final int CHUNK_BYTES = 64 << 10;

  private static final byte[] NO_BYTES = {};
  private static final Supplier<byte[]> NO_BODY = () -> NO_BYTES;

  /** A chunk, but for its bytes. */
  private record Planned(Packet.Part part, Supplier<byte[]> body, int offset, int length) {}

  private final Stamp stamp;
  private final long term;
  private final List<Planned> chunks = new ArrayList<>();
  private final Set<String> topics = new HashSet<>();
  private int next;
  private boolean finished;

  /** The body that the last chunk came from, and what gave it. */
  private byte[] openBody = NO_BYTES;

  private Supplier<byte[]> openSource = NO_BODY;

  Outbox(Stamp stamp, long term) {
    this.stamp = stamp;
    this.term = term;
  }

  Stamp stamp() {
    return stamp;
  }

  /** Queues a message; as its fingerprint alone, if one is given. */
  void add(String topic, int bodyLength, Supplier<byte[]> body, @Nullable Fingerprint held) {
    if (!topics.add(topic)) {
      throw new IllegalStateException("topic " + topic + " was already sent in " + stamp);
    }
    if (held != null) {
      append(new Packet.Repeat(topic, held), NO_BODY, 0, 0);
      return;
    }
    int offset = Math.min(bodyLength, CHUNK_BYTES);
    append(new Packet.Opening(topic, bodyLength), body, 0, offset);
    while (offset < bodyLength) {
      int length = Math.min(bodyLength - offset, CHUNK_BYTES);
      append(new Packet.Continuation(), body, offset, length);
      offset += length;
    }
  }

  long unsentBytes() {
    return chunks.stream().skip(next).mapToLong(Planned::length).sum();
  }

  @Nullable Chunk poll() {
    if (next >= chunks.size()) return null;
    Planned planned = chunks.get(next);
    if (!planned.body.equals(openSource)) {
      openBody = planned.body.get();
      openSource = planned.body;
    }
    Position position = new Position(stamp, term, next++);
    return new Chunk(position, planned.part, openBody, planned.offset, planned.length);
  }

  /** From now on, a receiver that holds none of the chunks is a new leader with no use for them. */
  void finish() {
    finished = true;
  }

  /** Goes back to the first chunk that the receiver lacks, or stops if it has moved on. */
  void resume(Position lacks) {
    if (stamp.equals(lacks.stamp()) && term == lacks.term()) {
      next = lacks.sequence();
    } else {
      next = finished || stamp.isBefore(lacks.stamp()) ? Integer.MAX_VALUE : 0;
    }
  }

  private void append(Packet.Part part, Supplier<byte[]> body, int offset, int length) {
    chunks.add(new Planned(part, body, offset, length));
  }
}
