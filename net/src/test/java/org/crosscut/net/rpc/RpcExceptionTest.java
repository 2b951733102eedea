package org.crosscut.net.rpc;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.SocketTimeoutException;
import org.junit.jupiter.api.Test;

class RpcExceptionTest {
  @Test
  void aRefusalIsKnownInAnyLanguage() {
    assertTrue(isRefusal(new ConnectException("Verbindungsaufbau abgelehnt")));
    assertFalse(isRefusal(new SocketTimeoutException()) || isRefusal(new NoRouteToHostException()));
  }

  private static boolean isRefusal(IOException cause) {
    RpcException failure = new RpcException("no answer");
    failure.initCause(cause);
    return failure.refused();
  }
}
