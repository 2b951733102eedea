package org.crosscut.net.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.crosscut.net.socket.Connection;
import org.crosscut.net.socket.RawSocket;
import org.crosscut.net.socket.Threads;
import org.crosscut.net.tls.Credentials;
import org.jspecify.annotations.Nullable;

/**
 * One connection to a node, held by one user at a time. A thread reads it even while it is idle, so
 * a peer's death is seen at once and not by the next caller.
 */
public final class Channel {
  private final String node;
  private final RawSocket socket = new RawSocket();
  private final CompletableFuture<Connection> connection = new CompletableFuture<>();
  private final AtomicReference<@Nullable Consumer<RpcException>> breakListener =
      new AtomicReference<>();
  private volatile CompletableFuture<byte[]> reply = new CompletableFuture<>();
  private volatile @Nullable RpcException failure;

  Channel(String node) {
    this.node = node;
  }

  /** Connects in the background, and tells {@code onEnd} when the channel has broken. */
  void start(InetSocketAddress address, Credentials credentials, Runnable onEnd) {
    Threads.POOL.execute(() -> {
      try {
        readReplies(connect(address, credentials));
      } catch (IOException | RuntimeException | OutOfMemoryError e) {
        fail(unreachable(e));
      } finally {
        onEnd.run();
      }
    });
  }

  String node() {
    return node;
  }

  /** Completes when the handshake has ended, well or not. */
  CompletableFuture<?> connected() {
    return connection;
  }

  /** Whether the channel can no longer be used. */
  public boolean broken() {
    return failure != null;
  }

  /** Runs the listener once, if the channel breaks before it is given back or already has. */
  public void onBreak(@Nullable Consumer<RpcException> listener) {
    breakListener.set(listener);
    tellListener();
  }

  /**
   * Sends a message that has no reply. Posts on one channel are handled in order. Blocks while the
   * peer is not reading, until {@link #close}.
   *
   * @throws RpcException if the channel is broken
   */
  public void post(String method, String tag, byte[] body) {
    write(RpcHead.post(method, tag), body);
  }

  /** Makes a call, with no time limit but {@link #close}. The last call must have been answered. */
  public CompletableFuture<byte[]> call(String method, byte[] body) {
    return call(RpcHead.call(method, ""), body);
  }

  CompletableFuture<byte[]> call(RpcHead head, byte[] body) {
    CompletableFuture<byte[]> awaited = new CompletableFuture<>();
    reply = awaited;
    try {
      write(head, body);
    } catch (RpcException e) {
      awaited.completeExceptionally(e);
    }
    return awaited;
  }

  /** Breaks the channel, which wakes any thread that is blocked on it. */
  public void close() {
    fail(new RpcException("the connection to " + node + " was closed"));
  }

  private void write(RpcHead head, byte[] body) {
    try {
      connection.join().write(head.encode(), body);
    } catch (IOException | CompletionException e) {
      throw fail(unreachable(e));
    }
  }

  private Connection connect(InetSocketAddress address, Credentials credentials)
      throws IOException {
    socket.dial(address);
    socket.probeRarely();
    Connection opened =
        Connection.client(socket, credentials.siteContext(), credentials.inSite(RpcHead.PROTOCOL));
    String answered = Credentials.nodeOf(opened.peer());
    if (!answered.equals(node)) {
      throw new SSLPeerUnverifiedException(answered + " answered at " + address);
    }
    connection.complete(opened);
    return opened;
  }

  private void readReplies(Connection opened) throws IOException {
    while (true) deliver(opened.read(RpcHead.MAX_BODY_BYTES));
  }

  /** Keeps nothing of the reply, which may be large, while the channel lies in the pool. */
  private void deliver(Connection.Frame frame) throws IOException {
    RpcHead head = RpcHead.decode(frame.head());
    CompletableFuture<byte[]> awaited = reply;
    reply = new CompletableFuture<>();
    if (head.kind() == RpcHead.Kind.REPLY) {
      awaited.complete(frame.body());
    } else {
      awaited.completeExceptionally(new RpcException(new String(frame.body(), UTF_8), head.name()));
    }
  }

  private RpcException unreachable(Throwable cause) {
    RpcException failed = new RpcException("cannot reach " + node + ": " + cause);
    failed.initCause(cause);
    return failed;
  }

  /** Returns the first failure, since later ones are only its echoes. */
  private RpcException fail(RpcException cause) {
    RpcException first;
    synchronized (this) {
      if (failure == null) failure = cause;
      first = failure;
    }
    socket.close();
    connection.completeExceptionally(first);
    reply.completeExceptionally(first);
    tellListener();
    return first;
  }

  private void tellListener() {
    RpcException cause = failure;
    if (cause == null) return;
    Consumer<RpcException> listener = breakListener.getAndSet(null);
    if (listener != null) listener.accept(cause);
  }
}
