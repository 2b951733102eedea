package org.crosscut.bank.round.build;

import org.crosscut.ledger.ShardReader;

/**
 * What a share is built from, the same at every rank. Accounts go by their ids in the ledger.
 * Mirrors shift those, so no result may depend on them.
 */
public interface ShareSource {
  /**
   * Some ids, each with a number of the caller's.
   *
   * @param bankStarts where each bank's begin, and then their number
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Order(int[] ids, int[] tags, int[] bankStarts) {}

  /** The place of the bank whose share it is. */
  int bank();

  /** All ids are below this. */
  int accounts();

  /** To be called before any of the following, which may have needed that time. */
  default void awaitNames() {}

  /** The place of an account's bank, or -1 if that takes no part in the round. */
  int holder(int id);

  /** Of the account's name, under its bank's key for this round. */
  long hash(int id);

  /** Whether any account is at a bank that takes no part. */
  boolean hasStrangers();

  /**
   * The bank's own ids, and those at the round's other banks whose tags are not negative, in order
   * of holder and then of hash. It is the last call.
   */
  Order sort(int[] tagOfId);

  /** Shows a shard's pairs. Several threads call it, once for each shard. */
  void read(int shard, ShardReader.PairVisitor visitor);
}
