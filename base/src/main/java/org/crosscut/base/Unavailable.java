package org.crosscut.base;

/**
 * The site cannot do this now: it has no quorum, has no room, or is catching up. A write that ends
 * this way may or may not have been saved, and may be tried again.
 */
public final class Unavailable extends RuntimeException {
  private static final long serialVersionUID = 1;

  public Unavailable(String reason) {
    super(reason);
  }

  public Unavailable(String reason, Throwable cause) {
    super(reason, cause);
  }
}
