package org.crosscut.ledger.rows;

/** A row would be saved as something that its sender may not have meant. */
public final class Misread extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int MAX_SHOWN_CHARS = 60;

  /** What is in doubt. The command line settles each by an option, and HTTP by other means. */
  public enum Doubt {
    /** Where fields or rows end, or what they mean. The message itself says how to settle it. */
    SHAPE,
    /** An id that stands for no account. */
    PLACEHOLDER,
    /** An id that has been through a number. */
    DAMAGED_ID,
    /** Which column names the currency. */
    CURRENCY_COLUMN,
    /** Amounts in different currencies. */
    CURRENCIES,
    /** A name that is no currency's. */
    NO_CURRENCY,
    /** Text that was decoded in the wrong way. */
    ENCODING
  }

  private final Doubt doubt;
  private final long line;

  Misread(Doubt doubt, long line, String cause) {
    super(cause);
    this.doubt = doubt;
    this.line = line;
  }

  /** A value from a row, quoted, on one line and short enough for a message. */
  public static String show(String value) {
    String shown =
        value.length() > MAX_SHOWN_CHARS ? value.substring(0, MAX_SHOWN_CHARS) + "..." : value;
    return '"' + shown.replaceAll("\\p{Cntrl}", "?") + '"';
  }

  public Doubt doubt() {
    return doubt;
  }

  /** The row at fault, which may be an earlier one than the last that was read. */
  public long line() {
    return line;
  }
}
