package org.crosscut.bank.round.build;

import org.crosscut.ledger.ShardReader;

/**
 * What a share is built from, the same at every rank. Accounts go by their ids in the ledger.
 * Mirrors shift those, so no result may depend on them.
 */
public interface ShareSource {
  /** The place of the bank whose share it is. */
  int bank();

  /** All ids are below this. */
  int accounts();

  /** The place of an account's bank, or -1 if that takes no part in the round. */
  int holder(int id);

  /** Of the account's name, under its bank's key for this round. */
  long hash(int id);

  /** The ids that have a holder, in order of that and then of their hashes. */
  int[] order();

  /** Shows a shard's pairs. Several threads call it, once for each shard. */
  void read(int shard, ShardReader.PairVisitor visitor);
}
