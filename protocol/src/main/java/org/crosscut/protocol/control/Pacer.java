package org.crosscut.protocol.control;

import org.jspecify.annotations.Nullable;

/** Lets something be said at once when it is news, and otherwise once in a while. */
final class Pacer {
  private final long intervalMillis;
  private @Nullable Object last;
  private long lastMillis;

  Pacer(long intervalMillis) {
    this.intervalMillis = intervalMillis;
  }

  /** Whether to speak now. Equal gists are the same news. */
  boolean due(Object gist, long nowMillis) {
    return due(gist, 0, nowMillis);
  }

  /** The same, but repeats nothing within {@code restMillis} either. */
  boolean due(Object gist, long restMillis, long nowMillis) {
    if (gist.equals(last) && nowMillis - lastMillis < Math.max(intervalMillis, restMillis)) {
      return false;
    }
    last = gist;
    lastMillis = nowMillis;
    return true;
  }
}
