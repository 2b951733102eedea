package org.crosscut.net.rpc;

import java.net.ConnectException;

/** A call failed. Unless the handler itself threw, the call may or may not have run. */
public final class RpcException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String remoteType;

  RpcException(String message, String remoteType) {
    super(message);
    this.remoteType = remoteType;
  }

  RpcException(String message) {
    this(message, "");
  }

  /** Whether the node's machine said that nothing listens at its port. */
  public boolean refused() {
    return getCause() instanceof ConnectException cause
        && String.valueOf(cause.getMessage()).contains("refused");
  }

  /** Whether the node was reached and its handler threw. The message is then the handler's. */
  public boolean remote() {
    return !remoteType.isEmpty();
  }

  /** The simple name of the class that the handler threw, or empty. */
  public String remoteType() {
    return remoteType;
  }
}
