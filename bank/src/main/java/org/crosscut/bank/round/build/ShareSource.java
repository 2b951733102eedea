package org.crosscut.bank.round.build;

import java.util.List;
import org.crosscut.base.Weighting;
import org.crosscut.ledger.NamePage;
import org.crosscut.ledger.ShardReader;

/**
 * What a share is built from, the same at every range. Accounts go by their ids in the ledger.
 * Mirrors shift those, so a new layout goes by hashes of the names.
 */
public interface ShareSource {
  /** The holder of an account whose bank takes no part. */
  int STRANGER = -1;

  /** The holder of an id that has no account. */
  int NOBODY = -2;

  /** The accounts of one {@link NamePage}, for one thread. */
  interface Names {
    /** The place of an account's bank, or a negative number. */
    int holder(int id);

    /** Secret random bits that follow from the account's name. */
    long hash(int id);
  }

  /** The permanent numbers of the banks that take part, by place. */
  List<Integer> members();

  /** The place of the bank whose share it is. */
  int bank();

  /** All ids are below this. */
  int accounts();

  /** As {@link org.crosscut.ledger.Accounts#numbering}. */
  long numbering();

  /** What a pair's transfers add up to. */
  Weighting weights();

  Names names(int page);

  /** Shows a shard's pairs. Several threads call it. */
  void read(int shard, ShardReader.PairVisitor visitor);
}
