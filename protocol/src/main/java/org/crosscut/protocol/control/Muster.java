package org.crosscut.protocol.control;

import org.jspecify.annotations.Nullable;

/**
 * A hub's record that it has heard every member go by its own epoch and members. Its log then
 * lacked no change of the members, as one that is empty or restored may.
 *
 * @param changes how many those members had been through
 * @param overrule the log's latest by then, if it has had any
 * @param heir a bank that may since have been told of a change with which it can go on without the
 *     other of two
 */
public record Muster(long epoch, int changes, @Nullable String overrule, @Nullable Integer heir) {
  Muster withHeir(@Nullable Integer bank) {
    return new Muster(epoch, changes, overrule, bank);
  }

  /** Whether it is the same but for the heir. */
  boolean isLike(@Nullable Muster other) {
    return other != null && withHeir(other.heir).equals(other);
  }
}
