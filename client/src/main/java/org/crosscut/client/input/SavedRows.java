package org.crosscut.client.input;

import org.crosscut.ledger.Preview;
import org.jspecify.annotations.Nullable;

/** What the banks have saved, for rows whose meaning depends on that. */
public interface SavedRows {
  /**
   * What a bank would do with a batch of the file, if every row corrected its namesake and none
   * were checked further. Null if it has no rows at all.
   */
  @Nullable Preview preview(int bank, byte[] csv);

  /** Whether the user has said that rows in doubt are further transfers. */
  boolean doubtsAreNew();

  /** Or that they are saved ones. */
  boolean doubtsAreSaved();
}
