package org.crosscut.net.gateway;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosscut.base.Aborted;
import org.crosscut.net.gateway.Packet.Fingerprint;
import org.crosscut.net.gateway.Packet.Label;
import org.crosscut.net.gateway.Packet.Position;
import org.crosscut.protocol.control.AttemptId;
import org.crosscut.protocol.wire.Topics;
import org.jspecify.annotations.Nullable;

/**
 * What one leader sends to one site in one round, over all its attempts. It only plans: the bodies
 * are in a spool. Not thread-safe.
 *
 * <p>Chunks are numbered as they leave, so a message of one chunk overtakes longer ones. They need
 * no acknowledgments, since a new connection says where to go on from. A receiver that cannot go on
 * is a new leader, and gets a new stream with the present attempt's messages, once it asks.
 */
final class Outbox {
  static final int CHUNK_BYTES = 64 << 10;

  /** A chunk, whose bytes are still in the spool. */
  record Planned(Position position, Packet.Part part, long offset, int length) {}

  private final Spool spool;
  private final Detours detours;
  private final Map<Fingerprint, Long> offsets = new HashMap<>();
  private final Map<String, Label> byTopic = new LinkedHashMap<>();
  private final Deque<Label> brief = new ArrayDeque<>();
  private final Deque<Label> bulk = new ArrayDeque<>();
  private final List<Planned> stream = new ArrayList<>();

  /** The bodies that the receiver has, or will have by the end of the stream. */
  private final Set<Fingerprint> there = new HashSet<>();

  /** How often this stream's receiver has said that its disk lost a body. */
  private final Map<Fingerprint, Integer> losses = new HashMap<>();

  private Position start;
  private int next;
  private boolean unasked;
  private int attempt;

  /** The long message of which the stream has the first {@link #begunBytes}. */
  private @Nullable Fingerprint begun;

  private int begunBytes;

  Outbox(Position start, Spool spool, Detours detours) {
    this.detours = detours;
    this.start = start;
    this.spool = spool;
  }

  Spool spool() {
    return spool;
  }

  Position start() {
    return start;
  }

  boolean isFor(AttemptId id) {
    return id.round() == start.round() && id.number() == attempt;
  }

  /** What attempts from {@code since} on have queued goes on leaving. */
  void begin(int number, int since) {
    attempt = number;
    dropQueued(since);
  }

  @Nullable Long offsetOf(Fingerprint body) {
    return offsets.get(body);
  }

  /**
   * Queues a message of the present attempt, and returns false if it already has.
   *
   * @throws Aborted if that had another body
   */
  boolean add(String topic, Fingerprint body, long offset) {
    Label known = byTopic.get(topic);
    if (known != null && !known.body().equals(body)) {
      if (known.attempt() == attempt) throw new Aborted("two ranks disagree about " + topic);
      // The receiver will withhold the rest of what earlier attempts sent.
      dropQueued(attempt);
    } else if (known != null && known.attempt() == attempt) {
      return false;
    }
    Label label = new Label(attempt, topic, body);
    offsets.putIfAbsent(body, offset);
    byTopic.put(topic, label);
    queue(label);
    return true;
  }

  /** What will leave unless the round ends, which is nothing while the receiver has not asked. */
  long unsentBytes() {
    if (unasked) return 0;
    long queued =
        Stream.concat(brief.stream(), bulk.stream())
            .map(Label::body)
            .distinct()
            .filter(this::isUnsent)
            .mapToLong(Fingerprint::length)
            .sum();
    long planned = stream.subList(next, stream.size()).stream().mapToLong(Planned::length).sum();
    return queued + planned + (begun == null ? 0 : begun.length() - begunBytes);
  }

  /** The length of the chunk to send next, or -1. Its message stays free for a porter. */
  int nextLength() {
    if (unasked) return -1;
    if (next < stream.size()) return stream.get(next).length();
    moveLongOnesToBulk();
    if (brief.isEmpty() && begun != null) return Math.min(begun.length() - begunBytes, CHUNK_BYTES);
    Label label = brief.isEmpty() ? bulk.peek() : brief.peek();
    if (label == null) return -1;
    return isUnsent(label.body()) ? Math.min(label.body().length(), CHUNK_BYTES) : 0;
  }

  /** Takes the chunk that has the {@link #nextLength}, which must not be -1. */
  Planned take() {
    if (next == stream.size()) planNext();
    return stream.get(next++);
  }

