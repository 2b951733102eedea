package org.crosscut.net.gateway;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.crosscut.net.socket.RawSocket;
import org.crosscut.protocol.control.HubSite;
import org.crosscut.protocol.control.Traffic;

/**
 * The bytes that this process has exchanged with each other site, TLS and retries included. It
 * remembers when the recent ones passed, since a node hears of a round only after it has begun.
 */
public final class Meter {
  /** Longer than a round waits for a site that has not heard of it. */
  static final long MEMORY_MILLIS = 30_000;

  /** A count that nobody has asked about for so long is over. */
  private static final long INTEREST_MILLIS = 600_000;

  private static final long SLOT_MILLIS = 20;

  /**
   * Anybody can call, so no more is counted than a few applicants cost. Otherwise a flood of calls
   * could have any round refused.
   */
  static final long MOST_OUTSIDE_BYTES_A_SECOND = 16 << 10;

  private record Key(int site, int session) {
    /** The id goes into every report, and 24 bits of it tell a link's few sessions apart. */
    static Key of(int site, long session) {
      return new Key(site, (int) (session & 0xFFFFFF));
    }
  }

  /** The bytes until {@code endMillis}, from the slot before on. */
  private static final class Slot {
    long endMillis;
    long sent;
    long received;

    void add(long moreSent, long moreReceived) {
      sent += moreSent;
      received += moreReceived;
    }
  }

  /** A session's recent slots, and the sum of the older ones that still count. */
  private static final class Line {
    final Deque<Slot> recent = new ArrayDeque<>();
    Slot older = new Slot();
  }

  private final int ownSite;
  private final LongSupplier clockMillis;
  private final long[] sent;
  private final long[] received;
  private final Map<Key, Line> lines = new HashMap<>();
  private final Key outside;
  private long outsideSecond;
  private long outsideBytes;
  private long countedFromMillis = Long.MAX_VALUE;
  private long askedMillis;
  private LongSupplier earlierBytes = () -> 0;

  Meter(int ownSite, int sites, LongSupplier clockMillis) {
    this.ownSite = ownSite;
    this.clockMillis = clockMillis;
    sent = new long[sites];
    received = new long[sites];
    // Any other site will do, since none knows this session and nothing comes back on it.
    HubSite other = ownSite == HubSite.HUB.site() ? HubSite.STANDBY : HubSite.HUB;
    outside = Key.of(other.site(), ThreadLocalRandom.current().nextLong());
  }

  public synchronized long sent(int site) {
    return sent[site];
  }

  public synchronized long received(int site) {
    return received[site];
  }

  /** To all sites together. */
  public synchronized long sent() {
    return LongStream.of(sent).sum();
  }

  /** From all sites together. */
  public synchronized long received() {
    return LongStream.of(received).sum();
  }

  /**
   * Each session's bytes since a moment of {@link System#nanoTime}, in milliseconds. That must be
   * recent, or have been asked about while it was.
   */
  public synchronized Traffic since(long fromMillis) {
    if (fromMillis > countedFromMillis) forgetOlder();
    countedFromMillis = fromMillis;
    askedMillis = clockMillis.getAsLong();
    Traffic.Flow before = Traffic.Flow.ofTraces(ownSite, earlierBytes.getAsLong());
    return new Traffic(
        Stream.concat(
                lines.entrySet().stream().map(line -> flow(line.getKey(), line.getValue())),
                Stream.of(before))
            .filter(flow -> flow.there() + flow.back() > 0)
            .toList());
  }

  /** Has each count begin with what traces have sent since the last round. That must not block. */
  public synchronized void beginWith(LongSupplier bytes) {
    earlierBytes = bytes;
  }

  /** Counts the socket's bytes, past and future, as the session's. */
  void watch(RawSocket socket, int site, long session) {
    socket.chargeTo(bytes -> add(site, session, bytes, 0), bytes -> add(site, session, 0, bytes));
  }

  synchronized void add(int site, long session, long moreSent, long moreReceived) {
    sent[site] += moreSent;
    received[site] += moreReceived;
    record(Key.of(site, session), moreSent, moreReceived);
  }

  /**
   * Counts bytes exchanged with a site that is no member, and so reports none. In a round they all
   * stand as sent by this one.
   */
  synchronized void addOutside(long bytes) {
    long second = clockMillis.getAsLong() / 1000;
    if (second != outsideSecond) outsideBytes = 0;
    outsideSecond = second;
    long counted = Math.min(bytes, MOST_OUTSIDE_BYTES_A_SECOND - outsideBytes);
    outsideBytes += counted;
    record(outside, counted, 0);
  }

  private void record(Key key, long moreSent, long moreReceived) {
    Deque<Slot> recent = lines.computeIfAbsent(key, _ -> new Line()).recent;
    long nowMillis = clockMillis.getAsLong();
    if (recent.isEmpty() || recent.getLast().endMillis <= nowMillis) {
      recent.add(new Slot());
      recent.getLast().endMillis = nowMillis + SLOT_MILLIS;
    }
    recent.getLast().add(moreSent, moreReceived);
  }

  /** Sums up or drops what is no longer recent. */
  synchronized void tidy() {
    long nowMillis = clockMillis.getAsLong();
    if (nowMillis - askedMillis > INTEREST_MILLIS) forgetOlder();
    for (Line line : lines.values()) {
      while (!line.recent.isEmpty()
          && line.recent.getFirst().endMillis < nowMillis - MEMORY_MILLIS) {
        addIfCounted(line.recent.removeFirst(), line.older);
      }
    }
    lines
        .values()
        .removeIf(line -> line.recent.isEmpty() && line.older.sent + line.older.received == 0);
  }

  private void forgetOlder() {
    countedFromMillis = Long.MAX_VALUE;
    lines.values().forEach(line -> line.older = new Slot());
  }

  private Traffic.Flow flow(Key key, Line line) {
    Slot sum = new Slot();
    sum.add(line.older.sent, line.older.received);
    line.recent.forEach(slot -> addIfCounted(slot, sum));
    return Traffic.Flow.at(ownSite, key.site, key.session, sum.sent, sum.received);
  }

  private void addIfCounted(Slot slot, Slot sum) {
    if (slot.endMillis > countedFromMillis) sum.add(slot.sent, slot.received);
  }
}
