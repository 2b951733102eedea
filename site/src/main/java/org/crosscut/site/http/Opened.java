package org.crosscut.site.http;

import java.util.LinkedHashMap;
import java.util.function.Function;
import org.crosscut.base.Room;
import org.jspecify.annotations.Nullable;

/** The few things that were asked for last. One that is slow to open holds up no other. */
public final class Opened<K, T> implements Room.Cache {
  private static final int KEPT = 3;

  private final Function<K, T> open;
  private final LinkedHashMap<K, Slot> recent = new LinkedHashMap<>(KEPT, 1, true);

  private final class Slot {
    private @Nullable T value;

    synchronized T get(K key) {
      if (value == null) value = open.apply(key);
      return value;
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
    return slot(key).get(key);
  }

  private synchronized Slot slot(K key) {
    Slot slot = recent.computeIfAbsent(key, _ -> new Slot());
    if (recent.size() > KEPT) {
      recent.pollFirstEntry();
    }
    return slot;
  }
}
