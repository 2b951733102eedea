package org.crosscut.client.input;

/** A reason to refuse a file. {@link InputFile} adds the file's name and the place. */
final class BadInput extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int MAX_SHOWN_CHARS = 60;

  BadInput(String reason) {
    super(reason);
  }

  /** A value from the file, quoted, on one line and short enough for a message. */
  static String show(String value) {
    String shown =
        value.length() > MAX_SHOWN_CHARS ? value.substring(0, MAX_SHOWN_CHARS) + "..." : value;
    return '"' + shown.replaceAll("\\p{Cntrl}", "?") + '"';
  }
}
