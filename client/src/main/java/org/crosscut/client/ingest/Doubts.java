package org.crosscut.client.ingest;

/** What the user says of rows of which a bank cannot tell whether it has them. */
public enum Doubts {
  /** Nothing, so the input is refused. */
  REFUSE,
  /** They are saved already: {@code --resume}. */
  SAVED,
  /** They are further transfers: {@code --as-new}. */
  NEW
}
