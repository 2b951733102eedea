package org.crosscut.base.codec;

/** Bytes are damaged, cut short, or not what belongs here. See also {@link UnsupportedFormat}. */
public final class FormatException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public FormatException(String message) {
    super(message);
  }

  public FormatException(String message, Throwable cause) {
    super(message, cause);
  }
}
