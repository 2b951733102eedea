package org.crosscut.site.engine;

import java.util.List;
import java.util.function.IntConsumer;
import org.crosscut.base.Aborted;
import org.crosscut.bsp.Wires.Message;

/**
 * One seat's ways to the other ranks of its team. When a rank leaves for good, the rest are a new
 * <em>cohort</em>, which hears nothing that an earlier one has sent. Its size names it.
 */
public interface Mates {
  /** As {@link org.crosscut.bsp.Team#id}. */
  long id();

  int rank();

  /** The size of the first cohort. */
  int ranks();

  /** The ranks of the present one, in order. */
  List<Integer> cohort();

  /** Tells the present cohort's size, and each later one's. The listener must not block. */
  void watch(IntConsumer listener);

  /** What a cohort sends after its end is dropped. */
  void send(int cohort, int to, Message message);

  /**
   * Waits for the other rank's next message.
   *
   * @throws Aborted once the cohort has ended
   */
  Message receive(int cohort, int from);
}
