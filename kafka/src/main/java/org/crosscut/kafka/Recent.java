package org.crosscut.kafka;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** What one partition's latest records have shown, by key. */
final class Recent<K, V> {
  static final int MOST_OFFSETS_APART = 10_000;

  private record Seen<V>(long offset, V value) {}

  /** In the order of their offsets. */
  private final SequencedMap<K, Seen<V>> latest = new LinkedHashMap<>();

  /** Null unless it was put near enough to this offset, which is the highest so far. */
  @Nullable V get(K key, long offset) {
    while (!latest.isEmpty() && !isNear(latest.firstEntry().getValue().offset, offset)) {
      latest.pollFirstEntry();
    }
    Seen<V> seen = latest.get(key);
    return seen == null ? null : seen.value;
  }

  static boolean isNear(long earlier, long offset) {
    return earlier >= offset - MOST_OFFSETS_APART;
  }

  void put(K key, long offset, V value) {
    latest.putLast(key, new Seen<>(offset, value));
  }

  void remove(K key) {
    latest.remove(key);
  }
}
