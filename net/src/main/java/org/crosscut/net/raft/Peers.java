package org.crosscut.net.raft;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.crosscut.net.rpc.Rpc;

/**
 * The calls among voters. Workers share the site's {@link Rpc}, but have no say in its log.
 *
 * @param voters those in the settings. One that was added since has it in its certificate.
 */
record Peers(Rpc rpc, List<String> voters) {
  static final byte[] EMPTY = {};

  void serve(String method, Rpc.Handler handler) {
    rpc.handle(
        method,
        (from, body) -> {
          if (!voters.contains(from) && !rpc.isCertifiedVoter(from))
            throw new IOException(from + " is not a voter");
          return handler.handle(from, body);
        });
  }

  CompletableFuture<byte[]> call(String voter, String method, byte[] body, Duration timeout) {
    return rpc.call(voter, method, body, timeout);
  }

  CompletableFuture<byte[]> callDirectly(
      String voter, String method, byte[] body, Duration timeout) {
    return rpc.callDirectly(voter, method, body, timeout);
  }

  /** Calls and waits. */
  byte[] ask(String voter, String method, byte[] body, Duration timeout) throws IOException {
    return await(voter, call(voter, method, body, timeout));
  }

  /** What a future failed with. */
  static Throwable causeOf(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  private static byte[] await(String voter, CompletableFuture<byte[]> call) throws IOException {
    try {
      return call.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while calling " + voter);
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
