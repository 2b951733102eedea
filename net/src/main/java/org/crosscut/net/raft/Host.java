package org.crosscut.net.raft;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * All that a {@link Voter} has of the world, besides its {@link Storage}. The voter acts in turns,
 * one at a time, and never waits. Each callback comes in a later turn, exactly once.
 */
interface Host {
  /** Work in one lane is done in order, and may block. Different lanes run side by side. */
  enum Lane {
    CHORES,
    WRITES,
    READS,
    APPLIES
  }

  /** A clock that never jumps, and keeps pace with the other voters'. */
  long nanos();

  RandomGenerator random();

  /** Delivers a call at most once, perhaps long after it has failed by its timeout. */
  void call(String voter, Message request, Duration timeout, Consumer<Message> onReply);

  <T> void work(Lane lane, Callable<T> work, Consumer<T> onDone, Consumer<Throwable> onFailure);
}
