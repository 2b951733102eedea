package org.crosscut.client.input;

import org.jspecify.annotations.Nullable;

/**
 * What a transaction of an ISO 20022 message is known by, beside its id. Each text may be empty.
 *
 * @param booking tells it from other entries with its id, in any statement that has it. A pacs.008
 *     has none.
 * @param again whether an earlier entry of its statement has its id and sign
 * @param unnamed for an entry that has no reference at all
 */
record Reference(
    String uetr, String txId, String booking, boolean again, @Nullable Unnamed unnamed) {
  /**
   * @param statement its number in the input
   * @param content the account, the day, the other account and the amount, and which of such it is
   * @param atBalance the same with the balance before it, or "" if none is stated
   */
  record Unnamed(int statement, String content, String atBalance) {}

  boolean isOfStatement() {
    return !booking.isEmpty();
  }
}
