package org.crosscut.site.http;

import java.util.LinkedHashMap;
import java.util.function.Function;

/** The few things that were asked for last, such as stored files, kept open by key. */
public final class Opened<K, T> {
  private static final int KEPT = 3;

  private final Function<K, T> open;
  private final LinkedHashMap<K, T> recent = new LinkedHashMap<>(KEPT, 1, true);

  public Opened(Function<K, T> open) {
    this.open = open;
  }

  public synchronized T get(K key) {
    T value = recent.computeIfAbsent(key, open);
    if (recent.size() > KEPT) {
      recent.pollFirstEntry();
    }
    return value;
  }
}
