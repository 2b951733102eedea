package org.crosscut.site.http;

import java.util.LinkedHashMap;
import java.util.function.Function;

/** The few stored files that were read last, kept open by name. */
public final class Opened<T> {
  private static final int KEPT = 3;

  private final Function<String, T> open;
  private final LinkedHashMap<String, T> recent = new LinkedHashMap<>(KEPT, 1, true);

  public Opened(Function<String, T> open) {
    this.open = open;
  }

  public synchronized T get(String name) {
    T value = recent.computeIfAbsent(name, open);
    if (recent.size() > KEPT) {
      recent.pollFirstEntry();
    }
    return value;
  }
}
