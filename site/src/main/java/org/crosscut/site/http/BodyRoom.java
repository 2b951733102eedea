package org.crosscut.site.http;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * The memory that all requests' bodies share. When it is short, the senders that have been at it
 * longest lose theirs, so that stalled ones cannot keep others out.
 */
final class BodyRoom {
  /** A body that has been arriving for less than this is not the cause of a shortage. */
  private static final Duration GRACE = Duration.ofSeconds(2);

  /** One request's part of the room. */
  final class Share {
    private final Runnable onEviction;
    private long bytes;
    private boolean ended;

    private Share(Runnable onEviction) {
      this.onEviction = onEviction;
    }

    /** Whether it could grow or shrink to this size. */
    boolean resize(long wanted) {
      synchronized (BodyRoom.this) {
        if (ended || !makeRoom(wanted - bytes, this)) {
          return false;
        }
        freeBytes -= wanted - bytes;
        bytes = wanted;
        return true;
      }
    }

    /** The body is whole, so it keeps its room until {@link #release}. */
    void settle() {
      synchronized (BodyRoom.this) {
        arrivingSinceNanos.remove(this);
      }
    }

    void release() {
      synchronized (BodyRoom.this) {
        settle();
        resize(0);
        ended = true;
      }
    }
  }

  private final LongSupplier nanos;
  private final SequencedMap<Share, Long> arrivingSinceNanos = new LinkedHashMap<>();
  private long freeBytes;

  BodyRoom(long bytes, LongSupplier nanos) {
    this.freeBytes = bytes;
    this.nanos = nanos;
  }

  /** An empty share. {@code onEviction} must make the body's holder let go, and must not block. */
  synchronized Share open(Runnable onEviction) {
    Share share = new Share(onEviction);
    arrivingSinceNanos.put(share, nanos.getAsLong());
    return share;
  }

  private boolean makeRoom(long bytes, Share asking) {
    while (freeBytes < bytes) {
      Map.Entry<Share, Long> oldest = arrivingSinceNanos.firstEntry();
      if (oldest == null
          || oldest.getKey() == asking
          || nanos.getAsLong() - oldest.getValue() < GRACE.toNanos()) {
        return false;
      }
      oldest.getKey().release();
      oldest.getKey().onEviction.run();
    }
    return true;
  }
}
