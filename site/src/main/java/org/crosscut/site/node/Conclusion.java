package org.crosscut.site.node;

import java.util.OptionalLong;
import java.util.function.Consumer;
import org.crosscut.site.team.Stillness;

/**
 * The watch on a leader that stores its team's result, when no supervisor watches any more. One
 * file may hang on a disk whose probes pass. One thread calls it.
 */
final class Conclusion {
  /** After so long without progress, another voter may do better. */
  static final long GIVE_WAY_MILLIS = 2 * Stillness.STALLED_MILLIS;

  private final String node;
  private final Consumer<String> giveWay;
  private final Consumer<String> refuse;
  private OptionalLong progress = OptionalLong.empty();
  private long movedMillis;

  Conclusion(String node, long nowMillis, Consumer<String> giveWay, Consumer<String> refuse) {
    this.node = node;
    this.movedMillis = nowMillis;
    this.giveWay = giveWay;
    this.refuse = refuse;
  }

  /** {@code arrivals} changes whenever the store begins to write another file. */
  void look(OptionalLong arrivals, long nowMillis) {
    if (!arrivals.equals(progress)) movedMillis = nowMillis;
    progress = arrivals;
    long millis = nowMillis - movedMillis;
    if (millis < GIVE_WAY_MILLIS) return;
    String why =
        "%s has been unable to store the result on its disk for %d s"
            .formatted(node, millis / 1000);
    (millis < Stillness.HOPELESS_MILLIS ? giveWay : refuse).accept(why);
  }
}
