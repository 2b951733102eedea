package org.crosscut.net.gateway;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.crosscut.base.Aborted;
import org.crosscut.net.gateway.Packet.Chunk;
import org.crosscut.net.gateway.Packet.Fingerprint;
import org.crosscut.net.gateway.Packet.Holding;
import org.crosscut.net.gateway.Packet.Label;
import org.crosscut.net.gateway.Packet.Parcel;
import org.crosscut.net.gateway.Packet.Position;
import org.crosscut.net.socket.Threads;
import org.crosscut.protocol.control.AttemptId;
import org.crosscut.protocol.control.Letters;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The courier traffic with one other site, across rounds, attempts and connections. The inbox is
 * for the newest round that either end has begun. No lock is held while the disk is used.
 */
final class Mail {
  private static final Logger LOG = LoggerFactory.getLogger(Mail.class);

  /** For smaller bodies, telling a new leader that they are here saves too little. */
  private static final int LEAST_ANNOUNCED_BYTES = 256;

  private static final Holding NOTHING_HELD = new Holding(0, List.of());

  private final Path folder;
  private final Allowance allowance;
  private final Inbox.Witness witness;
  private @Nullable Inbox inbox;
  private @Nullable Outbox outbox;
  private @Nullable IOException outboxFailure;
  private Detours detours = new Detours(0);
  private final List<String> porterLanes = new ArrayList<>();
  private int carriers;
  private long roundsOver;
  private long wantsAllOf;
  private int streamsUsed;
  private Holding heldThere = NOTHING_HELD;
  private volatile @Nullable Long chunkNanos;

  /** The session whose lanes may take chunks, or null while the other site has no leader. */
  private @Nullable Object route;

  /** What the other site must hear when an attempt opens. */
  enum Opened {
    NOTHING_NEW,
    /** This leader now computes the round, and so wants its messages. */
    FIRST,
    /** Chunks were dropped, which only a new session mends. */
    AFTER_LOSS
  }

  Mail(Path folder, Allowance allowance, Inbox.Witness witness) {
    this.allowance = allowance;
    this.folder = folder;
    this.witness = witness;
  }

  synchronized Opened open(AttemptId attempt, int since, long term) {
    release(attempt.round() - 1);
    Inbox open = inboxFor(attempt.round());
    boolean dropped = open != null && open.begin(attempt.number(), since);
    boolean first = outbox == null;
    if (outbox == null) {
      outbox =
          new Outbox(
              new Position(attempt.round(), term, ++streamsUsed, 0),
              new Spool(folder),
              detoursIn(attempt.round()));
      outboxFailure = null;
      learn(heldThere);
    }
    outbox.begin(attempt.number(), since);
    return dropped ? Opened.AFTER_LOSS : first ? Opened.FIRST : Opened.NOTHING_NEW;
  }

  /** Wakes the attempt's receivers. What it has sent goes on leaving. */
  synchronized void end(AttemptId attempt) {
    if (inbox != null && inbox.round() == attempt.round()) inbox.end(attempt.number());
  }

  /** Ends this round and earlier ones, here and for chunks still to come. */
  synchronized void release(long round) {
    roundsOver = Math.max(roundsOver, round);
    if (inbox != null && inbox.round() <= round) {
      inbox.discard();
      inbox = null;
    }
    if (outbox != null && outbox.start().round() <= round) dropOutbox();
  }

  /** Forgets what this node has sent. */
  synchronized void dropOutbox() {
    if (outbox == null) return;
    streamsUsed = outbox.start().stream();
    outbox.spool().discard();
    outbox = null;
  }

  /** Returns whether the attempt had not sent the message yet. */
  boolean send(AttemptId attempt, String topic, byte[] body) throws IOException {
    Fingerprint content = Fingerprint.of(body);
    Outbox open;
    Long offset;
    synchronized (this) {
      open = outboxFor(attempt);
      offset = open.offsetOf(content);
    }
    if (offset == null) {
      offset = open.spool().reserve(body.length);
      open.spool().write(offset, body);
    }
    synchronized (this) {
      notifyAll();
      return outboxFor(attempt).add(topic, content, offset);
    }
  }

