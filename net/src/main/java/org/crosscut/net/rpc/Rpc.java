package org.crosscut.net.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.crosscut.net.socket.Connection;
import org.crosscut.net.socket.Listener;
import org.crosscut.net.socket.RawSocket;
import org.crosscut.net.socket.Threads;
import org.crosscut.net.tls.Credentials;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's end of the calls within its site. Only holders of the site's certificates connect, and
 * the caller's name comes from its certificate.
 *
 * <p>A call has a pooled connection to itself, so a large body or a slow handler holds up no other
 * call, and a timeout needs only to close that connection.
 */
public final class Rpc implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Rpc.class);
  private static final int MAX_IDLE_CHANNELS_PER_NODE = 64;
  private static final int MAX_CHANNELS = 8192;

  /** Answers calls. It runs on the connection's own thread, so it may block. */
  public interface Handler {
    byte[] handle(String from, byte[] body) throws Exception;

    /** Hears that a reply of this handler's has been written, or never will be. */
    default void replied(byte[] reply) {}
  }

  /** Takes the messages of {@link Channel#post}. */
  public interface PostHandler {
    void handle(String from, String tag, byte[] body);
  }

  private final String self;
  private final Credentials credentials;
  private final Listener listener;
  private final Map<String, InetSocketAddress> addresses;
  private final Map<String, Handler> handlers = new ConcurrentHashMap<>();
  private final Map<String, PostHandler> postHandlers = new ConcurrentHashMap<>();
  private final Map<String, BlockingDeque<Channel>> idle = new ConcurrentHashMap<>();
  private final Set<Channel> channels = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  /** Starts to listen. {@code nodes} holds the addresses of the site's other nodes. */
  public Rpc(
      String self,
      InetSocketAddress bindAddress,
      Map<String, InetSocketAddress> nodes,
      Credentials credentials)
      throws IOException {
    if (!self.equals(credentials.node())) {
      throw new IOException("node " + self + " was given the keys of " + credentials.node());
    }
    this.self = self;
    this.credentials = credentials;
    addresses = new ConcurrentHashMap<>(nodes);
    listener = new Listener(bindAddress);
    addresses.putIfAbsent(self, listener.address());
    listener.start(Threads.POOL, this::serve);
  }

  /** This node's name. */
  public String self() {
    return self;
  }

  /** Where this node listens. */
  public InetSocketAddress address() {
    return listener.address();
  }

  /** Adds a node, or moves one. */
  public void setAddress(String node, InetSocketAddress address) {
    if (!address.equals(addresses.put(node, address))) closeIdle(node);
  }

  /** Serves a method from now on. */
  public void handle(String method, Handler handler) {
    handlers.put(method, handler);
  }

  /** Takes the posts to a method from now on. Its name has no space. */
  public void handlePosts(String method, PostHandler handler) {
    postHandlers.put(method, handler);
  }

  /**
   * Calls a node, at most once, without blocking. The result fails with {@link RpcException} by the
   * timeout at the latest. Cancelling it abandons the call.
   */
  public CompletableFuture<byte[]> call(String node, String method, byte[] body, Duration timeout) {
    Channel channel;
    try {
      channel = lease(node);
    } catch (RpcException e) {
      return CompletableFuture.failedFuture(e);
    }
    // Whoever takes this first decides whether the call is sent: its writer, or its end.
    AtomicBoolean undecided = new AtomicBoolean(true);
    CompletableFuture<byte[]> reply =
        channel
            .connected()
            .thenComposeAsync(
                _ ->
                    undecided.getAndSet(false)
                        ? channel.call(method, body)
                        : new CompletableFuture<byte[]>(),
                Threads.POOL)
            .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    result.whenComplete((_, _) -> reply.completeExceptionally(new TimeoutException()));
    // Asynchronously, so that what the caller chains on never runs on a reader or the timer.
    reply.whenCompleteAsync(
        (value, failure) -> {
          if (failure == null) {
            giveBack(channel);
            result.complete(value);
            return;
          }
          Throwable cause = unwrap(failure);
          recycle(channel, cause, undecided.getAndSet(false));
          result.completeExceptionally(
              cause instanceof RpcException ? cause : noAnswer(node, method, timeout, cause));
        },
        Threads.POOL);
    return result;
  }

  /**
   * Takes a connection out of the pool, or starts a new one, without blocking.
   *
   * @throws RpcException if the node is unknown or this end is closed
   */
  public Channel lease(String node) {
    InetSocketAddress address = addresses.get(node);
    if (address == null) throw new RpcException("no address is known for node " + node);
    for (Channel pooled; (pooled = idle(node).pollFirst()) != null; ) {
      if (!pooled.broken()) return pooled;
    }
    if (channels.size() >= MAX_CHANNELS) throw new RpcException("too many calls are waiting");
    Channel channel = new Channel(node);
    channels.add(channel);
    if (closed) {
      channels.remove(channel);
      throw new RpcException(self + " is shutting down");
    }
    channel.start(address, credentials, () -> channels.remove(channel));
    return channel;
  }

  /** Returns a leased connection to the pool. */
  public void giveBack(Channel channel) {
    channel.onBreak(null);
    if (channel.broken() || !idle(channel.node()).offerFirst(channel)) channel.close();
  }

  @Override
  public void close() {
    closed = true;
    listener.close();
    channels.forEach(Channel::close);
  }

  /**
   * A call that timed out unsent leaves its handshake running. Otherwise calls with short timeouts
   * would never get a connection to a busy node.
   */
  private void recycle(Channel channel, Throwable cause, boolean unsent) {
    // After a power cut every pooled connection is dead, and each would fail one more call.
    if (channel.broken()) closeIdle(channel.node());
    if (unsent || (cause instanceof RpcException thrown && thrown.remote())) {
      giveBack(channel);
    } else {
      channel.close();
    }
  }

  private static RpcException noAnswer(
      String node, String method, Duration timeout, Throwable cause) {
    return new RpcException(
        cause instanceof TimeoutException
            ? "%s did not answer %s in %d ms".formatted(node, method, timeout.toMillis())
            : "cannot call " + node + ": " + cause);
  }

  private BlockingDeque<Channel> idle(String node) {
    return idle.computeIfAbsent(node, _ -> new LinkedBlockingDeque<>(MAX_IDLE_CHANNELS_PER_NODE));
  }

  private void closeIdle(String node) {
    for (Channel pooled; (pooled = idle(node).pollFirst()) != null; ) pooled.close();
  }

  private void serve(RawSocket socket) throws IOException {
    Connection connection = Connection.server(socket, credentials.siteContext(), RpcHead.PROTOCOL);
    String from = Credentials.nodeOf(connection.peer());
    while (true) serveFrame(connection, from);
  }

  private void serveFrame(Connection connection, String from) throws IOException {
    Connection.Frame frame = connection.read(RpcHead.MAX_BODY_BYTES);
    RpcHead head = RpcHead.decode(frame.head());
    if (head.kind() == RpcHead.Kind.CALL) {
      Connection.Frame answer = answer(from, head.name(), frame.body());
      try {
        connection.write(answer.head(), answer.body());
      } finally {
        Handler called = handlers.get(head.name());
        if (called != null) called.replied(answer.body());
      }
      return;
    }
    PostHandler handler =
        head.kind() == RpcHead.Kind.POST ? postHandlers.get(head.postedMethod()) : null;
    if (handler == null) throw new ProtocolException("nothing here takes " + head);
    handler.handle(from, head.postedTag(), frame.body());
  }

  private Connection.Frame answer(String from, String method, byte[] body) {
    try {
      Handler handler = handlers.get(method);
      if (handler == null) throw new RpcException(self + " does not serve " + method);
      return new Connection.Frame(
          new RpcHead(RpcHead.Kind.REPLY, "").encode(), handler.handle(from, body));
    } catch (Exception e) {
      Throwable cause = unwrap(e);
      LOG.debug("{} from {} failed", method, from, cause);
      String message = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
      return new Connection.Frame(
          new RpcHead(RpcHead.Kind.FAILURE, cause.getClass().getSimpleName()).encode(),
          message.getBytes(UTF_8));
    }
  }

  private static Throwable unwrap(Throwable failure) {
    boolean wrapped =
        failure instanceof CompletionException || failure instanceof ExecutionException;
    return wrapped && failure.getCause() != null ? unwrap(failure.getCause()) : failure;
  }
}
