package org.crosscut.client.ingest;

import java.util.Map;
import org.crosscut.ledger.Holdings;
import org.crosscut.ledger.Preview;
import org.crosscut.ledger.Receipt;

/** What a load asks of one bank. Any thread may call it. */
interface Bank {
  Holdings holdings();

  /** What {@link #save} would do. */
  Preview preview(byte[] csv, Map<String, String> headers, boolean checkReversals);

  /**
   * @throws org.crosscut.ledger.Refused if the batch does not fit what the bank has
   */
  Receipt save(String key, byte[] csv, Map<String, String> headers);

  /** Returns when no other load seems to be under way. */
  void awaitTurn();
}