  /** The round's inbox, unless the round is over. */
  synchronized @Nullable Inbox inbox(long round) {
    return inbox != null && inbox.round() == round ? inbox : null;
  }

  /** What the open attempt has made of the site's messages. Their loss contradicts it. */
  synchronized Letters.Use use(AttemptId attempt) {
    return inbox != null && inbox.round() == attempt.round()
        ? inbox.use()
        : new Letters.Use(OptionalInt.empty(), true);
  }

  /** Why messages that were queued will never leave, if so. */
  synchronized Optional<IOException> failure() {
    return Optional.ofNullable(outboxFailure);
  }

  /** Takes a chunk from the other site. */
  void accept(Chunk chunk) {
    Inbox open = inboxFor(chunk.position().round());
    if (open != null) {
      chunkNanos = System.nanoTime();
      open.accept(chunk);
    }
  }

  /** The first chunk that this end lacks. */
  synchronized Position lacks() {
    return inbox == null ? Position.NONE : inbox.assembler().lacks();
  }

  /** Takes any stream that comes next, because the other site's terms have begun again. */
  synchronized void forgetStream() {
    if (inbox != null) Threads.POOL.execute(inbox.assembler()::forgetStream);
  }

  synchronized void wantAll(long round) {
    wantsAllOf = round;
  }

  /** What to tell the other site's leader, if this one computes the round. */
  synchronized Optional<Holding> holding() {
    if (outbox == null || inbox == null) return Optional.empty();
    List<Fingerprint> bodies =
        inbox.assembler().bodies().stream()
            .filter(body -> body.length() >= LEAST_ANNOUNCED_BYTES)
            .limit(Packet.MOST_HELD_BODIES)
            .toList();
    return Optional.of(new Holding(inbox.round(), inbox.round() == wantsAllOf, bodies));
  }

  /** Sends from now on by another session, starting with what its far end lacks. */
  synchronized void reroute(Object session, Position lacks) {
    route = session;
    heldThere = NOTHING_HELD;
    if (outbox != null) outbox.resume(lacks);
    notifyAll();
  }

  /** Stops sending until {@link #reroute}. */
  synchronized void suspend() {
    route = null;
    heldThere = NOTHING_HELD;
  }

  synchronized void learn(Holding holding) {
    heldThere = holding;
    if (outbox != null && outbox.start().round() == holding.round()) outbox.asked(holding);
    notifyAll();
  }

  synchronized long unsentBytes() {
    return outbox == null ? 0 : outbox.unsentBytes();
  }

  /** What could leave now, or -1 if this node has no round to send in. */
  synchronized long backlogBytes() {
    if (outbox == null) return -1;
    return route != null && isDue(route) ? outbox.unsentBytes() : 0;
  }

  /** How many {@link ExtraLane}s take chunks. */
  synchronized int carriers() {
    return carriers;
  }

  synchronized void countCarriers(int more) {
    boolean wasLossy = isLossy();
    carriers += more;
    if (wasLossy && !isLossy()) notifyAll();
  }

  /** The first lanes and the porters' then take nothing: they would sit on it for many seconds. */
  private boolean isLossy() {
    return carriers > Widening.TRIAL_LANES;
  }

  /**
   * Waits until the session is the route and there is something to send. Returns null instead
   * whenever the lane has {@code otherWork}, which it announces by {@link #wakeLanes}.
   */
  @Nullable Chunk nextChunk(Object session, int lane, BooleanSupplier otherWork)
      throws InterruptedException {
    while (true) {
      synchronized (this) {
        while (!otherWork.getAsBoolean() && (isSpared(lane) || !isDue(session))) wait();
      }
      if (otherWork.getAsBoolean()) return null;
      Chunk chunk = pollChunk(session);
      if (chunk != null) return chunk;
    }
  }

  /** Beside porters the hub's leader keeps one busy lane, to carry signals through a full link. */
  private boolean isSpared(int lane) {
    if (ExtraLane.isOne(lane)) return lane == ExtraLane.HERALD;
    return isLossy()
        || (lane > Session.CONTROL_LANE + 1 && porterLanes.stream().anyMatch(detours::trusts));
  }

