package org.crosscut.protocol.control;

import org.jspecify.annotations.Nullable;

/**
 * A hub's record that it has heard every member go by its own epoch and members. Its log then
 * lacked no change of the members, as one that is empty or restored may.
 *
 * @param changes how many those members had been through
 * @param overrule the log's latest by then, if it has had any
 * @param heir a bank that may since have been told of a change with which it can go on without the
 *     other of two, or {@link #EITHER}
 */
public record Muster(long epoch, int changes, @Nullable String overrule, @Nullable Integer heir) {
  /** Each of two banks may have been told so, and neither is known to be the only one. */
  static final int EITHER = -1;

  static int either(int heir, int other) {
    return heir == other ? heir : EITHER;
  }

  /** With the heir of an earlier one of the same members too, who may yet act on its letter. */
  Muster after(@Nullable Muster earlier) {
    if (earlier == null || earlier.heir == null || !isLike(earlier)) return this;
    return withHeir(heir == null ? earlier.heir : either(heir, earlier.heir));
  }

  Muster withAnotherHeir(int bank) {
    return withHeir(bank).after(this);
  }

  Muster withHeir(@Nullable Integer bank) {
    return new Muster(epoch, changes, overrule, bank);
  }

  /** Whether it is the same but for the heir. */
  boolean isLike(@Nullable Muster other) {
    return other != null && withHeir(other.heir).equals(other);
  }
}
