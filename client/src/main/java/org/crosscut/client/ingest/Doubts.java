package org.crosscut.client.ingest;

/** What the user says of rows that may or may not be those that a bank has saved. */
public enum Doubts {
  /** Nothing: such a file is refused. */
  REFUSE,
  /** {@code --resume}: they are the saved ones, unless they may be an order's next payments. */
  SAVED,
  /** {@code --as-new}: they are further transfers. */
  NEW;

  static final String IF_NEW = "If they are new transfers, add --as-new.";
  static final String WAYS_ON =
      "If they are the same transfers, --resume adds only what is missing. "
          + IF_NEW
          + " If they are of both kinds, leave out those that are saved, and add --as-new.";

  static final String WAYS_ON_FOR_OTHER_DAYS =
      "If they are further payments, as of a standing order, add --as-new. If they are the saved"
          + " ones, corrected, leave them out.";

  /** An earlier release kept too little to leave single rows out. */
  static final String WAYS_ON_BY_HAND = "Leave out the rows that are saved. " + IF_NEW;
}
