package org.crosscut.site.http;

import io.javalin.http.Context;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.QoSHandler;
import org.eclipse.jetty.util.Callback;
import org.jspecify.annotations.Nullable;

/**
 * Takes in each request's body before a route sees it, with no thread waiting and within a {@link
 * BodyRoom}. The body of a request that is refused is read and dropped: closing a socket with bytes
 * unread resets it, and the client would see a broken connection in place of the reason.
 */
final class Bodies extends Handler.Wrapper {
  private static final int MOST_BYTES = 4_000_000;
  private static final long MOST_DROPPED_BYTES = 256L << 20;

  /** Every body counts as this large at least, which bounds the number of unfinished requests. */
  private static final int LEAST_BYTES = 8_000;

  private static final int MOST_BLOCK_BYTES = 1 << 18;

  /** A batch is copied several times on its way into the log. */
  private static final int HEAP_BYTES_A_BODY_BYTE = 32;

  private static final int MOST_ROOM_BYTES = 64_000_000;

  /** Of the server's 250 threads. The rest answer reads and the status while the log is stuck. */
  private static final int MOST_POSTS_AT_WORK = 200;

  private static final Duration LONGEST_WAIT_FOR_A_THREAD = Duration.ofSeconds(5);
  private static final String REFUSAL = Bodies.class.getName();

  private final Predicate<@Nullable String> isAuthorized;
  private final BodyRoom room;

  /** Only requests whose {@code Authorization} header passes the test are given memory. */
  Bodies(Predicate<@Nullable String> isAuthorized) {
    super(fewAtATime());
    this.isAuthorized = isAuthorized;
    long roomBytes = Runtime.getRuntime().maxMemory() / HEAP_BYTES_A_BODY_BYTE;
    room = new BodyRoom(Math.clamp(roomBytes, 2 * MOST_BYTES, MOST_ROOM_BYTES), System::nanoTime);
  }

  /** Throws unless the request's body, if it has one, is all here. */
  static void requireWhole(Context request) {
    ApiError refusal = request.attribute(REFUSAL);
    if (refusal != null) {
      throw refusal;
    }
  }

  @Override
  public boolean handle(Request request, Response response, Callback done) throws Exception {
    if (request.getLength() <= 0 && !request.getHeaders().contains(HttpHeader.TRANSFER_ENCODING)) {
      return super.handle(request, response, done);
    }
    new Arrival(request, response, done).begin();
    return true;
  }

  private static Handler fewAtATime() {
    QoSHandler limit = new QoSHandler();
    limit.includeMethod("POST");
    limit.setMaxRequestCount(MOST_POSTS_AT_WORK);
    limit.setMaxSuspendedRequestCount(MOST_ROOM_BYTES / LEAST_BYTES);
    limit.setMaxSuspend(LONGEST_WAIT_FOR_A_THREAD);
    return limit;
  }

  /** One body on its way in. Jetty runs it on one thread at a time. */
  private final class Arrival implements Runnable {
    private final Request request;
    private final Response response;
    private final Callback done;
    private final BodyRoom.Share share;
    private final List<ByteBuffer> blocks = new ArrayList<>();
    private long arrivedBytes;
    private @Nullable ApiError refusal;

    Arrival(Request request, Response response, Callback done) {
      this.request = request;
      this.response = response;
      this.done = done;
      EndPoint socket = request.getConnectionMetaData().getConnection().getEndPoint();
      share = room.open(() -> getServer().getThreadPool().execute(socket::close));
    }

    void begin() {
      Request.addCompletionListener(request, _ -> share.release());
      boolean admitted = share.resize(LEAST_BYTES);
      if (!isAuthorized.test(request.getHeaders().get(HttpHeader.AUTHORIZATION))) {
        refuse(new ApiError(401, "a request with a body needs a valid token"));
      } else if (request.getLength() > MOST_BYTES) {
        refuse(tooLarge());
      } else if (!admitted) {
        refuse(noRoom());
      }
      // A client that waits for leave to send has sent nothing.
      if (!admitted || (refusal != null && request.getHeaders().contains(HttpHeader.EXPECT))) {
        passOn();
      } else {
        run();
      }
    }

    @Override
    public void run() {
      for (Content.Chunk chunk; (chunk = request.read()) != null; ) {
        if (Content.Chunk.isFailure(chunk)) {
          refuse(new ApiError(503, "the request's body did not arrive in time; send it again"));
        } else {
          keep(chunk.getByteBuffer());
          chunk.release();
        }
        if (chunk.isLast() || Content.Chunk.isFailure(chunk) || arrivedBytes > MOST_DROPPED_BYTES) {
          passOn();
          return;
        }
      }
      request.demand(this);
    }

    private void keep(ByteBuffer bytes) {
      long keptBytes = arrivedBytes;
      arrivedBytes += bytes.remaining();
      if (arrivedBytes > MOST_BYTES) {
        refuse(tooLarge());
      }
      while (refusal == null && bytes.hasRemaining()) {
        if (blocks.isEmpty() || !blocks.getLast().hasRemaining()) {
          grow(keptBytes);
        } else {
          int count = Math.min(bytes.remaining(), blocks.getLast().remaining());
          blocks.getLast().put(bytes.slice(bytes.position(), count));
          bytes.position(bytes.position() + count);
          keptBytes += count;
        }
      }
    }

    /** Room follows what has arrived, and not what the sender announces. */
    private void grow(long keptBytes) {
      long leftBytes = (request.getLength() < 0 ? MOST_BYTES : request.getLength()) - keptBytes;
      long blockBytes = Math.min(leftBytes, Math.clamp(keptBytes, LEAST_BYTES, MOST_BLOCK_BYTES));
      if (share.resize(Math.max(LEAST_BYTES, keptBytes + blockBytes))) {
        blocks.add(ByteBuffer.allocate((int) blockBytes));
      } else {
        refuse(noRoom());
      }
    }

    private void refuse(ApiError reason) {
      if (refusal == null) {
        refusal = reason;
        request.setAttribute(REFUSAL, reason);
        blocks.clear();
        share.resize(LEAST_BYTES);
      }
    }

    private void passOn() {
      share.settle();
      ByteBuffer[] body = blocks.stream().map(ByteBuffer::flip).toArray(ByteBuffer[]::new);
      blocks.clear();
      try {
        if (!Bodies.super.handle(new Whole(request, Content.Source.from(body)), response, done)) {
          Response.writeError(request, response, done, 404);
        }
      } catch (Exception e) {
        done.failed(e);
      }
    }
  }

  /** A request that is read from memory. */
  private static final class Whole extends Request.Wrapper {
    private final Content.Source body;

    Whole(Request request, Content.Source body) {
      super(request);
      this.body = body;
    }

    @Override
    public Content.Chunk read() {
      return body.read();
    }

    @Override
    public void demand(Runnable onContent) {
      body.demand(onContent);
    }
  }

  private static ApiError tooLarge() {
    return new ApiError(
        413, String.format(Locale.ROOT, "a body may have at most %,d bytes; split it", MOST_BYTES));
  }

  private static ApiError noRoom() {
    return new ApiError(503, "too many requests are in progress; send this one again shortly");
  }
}
