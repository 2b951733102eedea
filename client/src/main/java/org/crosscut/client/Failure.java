package org.crosscut.client;

/** A command cannot do what was asked. The message is for the user, and says what to do next. */
public final class Failure extends RuntimeException {
  private static final long serialVersionUID = 1;

  public Failure(String reason) {
    super(reason);
  }

  public Failure(String reason, Throwable cause) {
    super(reason, cause);
  }
}
