package org.crosscut.net.rpc;

import java.net.ConnectException;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.base.Aborted;
import org.crosscut.base.Refusal;
import org.crosscut.base.Unavailable;

/** A call failed. Unless the handler itself threw, the call may or may not have run. */
public final class RpcException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private static final List<String> FIT_TO_TELL =
      Stream.of(Refusal.class, Aborted.class, Unavailable.class, RpcException.class)
          .map(Class::getSimpleName)
          .toList();

  static final String RETIRED = "Retired";

  private final String remoteType;

  RpcException(String message, String remoteType) {
    super(message);
    this.remoteType = remoteType;
  }

  RpcException(String message) {
    this(message, "");
  }

  /**
   * Whether the node's machine said that nothing listens at its port. The system's own timeout has
   * the same type, but every connection is given up long before that.
   */
  public boolean refused() {
    return getCause() instanceof ConnectException;
  }

  /** Whether the node was reached and its handler threw. The message is then the handler's. */
  public boolean remote() {
    return !remoteType.isEmpty();
  }

  /**
   * The cause in words that may leave the site. An unforeseen exception's message may quote an
   * account or an amount, so only its type is given.
   */
  public String reason() {
    return !remote() || FIT_TO_TELL.contains(remoteType)
        ? String.valueOf(getMessage())
        : "failed with " + remoteType;
  }

  /** Whether the handler threw a {@link Refusal}. */
  public boolean isRefusal() {
    return remoteType.equals(Refusal.class.getSimpleName());
  }

  /** Whether the callee knows the caller to have left the site for good. */
  public boolean isCallerRetired() {
    return remoteType.equals(RETIRED);
  }

  /** The simple name of the class that the handler threw, or empty. */
  public String remoteType() {
    return remoteType;
  }
}
