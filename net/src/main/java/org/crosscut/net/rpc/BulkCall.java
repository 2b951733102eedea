package org.crosscut.net.rpc;

import java.io.IOException;
import java.time.Duration;
import java.util.function.Function;
import org.crosscut.base.NoRoom;
import org.crosscut.base.Room;
import org.crosscut.net.socket.Connection;

/**
 * A call with a large body or reply, at its callee. A hundred ranks may call at once, and a voter
 * makes replies far faster than it can send them. So each call waits for its turn before it takes
 * any memory, and fails alone if the heap has none even then.
 */
public final class BulkCall implements AutoCloseable {
  /** For the bodies of one method's calls, and as much again for their replies. */
  public static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 16;

  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** Reads make way at once. Batches do not, but are over a moment later. */
  private static final int MOST_TRIES = 5;

  private static final Duration PAUSE = Duration.ofSeconds(1);

  /** Answers such calls. It must be harmless to run it twice. */
  public interface Handler {
    byte[] handle(BulkCall call, byte[] body) throws Exception;
  }

  /** One method's calls, whichever handlers it has had. */
  static final class Queue {
    private final Throttle bodies = new Throttle(MOST_BYTES, PATIENCE);
    private final Throttle replies = new Throttle(MOST_BYTES, PATIENCE);
  }

  /** {@code onShortage} gives what the caller is to be told. */
  record Service(Queue queue, Handler handler, Function<NoRoom, RuntimeException> onShortage) {}

  private final Service service;
  private final String from;
  private final String tag;
  private final Throttle.Share body;
  private final Throttle.Share reply;

  BulkCall(Service service, String from, String tag) {
    this.service = service;
    this.from = from;
    this.tag = tag;
    this.body = service.queue.bodies.share();
    this.reply = service.queue.replies.share();
  }

  public String from() {
    return from;
  }

  public String tag() {
    return tag;
  }

  /** Waits until a reply of about this size may be made. */
  public void awaitReply(long bytes) throws InterruptedException {
    reply.await(bytes);
  }

  /** Takes the body off the connection, also if it throws for want of room. */
  byte[] read(Connection connection, int length) throws IOException, InterruptedException {
    body.await(length);
    byte[] bytes;
    try {
      bytes = withRoom(() -> Room.make(length, () -> new byte[length]));
    } catch (RuntimeException e) {
      body.close();
      connection.skipBody(length);
      throw e;
    }
    body.set(length, true);
    connection.readBody(bytes);
    body.set(length, false);
    return bytes;
  }

  /** The reply, which counts until this is closed. */
  byte[] answer(byte[] request) throws Exception {
    byte[] answer = withRoom(() -> service.handler.handle(this, request));
    body.close();
    reply.set(answer.length, true);
    return answer;
  }

  private <E extends Exception> byte[] withRoom(Room.Work<byte[], E> work)
      throws E, InterruptedException {
    for (int tries = 1; ; tries++) {
      try {
        return Room.bounded(work);
      } catch (NoRoom e) {
        if (tries == MOST_TRIES) throw service.onShortage.apply(e);
      }
      Thread.sleep(PAUSE);
    }
  }

  @Override
  public void close() {
    body.close();
    reply.close();
  }
}
