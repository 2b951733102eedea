package org.crosscut.ledger.rows;

/** What a change stream says has happened to a row of its table. */
public enum Change {
  /** The row is of no change stream. */
  NONE,
  INSERT,
  /** The row as it stands now, whether or not it came before: a snapshot's, or an upsert. */
  STATE,
  UPDATE,
  /** The row as it was before an update. */
  OLD_IMAGE,
  DELETE
}