  /** The next chunk for the session, if there is one now. */
  @Nullable Chunk pollChunk(Object session) {
    Outbox open;
    Outbox.Planned next;
    synchronized (this) {
      open = outbox;
      if (open == null || !isDue(session) || !allowance.take(open.nextLength())) return null;
      next = open.take();
    }
    try {
      return new Chunk(
          next.position(), next.part(), open.spool().read(next.offset(), next.length()));
    } catch (IOException e) {
      fail(open, e);
      return null;
    }
  }

  private boolean isDue(Object session) {
    int length = session.equals(route) && outbox != null ? outbox.nextLength() : -1;
    return length >= 0 && allowance.covers(length);
  }

  /** Waits for a message that this porter should take. */
  Parcel nextParcel(long round, String porter, Packet.Terms terms) throws InterruptedException {
    while (true) {
      Outbox open;
      Label label;
      long offset;
      synchronized (this) {
        open = outboxIn(round);
        boolean mayTake = route != null && !isLossy() && detours.trusts(porter);
        label = open != null && mayTake ? open.peekParcel(terms) : null;
        if (open == null || label == null || !allowance.take(label.body().length())) {
          wait();
          continue;
        }
        open.remove(label);
        offset = Objects.requireNonNull(open.offsetOf(label.body()));
      }
      try {
        return new Parcel(round, label, open.spool().read(offset, label.body().length()));
      } catch (IOException e) {
        fail(open, e);
      }
    }
  }

  /** How many lanes to porters are ready for parcels. */
  synchronized int porterLanes() {
    return porterLanes.size();
  }

  synchronized void leave(long round, String porter, boolean stalled) {
    porterLanes.remove(porter);
    if (stalled) detoursIn(round).noteStall(porter);
    notifyAll();
  }

  synchronized void join(String porter, Holding holding) {
    porterLanes.add(porter);
    holding.bodies().forEach(body -> detoursIn(holding.round()).place(body, porter));
  }

  synchronized void placed(long round, Label label, String porter) {
    detoursIn(round).noteAnswer(porter);
    detoursIn(round).place(label.body(), porter);
    giveBack(round, List.of(label));
  }

  synchronized void giveBack(long round, List<Label> labels) {
    Outbox open = outboxIn(round);
    if (open != null) labels.forEach(open::putBack);
    notifyAll();
  }

  synchronized void lose(Packet.Lost lost) {
    Outbox open = outboxIn(lost.round());
    boolean fromPorter = detoursIn(lost.round()).lose(lost.body());
    if (open != null && (open.noteLosses(lost.body(), lost.losses()) || fromPorter)) {
      open.resend(lost.body());
    }
    notifyAll();
  }

  /** What is noted for a round that is over is dropped. */
  private Detours detoursIn(long round) {
    if (detours.round() < round) detours = new Detours(round);
    return detours.round() == round ? detours : new Detours(round);
  }

  private @Nullable Outbox outboxIn(long round) {
    return outbox != null && outbox.start().round() == round ? outbox : null;
  }

  synchronized void wakeLanes() {
    notifyAll();
  }

  /** How long ago a chunk came that was still wanted. */
  long millisSinceChunk() {
    Long last = chunkNanos;
    return last == null ? Long.MAX_VALUE : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - last);
  }

  /** A body that cannot be read ends the attempt, and not the session. The next sends it anew. */
  private synchronized void fail(Outbox open, IOException cause) {
    if (open.equals(outbox)) {
      LOG.warn("cannot read a message that was queued: {}", cause.toString());
      outboxFailure = cause;
      dropOutbox();
    }
  }

  private synchronized @Nullable Inbox inboxFor(long round) {
    if (round <= roundsOver) return null;
    if (inbox != null && inbox.round() < round) release(round - 1);
    if (inbox == null) inbox = new Inbox(round, folder, witness);
    return inbox.round() == round ? inbox : null;
  }

  private Outbox outboxFor(AttemptId attempt) throws IOException {
    if (outboxFailure != null) throw outboxFailure;
    if (outbox == null || !outbox.isFor(attempt))
      throw new Aborted("attempt " + attempt + " is over");
    return outbox;
  }
}
