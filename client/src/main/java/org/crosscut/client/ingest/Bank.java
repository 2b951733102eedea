package org.crosscut.client.ingest;

import java.util.List;
import org.crosscut.ledger.Holdings;
import org.crosscut.ledger.Load;
import org.crosscut.ledger.Marks;
import org.crosscut.ledger.Sightings;
import org.crosscut.ledger.Twins;

/** What a load asks of one bank. Any thread may call it. */
interface Bank {
  /** With those of these keys that have saved a batch. */
  Holdings holdings(List<String> keys);

  Twins twins(Twins.Question question);

  /** Goes through all pages. */
  default void forEachTwin(long[] digests, Twins.Visitor visitor) {
    long after = 0;
    do {
      Twins page = twins(Twins.Question.of(after, digests));
      page.forEach(visitor);
      after = page.next();
    } while (after != 0);
  }

  /** Among the loads that had ended by a position, and the sums of release 0.2. */
  Sightings search(byte[] csv, long until);

  /**
   * Returns whether the rows were new to the bank.
   *
   * @throws org.crosscut.ledger.LoadsChanged if another load has come between
   */
  boolean save(String key, byte[] csv, String currency, Load.Part part, Marks marks);

  /** Returns when no other load seems to be under way. */
  void awaitTurn();
}
