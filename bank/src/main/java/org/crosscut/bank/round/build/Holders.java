package org.crosscut.bank.round.build;

import org.crosscut.base.Parallel;
import org.crosscut.ledger.NamePage;

/** The {@linkplain ShareSource.Names holder and hash} of every id, while a layout is made. */
final class Holders {
  private final int bank;
  private final short[] holder;
  private final boolean hasStrangers;
  private long[] hash;

  Holders(ShareSource source) {
    this.bank = source.bank();
    this.holder = new short[source.accounts()];
    this.hash = new long[holder.length];
    this.hasStrangers =
        Parallel.mapWithWaits(NamePage.count(holder.length), page -> read(source, page))
            .contains(true);
  }

  private boolean read(ShareSource source, int page) {
    ShareSource.Names names = source.names(page);
    int first = page * NamePage.ACCOUNTS;
    boolean found = false;
    for (int id = first, end = first + Math.min(holder.length - first, NamePage.ACCOUNTS);
        id < end;
        id++) {
      holder[id] = (short) names.holder(id);
      hash[id] = names.hash(id);
      found |= holder[id] == ShareSource.STRANGER;
    }
    return found;
  }

  int holder(int id) {
    return holder[id];
  }

  boolean isOwn(int id) {
    return holder[id] == bank;
  }

  long hash(int id) {
    return hash[id];
  }

  boolean hasStrangers() {
    return hasStrangers;
  }

  /** Gives their heap to the pairs. */
  void forgetHashes() {
    hash = new long[0];
  }
}