  /** Goes back to the first chunk that the receiver lacks, or else begins a new stream. */
  void resume(Position lacks) {
    if (lacks.withSequence(0).equals(start) && lacks.sequence() <= stream.size()) {
      next = lacks.sequence();
      return;
    }
    there.stream().filter(body -> body.length() > CHUNK_BYTES).forEach(detours::withhold);
    there.clear();
    losses.clear();
    if (stream.isEmpty()) return;
    start = new Position(start.round(), start.term(), start.stream() + 1, 0);
    stream.clear();
    next = 0;
    begun = null;
    unasked = true;
    dropQueued(Integer.MAX_VALUE);
    byTopic.values().stream().filter(label -> label.attempt() == attempt).forEach(this::queue);
  }

  /** Hears that the receiver computes this round, and which bodies it has. */
  void asked(Packet.Holding holding) {
    there.addAll(holding.bodies());
    if (holding.wantsAll()) {
      Set<Fingerprint> released =
          offsets.keySet().stream().filter(detours::release).collect(Collectors.toSet());
      // Until it was asked, no label had left the queue.
      if (!unasked)
        byTopic.values().stream()
            .filter(label -> released.contains(label.body()))
            .forEach(bulk::add);
    }
    unasked = false;
  }

  /**
   * The next message for a porter, if there is a backlog. It leaves the queue by {@link #remove}.
   */
  @Nullable Label peekParcel(Packet.Terms terms) {
    Label first = null;
    long backlog = 0;
    Iterator<Label> queued = Stream.concat(brief.stream(), bulk.stream()).iterator();
    while (!unasked && queued.hasNext()) {
      Label label = queued.next();
      if (!terms.isBulk(label.body()) || !isUnsent(label.body())) continue;
      if (first == null && detours.mayTake(label.body())) first = label;
      backlog += label.body().length();
      if (first != null && backlog > terms.leastBacklogBytes()) return first;
    }
    return null;
  }

  void remove(Label label) {
    if (!brief.remove(label)) bulk.remove(label);
  }

  /** Takes back a message that went to a porter. If that has it, only its label is left to send. */
  void putBack(Label label) {
    if (offsets.containsKey(label.body())) brief.add(label);
  }

  /** Hears how often the receiver's disk has lost a body, and returns whether that is news. */
  boolean noteLosses(Fingerprint body, int count) {
    if (count <= losses.getOrDefault(body, 0)) return false;
    losses.put(body, count);
    there.remove(body);
    return true;
  }

  /** Sends a body again, ahead of the other long ones, because the receiver waits for it. */
  void resend(Fingerprint body) {
    byTopic.values().stream().filter(label -> label.body().equals(body)).forEach(bulk::addFirst);
  }

  private boolean isUnsent(Fingerprint body) {
    return !there.contains(body) && !isAtPorter(body);
  }

  private boolean isAtPorter(Fingerprint body) {
    return detours.porterOf(body) != null;
  }

  private void queue(Label label) {
    if (isLong(label) && Topics.overtakes(label.topic())) bulk.addFirst(label);
    else (isLong(label) ? bulk : brief).add(label);
  }

  private static boolean isLong(Label label) {
    return label.body().length() > CHUNK_BYTES;
  }

  private void dropQueued(int before) {
    brief.removeIf(label -> label.attempt() < before);
    bulk.removeIf(label -> label.attempt() < before);
  }

  /** A long message is among the brief ones only for as long as a porter has its body. */
  private void moveLongOnesToBulk() {
    while (!brief.isEmpty() && isLong(brief.element()) && !isAtPorter(brief.element().body())) {
      bulk.addFirst(brief.remove());
    }
  }

  private void planNext() {
    if (!brief.isEmpty()) {
      open(brief.remove());
    } else if (begun != null) {
      Fingerprint body = begun;
      begunBytes += plan(new Packet.Continuation(), body, begunBytes);
      if (begunBytes == body.length()) begun = null;
    } else if (!bulk.isEmpty()) {
      open(bulk.remove());
    }
  }

  private void open(Label label) {
    Fingerprint body = label.body();
    String porter = detours.porterOf(body);
    if (porter != null) {
      plan(new Packet.Placed(label, porter), body, body.length());
    } else if (!there.add(body)) {
      plan(new Packet.Repeat(label), body, body.length());
    } else if (plan(new Packet.Opening(label), body, 0) < body.length()) {
      begun = body;
      begunBytes = CHUNK_BYTES;
    }
  }

  /** Returns how many of the body's bytes the chunk has. */
  private int plan(Packet.Part part, Fingerprint body, int from) {
    int length = Math.min(body.length() - from, CHUNK_BYTES);
    long offset = Objects.requireNonNull(offsets.get(body)) + from;
    stream.add(new Planned(start.withSequence(stream.size()), part, offset, length));
    return length;
  }
}
