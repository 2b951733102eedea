package org.crosscut.net.gateway;

import java.util.BitSet;

/**
 * The {@link ExtraLane}s of a session: as many as either end wishes for. The end that dialled keeps
 * them open, each in a numbered place. Thread-safe.
 */
final class Width {
  /** The wish of a release that knows no such lanes. */
  static final int FIXED = -1;

  private final BitSet taken = new BitSet();
  private int own;
  private int far = FIXED;
  private volatile int places;
  private boolean closed;

  synchronized int own() {
    return own;
  }

  synchronized boolean isFixed() {
    return far == FIXED;
  }

  /** Returns whether that is a change. */
  synchronized boolean wish(int lanes) {
    boolean changed = own != lanes;
    own = lanes;
    return recount() || changed;
  }

  /** Returns whether that changes the places. */
  synchronized boolean hearWish(int lanes) {
    far = Math.min(lanes, Widening.MOST_LANES);
    return recount();
  }

  boolean wants(int place) {
    return place < places;
  }

  /** Waits for a place that lacks its lane, and takes it. Returns -1 once the session has ended. */
  synchronized int takePlace() throws InterruptedException {
    while (!closed && !wants(taken.nextClearBit(0))) wait();
    if (closed) return -1;
    int place = taken.nextClearBit(0);
    taken.set(place);
    return place;
  }

  synchronized void leavePlace(int place) {
    taken.clear(place);
    notifyAll();
  }

  synchronized void close() {
    closed = true;
    notifyAll();
  }

  private boolean recount() {
    int before = places;
    int carriers = Math.max(own, far);
    places = carriers == 0 ? 0 : ExtraLane.HERALDS + carriers;
    if (places > before) notifyAll();
    return places != before;
  }
}
