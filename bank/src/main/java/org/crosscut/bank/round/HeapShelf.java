package org.crosscut.bank.round;

import java.util.HashMap;
import java.util.Map;
import org.crosscut.base.Aborted;
import org.jspecify.annotations.Nullable;

/**
 * The shelf of a speaker and a range in one process. It copies nothing, and lets a value go once it
 * has been read, since no step is run again there.
 */
public final class HeapShelf implements Shelf {
  private static final Object READ = new Object();

  private final Map<String, Object> byTopic = new HashMap<>();
  private @Nullable String ending;

  @Override
  public void put(String topic, byte[] values) {
    place(topic, values);
  }

  @Override
  public void put(String topic, int[] values) {
    place(topic, values);
  }

  @Override
  public void put(String topic, long[] values) {
    place(topic, values);
  }

  @Override
  public byte[] bytes(String topic) {
    return (byte[]) take(topic);
  }

  @Override
  public int[] ints(String topic) {
    return (int[]) take(topic);
  }

  @Override
  public long[] longs(String topic) {
    return (long[]) take(topic);
  }

  /** Ends every reading, present and future. */
  public synchronized void end(String reason) {
    if (ending == null) ending = reason;
    byTopic.clear();
    notifyAll();
  }

  private synchronized void place(String topic, Object values) {
    if (ending == null) byTopic.putIfAbsent(topic, values);
    notifyAll();
  }

  private synchronized Object take(String topic) {
    try {
      while (ending == null && !byTopic.containsKey(topic)) wait();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Aborted("interrupted while waiting for " + topic, e);
    }
    if (ending != null) throw new Aborted(ending);
    Object values = byTopic.put(topic, READ);
    if (values == null || values == READ) throw new IllegalStateException(topic + " is read twice");
    return values;
  }
}
