package org.crosscut.bsp;

import org.crosscut.base.Aborted;

/**
 * What a {@link SteppedTeam} runs on: an ordered stream of messages from each rank to each other.
 */
public interface Wires {
  /** A body, and the step of its sender's program in which it was sent. */
  record Message(int step, byte[] body) {}

  /** As {@link Team#id}. */
  long id();

  int rank();

  int size();

  /** As {@link Team#hostOf}. */
  default int hostOf(int part) {
    return part % size();
  }

  /** Never waits for the other rank. */
  void send(int to, Message message);

  /**
   * Waits for the other rank's next message.
   *
   * @throws Aborted if the computation was called off
   */
  Message receive(int from);
}
