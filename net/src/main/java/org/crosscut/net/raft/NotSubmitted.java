package org.crosscut.net.raft;

/** A request was turned away before it touched the log, so sending it again cannot double it. */
final class NotSubmitted extends RuntimeException {
  private static final long serialVersionUID = 1;

  NotSubmitted(String reason) {
    super(reason, null, false, false);
  }
}
