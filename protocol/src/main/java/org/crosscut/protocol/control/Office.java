package org.crosscut.protocol.control;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a hub has logged of who publishes.
 *
 * @param epoch the newest that it knows of
 * @param muster the last on this log, unless that has since proved to be an old copy
 * @param givenUp the banks that its operator has declared lost for good, if any
 * @param taken the last number that the banks had taken when it logged their members. A newcomer
 *     must get both together, since it may outlast all others.
 */
public record Office(
    long epoch,
    Duty duty,
    @Nullable Muster muster,
    @Nullable List<Integer> givenUp,
    @Nullable Long taken) {
  static final Office FIRST = new Office(0, Duty.PUBLISHING, null, null, null);

  /** What this hub does in the epoch. */
  public enum Duty {
    /** The epoch is the other hub's. */
    STANDING_BY,
    /** It waits for every bank to log its epoch, and learns how the last round ended. */
    TAKING_OVER,
    PUBLISHING
  }

  Office in(long later, Duty held) {
    return new Office(later, held, muster, held == Duty.STANDING_BY ? null : givenUp, taken);
  }

  Office with(@Nullable Muster newer) {
    return new Office(epoch, duty, newer, givenUp, taken);
  }

  Office bequeathing(int heir) {
    return muster == null ? this : with(muster.withAnotherHeir(heir));
  }

  Office givingUp(List<Integer> banks) {
    return new Office(epoch, duty, muster, banks, taken);
  }

  Office taking(@Nullable Long round) {
    return round == null || (taken != null && taken >= round)
        ? this
        : new Office(epoch, duty, muster, givenUp, round);
  }

  boolean hasGivenUp(int bank) {
    return givenUp != null && givenUp.contains(bank);
  }

  public boolean publishes() {
    return duty == Duty.PUBLISHING;
  }
}
