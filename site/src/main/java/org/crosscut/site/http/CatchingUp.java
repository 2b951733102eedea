package org.crosscut.site.http;

/** This voter's own state is too old to answer a read from, so a peer should be asked. */
public final class CatchingUp extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CatchingUp() {
    super("this node is catching up, and reaches no other that serves", null, false, false);
  }
}
