package org.crosscut.client.input;

import org.crosscut.ledger.rows.Misread;

/** A reason to refuse a file. {@link InputFile} adds the file's name and the place. */
final class BadInput extends RuntimeException {
  private static final long serialVersionUID = 1;

  BadInput(String reason) {
    super(reason);
  }

  /** The objection, followed by the options that settle it. */
  static String explain(Misread misread) {
    String remedy =
        switch (misread.doubt()) {
          case SHAPE -> "";
          case PLACEHOLDER ->
              " Leave such rows out with --skip placeholders, or take ids as they are with"
                  + " --literal-ids.";
          case DAMAGED_ID ->
              " Save the column as text, or take ids as they are with --literal-ids.";
          case CURRENCY_COLUMN -> " Say which with --columns currency=NAME.";
          case CURRENCIES ->
              " Give each currency's worth, as in --rates EUR=1,USD=0.92, and its column, if that"
                  + " has another name, with --columns currency=NAME.";
          case CREDIT ->
              " Say what credits are with --credits incoming, reversals or payments, or leave them"
                  + " out with --skip credits. If that is already said, name the column with"
                  + " --columns direction=NAME.";
        };
    return misread.getMessage() + "." + remedy;
  }
}
