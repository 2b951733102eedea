package org.crosscut.site.http;

import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.crosscut.base.Room;
import org.crosscut.base.Unavailable;
import org.jspecify.annotations.Nullable;

/**
 * The few things that were asked for last. One that is slow to open holds up no other. One that is
 * dropped while a read still holds it is not opened twice, since that is when room is short.
 */
public final class Opened<K, T> implements Room.Cache {
  private static final int KEPT = 3;
  private static final long RECHECK_MILLIS = 50;

  private final Function<K, T> open;
  private final LinkedHashMap<K, T> recent = new LinkedHashMap<>(KEPT, 1, true);
  private final Map<K, Slot> slots = new HashMap<>();

  private final class Slot {
    private final ReentrantLock opening = new ReentrantLock();
    private volatile WeakReference<@Nullable T> value = new WeakReference<>(null);

    /** The outer monitor guards this. */
    private int callers;

    T get(K key) throws InterruptedException {
      // The read that opens it may be waiting for this one to make way.
      do {
        Room.share();
      } while (!opening.tryLock(RECHECK_MILLIS, TimeUnit.MILLISECONDS));
      try {
        T found = value.get();
        if (found == null) {
          found = open.apply(key);
          value = new WeakReference<>(found);
        }
        return found;
      } finally {
        opening.unlock();
      }
    }
  }

  public Opened(Function<K, T> open) {
    this.open = open;
    Room.lend(this);
  }

  @Override
  public synchronized void drop() {
    recent.clear();
  }

  public T get(K key) {
    Slot slot = enter(key);
    try {
      return keep(key, slot.get(key));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("this node is stopping", e);
    } finally {
      leave(slot);
    }
  }

  private synchronized Slot enter(K key) {
    Slot slot = slots.computeIfAbsent(key, _ -> new Slot());
    slot.callers++;
    return slot;
  }

  private synchronized T keep(K key, T value) {
    recent.put(key, value);
    if (recent.size() > KEPT) recent.pollFirstEntry();
    return value;
  }

  private synchronized void leave(Slot slot) {
    slot.callers--;
    slots.values().removeIf(other -> other.callers == 0 && other.value.refersTo(null));
  }
}
