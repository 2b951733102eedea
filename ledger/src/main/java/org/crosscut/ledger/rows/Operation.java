package org.crosscut.ledger.rows;

/** What a change stream says has happened to a row of its table. */
public enum Operation {
  /** The row as it stands now, whether or not it came before: a snapshot's, or an upsert. */
  STATE,
  INSERT,
  UPDATE,
  DELETE,
  /** No news, as the row from before an update is not. */
  IGNORE
}
