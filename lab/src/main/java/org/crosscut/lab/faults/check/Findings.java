package org.crosscut.lab.faults.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How often each promise was tested, where it broke, and the run's figures. Thread-safe. */
public final class Findings {
  private static final int EXAMPLES_SHOWN = 4;

  private final Map<Promise, Long> tested = new EnumMap<>(Promise.class);
  private final Map<Promise, List<String>> broken = new EnumMap<>(Promise.class);
  private final List<String> figures = new ArrayList<>();

  /** The evidence against each promise that broke. */
  public synchronized Map<Promise, List<String>> broken() {
    return new EnumMap<>(broken);
  }

  public synchronized long tested(Promise promise) {
    return tested.getOrDefault(promise, 0L);
  }

  /** The figures, and then a verdict on each promise. */
  public synchronized List<String> lines() {
    List<String> lines = new ArrayList<>(figures);
    for (Promise promise : Promise.values()) {
      List<String> evidence = broken.getOrDefault(promise, List.of());
      String verdict = !evidence.isEmpty() ? "FAIL" : tested(promise) == 0 ? "untested" : "ok";
      lines.add(
          "%-8s %s: %,d of %,d checks hold"
              .formatted(verdict, promise, tested(promise) - evidence.size(), tested(promise)));
      evidence.stream()
          .limit(EXAMPLES_SHOWN)
          .forEach(example -> lines.add("           " + example));
    }
    return lines;
  }

  synchronized boolean expect(
      Promise promise, boolean holds, String format, @Nullable Object... values) {
    tested.merge(promise, 1L, Long::sum);
    if (!holds) {
      broken.computeIfAbsent(promise, _ -> new ArrayList<>()).add(format.formatted(values));
    }
    return holds;
  }

  synchronized void figure(String format, Object... values) {
    figures.add(format.formatted(values));
  }
}
