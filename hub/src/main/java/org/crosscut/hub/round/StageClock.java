package org.crosscut.hub.round;

import java.util.LinkedHashMap;
import java.util.Map;
import org.crosscut.base.Progress;

/** Passes progress on, and times each stage for the manifest. */
final class StageClock implements Progress {
  private final Progress listener;
  private final Map<String, Long> millis = new LinkedHashMap<>();
  private String current = "";
  private long beganNanos;

  StageClock(Progress listener) {
    this.listener = listener;
  }

  @Override
  public void stage(String name) {
    lap(name);
    listener.stage(name);
  }

  @Override
  public Span span(String name) {
    return listener.span(name);
  }

  @Override
  public void expect(long heapBytes) {
    listener.expect(heapBytes);
  }

  /** Ends the last stage, and returns the seconds of each, in order. */
  synchronized Map<String, Double> stop() {
    lap("");
    Map<String, Double> seconds = new LinkedHashMap<>();
    millis.forEach((stage, taken) -> seconds.put(stage, taken / 1000.0));
    return seconds;
  }

  private synchronized void lap(String next) {
    long now = System.nanoTime();
    if (!current.isEmpty()) {
      millis.merge(current, (now - beganNanos) / 1_000_000, Long::sum);
    }
    current = next;
    beganNanos = now;
  }
}
