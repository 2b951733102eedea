package org.crosscut.client.input;

/** What a row is on an account's statement. */
enum Entry {
  /** The row is on no statement. */
  NONE(""),
  PAID(""),
  /** Within a bank, the payer's statement has it too. */
  RECEIVED(""),
  NOT_BOOKED("entries that are not booked"),
  NO_PARTY("entries that name no other account, as fees and cash do"),
  UNDOES_UNKNOWN("returns that name no account, of payments that still count"),
  NOT_ITEMIZED("batch entries that do not list all their payments");

  /** Why such a row is only counted, or "" if it is a transfer. */
  final String leftOutAs;

  Entry(String leftOutAs) {
    this.leftOutAs = leftOutAs;
  }
}
