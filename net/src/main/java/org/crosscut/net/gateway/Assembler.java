package org.crosscut.net.gateway;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.crosscut.base.codec.FormatException;
import org.crosscut.net.gateway.Packet.Chunk;
import org.crosscut.net.gateway.Packet.Fingerprint;
import org.crosscut.net.gateway.Packet.Label;
import org.crosscut.net.gateway.Packet.Position;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds one site's messages on disk, from chunks that may come twice or out of order. It follows
 * the site's newest stream, so the chunks of two are never spliced.
 */
final class Assembler {
  /** Ten seconds of a full link, behind one lane that has stalled. */
  static final int MOST_EARLY_CHUNKS = 4096;

  /** Further ones wait in the spool. Each other site has such a share of the heap. */
  private static final long MOST_EARLY_IN_HEAP =
      Runtime.getRuntime().maxMemory() / 256 / Outbox.CHUNK_BYTES;

  /** A chunk that has come before its turn. */
  private interface Early {
    Chunk get() throws IOException;
  }

  /** A message that is being written, and where its body is in the spool. */
  private record Message(Label label, long offset) {}

  private final Spool spool;
  private final Consumer<Label> sink;
  private final Map<Integer, Early> early = new HashMap<>();
  private final Map<Fingerprint, Long> offsets = new ConcurrentHashMap<>();
  private final Map<Fingerprint, String> porters = new ConcurrentHashMap<>();
  private final Map<Fingerprint, Integer> losses = new ConcurrentHashMap<>();
  private final ReadAhead readAhead = new ReadAhead();
  private volatile Position lacks = Position.NONE;
  private @Nullable Message open;
  private int filled;

  /** {@code sink} gets each whole message, in the order sent. */
  Assembler(Spool spool, Consumer<Label> sink) {
    this.spool = spool;
    this.sink = sink;
  }

  /** The first chunk that has yet to be put in its place. This never waits for the disk. */
  Position lacks() {
    return lacks;
  }

  /** The bodies that are whole. Nor does this wait. */
  Set<Fingerprint> bodies() {
    return offsets.keySet();
  }

  /**
   * The body, if it is whole on this node.
   *
   * @throws IOException if the disk does not give it back. It is then no longer here.
   */
  byte @Nullable [] read(Fingerprint body) throws IOException {
    Long offset = offsets.get(body);
    if (offset == null) return null;
    try {
      return spool.read(offset, body.length());
    } catch (IOException e) {
      lose(body, offset);
      throw e;
    }
  }

  /** How often the disk has lost the body. */
  int losses(Fingerprint body) {
    return losses.getOrDefault(body, 0);
  }

  private synchronized void lose(Fingerprint body, long offset) {
    if (offsets.remove(body, offset)) losses.merge(body, 1, Integer::sum);
  }

  /** As {@link ReadAhead#after}, without those that are here. */
  List<Fingerprint> wantedAfter(Fingerprint body) {
    return readAhead.after(body).stream().filter(next -> !offsets.containsKey(next)).toList();
  }

  /** The porter that was given the body, unless it is here. */
  @Nullable String porterOf(Fingerprint body) {
    return offsets.containsKey(body) ? null : porters.get(body);
  }

  /**
   * Takes a chunk.
   *
   * @throws FormatException if its stream makes no sense, or is too far out of order
   */
  synchronized void accept(Chunk chunk) throws IOException {
    Position at = chunk.position();
    if (at.isInLaterStreamThan(lacks)) follow(at.withSequence(0));
    if (lacks.isInLaterStreamThan(at) || at.sequence() < lacks.sequence()) return;
    if (early.size() >= MOST_EARLY_CHUNKS) {
      early.clear();
      throw new FormatException("chunk " + lacks.sequence() + " is long overdue");
    }
    // By distance and not by count, so that chunks in the spool never crowd out the near ones.
    boolean near = at.sequence() - lacks.sequence() <= MOST_EARLY_IN_HEAP;
    early.put(at.sequence(), near ? () -> chunk : spooled(chunk));
    for (Early due; (due = early.remove(lacks.sequence())) != null; ) {
      place(due.get());
      lacks = lacks.withSequence(lacks.sequence() + 1);
    }
  }

  private Early spooled(Chunk chunk) throws IOException {
    Position at = chunk.position();
    Packet.Part part = chunk.part();
    int length = chunk.bytes().length;
    long offset = spool.reserve(length);
    spool.write(offset, chunk.bytes());
    return () -> new Chunk(at, part, spool.read(offset, length));
  }

  /** Gives up the stream, and takes any that comes next. */
  synchronized void forgetStream() {
    follow(Position.NONE);
  }

  private void follow(Position start) {
    lacks = start;
    early.clear();
    open = null;
  }

  private void place(Chunk chunk) throws IOException {
    switch (chunk.part()) {
      case Packet.Repeat(Label label) -> {
        if (!offsets.containsKey(label.body()) && losses(label.body()) == 0) {
          throw nonsense("names a body that is not here");
        }
        sink.accept(label);
      }
      case Packet.Placed(Label label, String porter) -> {
        porters.put(label.body(), porter);
        readAhead.placed(label.body(), porter);
        sink.accept(label);
      }
      case Packet.Opening(Label label) -> {
        Message message = new Message(label, spool.reserve(label.body().length()));
        if (!fill(message, 0, chunk.bytes())) {
          if (open != null) throw nonsense("begins a long message within another");
          open = message;
          filled = chunk.bytes().length;
        }
      }
      case Packet.Continuation _ -> {
        if (open == null) throw nonsense("continues no message");
        if (fill(open, filled, chunk.bytes())) open = null;
        filled += chunk.bytes().length;
      }
    }
  }

  /** Returns whether these bytes complete the message. */
  private boolean fill(Message message, int from, byte[] bytes) throws IOException {
    Fingerprint body = message.label.body();
    if (bytes.length > body.length() - from) throw nonsense("overruns its message");
    spool.write(message.offset + from, bytes);
    if (from + bytes.length < body.length()) return false;
    offsets.putIfAbsent(body, message.offset);
    sink.accept(message.label);
    return true;
  }

  private FormatException nonsense(String what) {
    forgetStream();
    return new FormatException("a chunk " + what);
  }
}
