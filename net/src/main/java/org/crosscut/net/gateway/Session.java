package org.crosscut.net.gateway;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.crosscut.net.socket.Connection;
import org.crosscut.net.socket.Threads;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections, or lanes, to one voter of another site. They die together. */
final class Session {
  static final int CONTROL_LANE = 0;

  /** Carries all, where heartbeats are rare and a second handshake is not worth its bytes. */
  static final int ONLY_LANE = 126;

  private static final Logger LOG = LoggerFactory.getLogger(Session.class);
  private static final int MAX_QUEUED_SIGNALS = 64;
  private static final int MAX_QUEUED_PACKETS = 1024;

  /** Heartbeats are smaller than this, and the pieces of a file larger. */
  private static final int MAX_REPEATED_BYTES = Outbox.CHUNK_BYTES / 8;

  private interface Source {
    Packet next() throws InterruptedException;
  }

  private final long id;
  private final Peer peer;
  private final BlockingQueue<Packet> control = new LinkedBlockingQueue<>(MAX_QUEUED_PACKETS);
  private final List<Runnable> closers = new ArrayList<>();
  private final AtomicInteger silentTicks = new AtomicInteger();
  private final AtomicInteger newslessTicks = new AtomicInteger();
  private final AtomicLong signalsSent = new AtomicLong();
  private final AtomicLong newestHeard = new AtomicLong();
  private volatile Packet.Signal newestSignal = new Packet.Signal(0, new byte[0]);
  private final CountDownLatch bulkOrEnd = new CountDownLatch(1);
  private final CountDownLatch answerOrEnd = new CountDownLatch(1);
  private final Width width = new Width();
  private boolean closed;
  private volatile boolean answered;

  Session(long id, Peer peer) {
    this.id = id;
    this.peer = peer;
  }

  long id() {
    return id;
  }

  Width width() {
    return width;
  }

  /** Whether the far end has shown by a packet that it accepts this end. */
  boolean wasAnswered() {
    return answered;
  }

  /** Waits until it has, or the session has ended. */
  void awaitAnswer() throws InterruptedException {
    answerOrEnd.await();
  }

  /** Numbers a signal of this session. Bulk lanes repeat it until there is a newer one. */
  Packet.Signal number(byte[] body) {
    Packet.Signal signal = new Packet.Signal(signalsSent.incrementAndGet(), body);
    if (body.length <= MAX_REPEATED_BYTES) newestSignal = signal;
    return signal;
  }

  Packet.Signal newestSignal() {
    return newestSignal;
  }

  /** Notes a signal from the far end, and returns whether it is the latest yet. */
  boolean isNews(Packet.Signal signal) {
    boolean news = newestHeard.getAndAccumulate(signal.number(), Math::max) < signal.number();
    if (news) resetSilence();
    return news;
  }

  /**
   * Queues a packet for the control lane. Behind a stalled peer, what will be repeated is dropped.
   */
  void enqueue(Packet packet) {
    if (packet instanceof Packet.Signal && control.size() >= MAX_QUEUED_SIGNALS) return;
    if (packet instanceof Packet.Lost && control.size() >= MAX_QUEUED_SIGNALS / 2) return;
    if (!control.offer(packet)) close();
  }

  /** Counts a tick of the clock, and returns how many have passed since anything was heard. */
  int tick() {
    newslessTicks.incrementAndGet();
    return silentTicks.incrementAndGet();
  }

  /** The same, but for chunks and repeats, which may have lain in a paused node's kernel. */
  int ticksSinceNews() {
    return newslessTicks.get();
  }

  void resetSilence() {
    silentTicks.set(0);
    newslessTicks.set(0);
  }

  void noteBulk() {
    bulkOrEnd.countDown();
  }

  /** Waits until a full chunk has crossed, or the session has ended. */
  void awaitBulk() throws InterruptedException {
    bulkOrEnd.await();
  }

  /** Reads and writes one lane until the session ends. */
  void run(int lane, Connection connection) throws IOException {
    BulkLane bulk = new BulkLane(this, lane, peer.mail());
    boolean controls = lane == CONTROL_LANE || lane == ONLY_LANE;
    onClose(connection::close);
    Writer writer = new Writer(lane, connection);
    if (controls) writer.drain(control::take);
    if (lane != CONTROL_LANE) writer.drain(bulk::next);
    Shorthand shorthand = new Shorthand();
    try {
      while (true) {
        Packet packet = shorthand.expand(Packet.readFrom(connection));
        answered = !(packet instanceof Packet.Retired);
        if (answered) answerOrEnd.countDown();
        if (controls && !(packet instanceof Packet.Chunk)) resetSilence();
        received(packet);
        bulk.received(packet);
      }
    } finally {
      close();
      peer.forget(this);
    }
  }

  void received(Packet packet) {
    silentTicks.set(0);
    peer.received(this, packet);
    giveWayAfter(packet);
  }

  /** Runs the action when the session closes, or now if it has. */
  synchronized void onClose(Runnable closer) {
    if (closed) {
      closer.run();
    } else {
      closers.add(closer);
    }
  }

  synchronized void withdraw(Runnable closer) {
    closers.remove(closer);
  }

  synchronized void close() {
    closed = true;
    width.close();
    answerOrEnd.countDown();
    bulkOrEnd.countDown();
    closers.forEach(Runnable::run);
    closers.clear();
  }

  /** Writes one lane. Its sources take turns. */
  private final class Writer {
    private final int lane;
    private final Connection connection;
    private final Shorthand shorthand = new Shorthand();
    private final ReentrantLock turn = new ReentrantLock(true);

    Writer(int lane, Connection connection) {
      this.lane = lane;
      this.connection = connection;
    }

    void drain(Source source) {
      var task = (lane == ONLY_LANE ? Threads.LIGHT : Threads.POOL).submit(() -> writeAll(source));
      onClose(() -> task.cancel(true));
    }

    private void writeAll(Source source) {
      try {
        while (true) write(source.next());
      } catch (IOException | InterruptedException e) {
        LOG.debug("lane {} to site {} ended: {}", lane, peer.site(), e.toString());
      } finally {
        close();
      }
    }

    private void write(Packet packet) throws IOException {
      turn.lock();
      try {
        shorthand.shorten(packet).writeTo(connection);
      } finally {
        turn.unlock();
      }
      giveWayAfter(packet);
    }
  }

  /** Nothing preempts a virtual thread, and a lane that is never idle would keep its carrier. */
  @SuppressWarnings("ThreadPriorityCheck")
  static void giveWayAfter(Packet packet) {
    if (packet instanceof Packet.Chunk && Thread.currentThread().isVirtual()) Thread.yield();
  }
}
