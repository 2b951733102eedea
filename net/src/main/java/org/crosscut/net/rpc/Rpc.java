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
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import org.crosscut.base.Errors;
import org.crosscut.base.NoRoom;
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
  private static final int MAX_RETIRED_BODY_BYTES = 64 << 10;

  /** An idle socket takes so much without waiting, so the caller's own thread writes it. */
  private static final int MAX_DIRECT_BYTES = 12 << 10;

  /** Answers calls. It runs on the connection's own thread, so it may block. */
  public interface Handler {
    byte[] handle(String from, byte[] body) throws Exception;
  }

  /** Answers calls whose body is too large to be copied behind their other arguments. */
  public interface TaggedHandler {
    byte[] handle(String from, String tag, byte[] body) throws Exception;
  }

  /** Takes the messages of {@link Channel#post}. While it blocks, the connection is not read. */
  public interface PostHandler {
    void handle(String from, String tag, byte[] body) throws InterruptedException;
  }

  private final String self;
  private final Credentials credentials;
  private final Listener listener;
  private final Timeouts timeouts;
  private final Map<String, InetSocketAddress> addresses;
  private final Map<String, TaggedHandler> handlers = new ConcurrentHashMap<>();
  private final Map<String, BulkCall.Service> bulk = new ConcurrentHashMap<>();
  private final Map<String, LongAdder> received = new ConcurrentHashMap<>();
  private final Map<String, PostHandler> postHandlers = new ConcurrentHashMap<>();
  private final Map<String, BlockingDeque<Channel>> idle = new ConcurrentHashMap<>();
  private final Set<Channel> channels = ConcurrentHashMap.newKeySet();
  private final Set<String> certifiedVoters = ConcurrentHashMap.newKeySet();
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
    timeouts = new Timeouts();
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
    InetSocketAddress before = addresses.put(node, address);
    if (before == null
        || before.getPort() != address.getPort()
        || !before.getHostString().equals(address.getHostString())) {
      closeIdle(node);
    }
  }

  /**
   * Whether that node has called with a certificate that says it is a voter. Not every voter's
   * does.
   */
  public boolean isCertifiedVoter(String node) {
    return certifiedVoters.contains(node);
  }

  /** Serves a method from now on. */
  public void handle(String method, Handler handler) {
    handlers.put(method, (from, _, body) -> handler.handle(from, body));
  }

  /** Serves a method whose calls have a tag. */
  public void handleTagged(String method, TaggedHandler handler) {
    handlers.put(method, handler);
  }

  /**
   * Serves a method whose bodies or replies may fill the heap.
   *
   * @param onShortage what a call fails with if it does not fit even in its turn
   */
  public void handleBulk(
      String method, BulkCall.Handler handler, Function<NoRoom, RuntimeException> onShortage) {
    bulk.compute(
        method,
        (_, old) ->
            new BulkCall.Service(
                old == null ? new BulkCall.Queue() : old.queue(), handler, onShortage));
  }

  /** The bytes that have come on the connections that a node opened, whole frames or not. */
  public long receivedBytes(String node) {
    return receivedFrom(node).sum();
  }

  /**
   * Opens a connection to the node unless one is idle, and waits until that has worked or failed.
   */
  public void warm(String node) {
    if (idle(node).stream().anyMatch(channel -> !channel.broken())) return;
    Channel channel = lease(node);
    channel.connected().handle((_, _) -> channel).join();
    giveBack(channel);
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
    return call(node, method, "", body, timeout);
  }

  /** The same, with a tag of up to 60 kB. A call to this node itself copies nothing. */
  public CompletableFuture<byte[]> call(
      String node, String method, String tag, byte[] body, Duration timeout) {
    return call(node, RpcHead.call(method, tag), body, timeout, false);
  }

  /**
   * The same with no thread to wake on the way: a small call is written by the caller, and the
   * connection's reader completes the result. The connection is out of the pool until whatever is
   * chained on has returned.
   */
  public CompletableFuture<byte[]> callDirectly(
      String node, String method, byte[] body, Duration timeout) {
    return call(node, RpcHead.call(method, ""), body, timeout, true);
  }

  private CompletableFuture<byte[]> call(
      String node, RpcHead head, byte[] body, Duration timeout, boolean direct) {
    if (node.equals(self) && !closed) return callSelf(head, body, timeout);
    Channel channel;
    try {
      channel = lease(node);
    } catch (RpcException e) {
      return CompletableFuture.failedFuture(e);
    }
    // Whoever takes this first decides whether the call is sent: its writer, or its end.
    AtomicBoolean undecided = new AtomicBoolean(true);
    Executor writer = direct && body.length <= MAX_DIRECT_BYTES ? Runnable::run : Threads.POOL;
    CompletableFuture<byte[]> reply =
        channel
            .connected()
            .thenComposeAsync(
                _ ->
                    undecided.getAndSet(false)
                        ? channel.call(head, body)
                        : new CompletableFuture<byte[]>(),
                writer);
    timeouts.limit(reply, timeout);
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    var _ =
        result.whenComplete((_, _) -> {
          if (!reply.isDone()) reply.completeExceptionally(new TimeoutException());
        });
    Consumer<byte[]> deliver =
        value -> {
          if (!direct) giveBack(channel);
          result.complete(value);
          if (direct) giveBack(channel);
        };
    // Otherwise, what the caller chains on never runs on a reader or the timer.
    var _ = direct ? reply.thenAccept(deliver) : reply.thenAcceptAsync(deliver, Threads.POOL);
    var _ =
        reply.exceptionally(failure -> {
          Threads.POOL.execute(() -> {
            Throwable cause = unwrap(failure);
            recycle(channel, cause, undecided.getAndSet(false));
            result.completeExceptionally(explain(node, head.method(), timeout, cause));
          });
          return null;
        });
    return result;
  }

  private CompletableFuture<byte[]> callSelf(RpcHead head, byte[] body, Duration timeout) {
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    Threads.POOL.execute(() -> {
      try {
        reply.complete(answer(self, head, () -> handle(self, head, body)));
      } catch (RpcException e) {
        reply.completeExceptionally(e);
      }
    });
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    var _ =
        reply
            .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
            .whenCompleteAsync(
                (value, failure) -> {
                  if (failure == null) result.complete(value);
                  else result.completeExceptionally(explain(self, head.method(), timeout, failure));
                },
                Threads.POOL);
    return result;
  }

  /**
   * Takes a connection out of the pool, or starts a new one, without blocking.
   *
   * @throws RpcException if the node is unknown or retired, or this end is closed
   */
  public Channel lease(String node) {
    InetSocketAddress address = addresses.get(node);
    if (address == null) throw new RpcException("no address is known for node " + node);
    if (credentials.isRetired(node)) throw new RpcException(node + " is retired");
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
    timeouts.close();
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

  private static RpcException explain(
      String node, String method, Duration timeout, Throwable cause) {
    if (cause instanceof RpcException known) return known;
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

  private LongAdder receivedFrom(String node) {
    return received.computeIfAbsent(node, _ -> new LongAdder());
  }

  private void serve(RawSocket socket) throws IOException, InterruptedException {
    socket.probeRarely();
    Connection connection =
        credentials.answer(socket, credentials.siteContext(), credentials.inSite(RpcHead.PROTOCOL));
    String from = Credentials.nodeOf(connection.peer());
    if (Credentials.namesAVoter(connection.peer())) certifiedVoters.add(from);
    socket.chargeTo(_ -> {}, receivedFrom(from)::add);
    while (true) serveFrame(connection, from);
  }

  private void serveFrame(Connection connection, String from)
      throws IOException, InterruptedException {
    Connection.Opening frame = connection.readOpening(RpcHead.MAX_BODY_BYTES);
    if (credentials.isRetired(from)) turnAway(connection, from, frame.bodyBytes());
    RpcHead head = RpcHead.decode(frame.head());
    if (head.kind() == RpcHead.Kind.CALL) {
      serveCall(connection, from, head, frame.bodyBytes());
      return;
    }
    PostHandler handler = head.kind() == RpcHead.Kind.POST ? postHandlers.get(head.method()) : null;
    if (handler == null) throw new ProtocolException("nothing here takes " + head);
    handler.handle(from, head.tag(), connection.readBody(frame.bodyBytes()));
  }

  /**
   * Tells the caller why, so that it can stop. A connection that closes with bytes unread may lose
   * that.
   */
  private static void turnAway(Connection connection, String from, int bodyBytes)
      throws IOException {
    String reason = from + " is retired";
    if (bodyBytes <= MAX_RETIRED_BODY_BYTES) {
      connection.readBody(bodyBytes);
      connection.write(
          new RpcHead(RpcHead.Kind.FAILURE, RpcException.RETIRED).encode(), reason.getBytes(UTF_8));
    }
    throw new ProtocolException(reason);
  }

  private void serveCall(Connection connection, String from, RpcHead head, int length)
      throws IOException, InterruptedException {
    BulkCall.Service service = bulk.get(head.method());
    if (service == null) {
      byte[] body = connection.readBody(length);
      reply(connection, from, head, () -> handle(from, head, body));
      return;
    }
    try (BulkCall call = new BulkCall(service, from, head.tag())) {
      reply(connection, from, head, receive(call, connection, length));
    }
  }

  private static Callable<byte[]> receive(BulkCall call, Connection connection, int length)
      throws IOException, InterruptedException {
    try {
      byte[] body = call.read(connection, length);
      return () -> call.answer(body);
    } catch (RuntimeException noRoom) {
      return () -> {
        throw noRoom;
      };
    }
  }

  private void reply(Connection connection, String from, RpcHead head, Callable<byte[]> handler)
      throws IOException {
    try {
      connection.write(new RpcHead(RpcHead.Kind.REPLY, "").encode(), answer(from, head, handler));
    } catch (RpcException e) {
      connection.write(
          new RpcHead(RpcHead.Kind.FAILURE, e.remoteType()).encode(),
          String.valueOf(e.getMessage()).getBytes(UTF_8));
    }
  }

  private byte[] handle(String from, RpcHead head, byte[] body) throws Exception {
    BulkCall.Service service = bulk.get(head.method());
    if (service != null) {
      try (BulkCall call = new BulkCall(service, from, head.tag())) {
        return call.answer(body);
      }
    }
    TaggedHandler handler = handlers.get(head.method());
    if (handler == null) throw new RpcException(self + " does not serve " + head.method());
    return handler.handle(from, head.tag(), body);
  }

  /** Whatever the handler throws comes out as the caller is to see it. */
  private static byte[] answer(String from, RpcHead head, Callable<byte[]> handler) {
    try {
      return handler.call();
    } catch (Exception e) {
      Errors.outlive(e);
      Throwable cause = unwrap(e);
      LOG.debug("{} from {} failed", head.method(), from, cause);
      String message = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
      throw new RpcException(message, cause.getClass().getSimpleName());
    }
  }

  private static Throwable unwrap(Throwable failure) {
    boolean wrapped =
        failure instanceof CompletionException || failure instanceof ExecutionException;
    return wrapped && failure.getCause() != null ? unwrap(failure.getCause()) : failure;
  }
}
