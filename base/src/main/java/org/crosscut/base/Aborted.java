package org.crosscut.base;

/** Work was abandoned because a peer failed or a newer attempt replaced it. It may be redone. */
public final class Aborted extends RuntimeException {
  private static final long serialVersionUID = 1;

  public Aborted(String reason) {
    super(reason);
  }

  public Aborted(String reason, Throwable cause) {
    super(reason, cause);
  }
}
