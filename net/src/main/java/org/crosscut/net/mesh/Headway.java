package org.crosscut.net.mesh;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far a seat has come.
 *
 * @param taken the messages that its program has received
 * @param sent by rank, the messages that its program has sent, whether or not they have arrived
 */
public record Headway(long taken, List<Integer> sent, @Nullable Wait awaited) {
  /**
   * The message that a seat is waiting for.
   *
   * @param number of those from that rank, counted from 0
   * @param heardBytes from that rank's nodes so far, which grows while a long message arrives
   */
  public record Wait(int rank, int number, long heardBytes) {}

  /** Sent and received. */
  public long messages() {
    return taken + sent.stream().mapToLong(count -> count).sum();
  }

  /** Whether this seat has sent what a seat of the other rank is waiting for. */
  public boolean hasSent(int rank, Wait wait) {
    return sent.get(rank) > wait.number;
  }
}
