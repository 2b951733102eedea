package org.crosscut.site.engine;

import org.crosscut.base.Aborted;
import org.crosscut.base.Refusal;

/**
 * One rank's part in one round, the same program at every rank. It is run once an attempt, and may
 * keep finished stages from one to the next.
 *
 * <p>A spare may run the same rank again from its beginning, even while this run goes on. So what
 * it sends must follow from its brief, its cut and what it has received, and anything else that it
 * does must be harmless if done twice.
 */
@FunctionalInterface
public interface Computation {
  /**
   * Returns this rank's result, for {@link Role#conclude}.
   *
   * @throws Refusal if no attempt can succeed; one rank is enough to say so
   * @throws Aborted if the attempt cannot go on
   */
  byte[] run(Rank rank);
}
