package org.crosscut.base.codec;

/** Bytes are damaged, cut short, or of another format or version than expected. */
public final class FormatException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public FormatException(String message) {
    super(message);
  }

  public FormatException(String message, Throwable cause) {
    super(message, cause);
  }
}
