package org.crosscut.site.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.crosscut.base.Aborted;
import org.crosscut.base.NoRoom;
import org.crosscut.base.Room;
import org.crosscut.net.socket.Threads;
import org.crosscut.site.engine.Frame.Kind;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * One end of the connection between a node and its engine. Frames arrive in the order of sending,
 * and any number of calls may be open each way.
 *
 * <pre>
 * kind:u8 call:i32 run:i32 number:i64 length:i32 text length:i32 body     call is 0 for a post
 * </pre>
 */
final class Pipe {
  private static final int BUFFER_BYTES = 16 << 10;
  private static final List<Kind> KINDS = List.of(Kind.values());

  /** Hears the other end. Nothing more is read until a method has returned. */
  interface Listener {
    void take(Frame post);

    /** Begins to answer, and returns what cancels that. */
    Runnable answer(Frame call, Consumer<Frame> reply);

    /** Hears that a body did not fit this heap, and returns what its sender is to be told. */
    Throwable overflow(int run, NoRoom cause);
  }

  private final Socket socket;
  private final DataInputStream in;
  private final DataOutputStream out;
  private final Map<Integer, CompletableFuture<Frame>> awaited = new ConcurrentHashMap<>();
  private final Map<Integer, Runnable> answering = new ConcurrentHashMap<>();
  private final AtomicInteger calls = new AtomicInteger();
  private volatile @Nullable Frame ending;

  Pipe(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), BUFFER_BYTES));
    out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), BUFFER_BYTES));
  }

  void post(Frame frame) {
    write(0, frame);
  }

  /** Sends a call, whose reply may be a failure. */
  CompletableFuture<Frame> begin(Frame frame) {
    int call = calls.incrementAndGet();
    CompletableFuture<Frame> reply = new CompletableFuture<>();
    awaited.put(call, reply);
    var _ =
        reply.whenComplete((_, _) -> {
          awaited.remove(call);
          if (reply.isCancelled()) write(call, Frame.of(Kind.CANCEL, 0, 0, ""));
        });
    Frame last = ending;
    if (last == null) write(call, frame);
    else reply.complete(last);
    return reply;
  }

  /** Throws what the other end threw. An interrupt cancels the call. */
  static Frame await(CompletableFuture<Frame> reply) {
    try {
      return reply.get().orThrow();
    } catch (InterruptedException e) {
      reply.cancel(false);
      Thread.currentThread().interrupt();
      throw new Aborted("interrupted while waiting for the node", e);
    } catch (ExecutionException e) {
      throw new IllegalStateException("replies never fail", e);
    }
  }

  /** Reads until the connection is lost. */
  void listen(Listener listener) {
    try (socket) {
      while (true) readFrame(listener);
    } catch (IOException e) {
      LoggerFactory.getLogger(Pipe.class).debug("the pipe has ended: {}", e.toString());
    }
  }

  /** Fails every call, present and future. */
  void end(Frame failure) {
    ending = failure;
    awaited.values().forEach(reply -> reply.complete(failure));
    answering.values().forEach(Runnable::run);
  }

  private void readFrame(Listener listener) throws IOException {
    Kind kind = KINDS.get(in.readUnsignedByte());
    int call = in.readInt();
    int run = in.readInt();
    long number = in.readLong();
    String text = new String(in.readNBytes(in.readInt()), UTF_8);
    int length = in.readInt();
    byte[] body;
    try {
      body = Room.bounded(() -> Room.make(length, () -> new byte[length]));
    } catch (NoRoom e) {
      in.skipNBytes(length);
      Frame failure = Frame.failure(listener.overflow(run, e));
      if (kind == Kind.REPLY) deliver(call, failure, listener);
      else if (call != 0) Threads.POOL.execute(() -> write(call, failure));
      return;
    }
    in.readFully(body);
    deliver(call, new Frame(kind, run, number, text, body), listener);
  }

  private void deliver(int call, Frame frame, Listener listener) {
    switch (frame.kind()) {
      case REPLY, REFUSAL, ABORTED, UNAVAILABLE, NO_ROOM -> {
        CompletableFuture<Frame> reply = awaited.get(call);
        if (reply != null) reply.complete(frame);
      }
      case CANCEL -> {
        Runnable cancel = answering.remove(call);
        if (cancel != null) cancel.run();
      }
      default -> {
        if (call == 0) listener.take(frame);
        else answer(call, frame, listener);
      }
    }
  }

  private void answer(int call, Frame frame, Listener listener) {
    // Entered first, since the reply may leave before the listener has returned.
    answering.put(call, () -> {});
    Runnable cancel =
        listener.answer(
            frame,
            reply -> {
              answering.remove(call);
              write(call, reply);
            });
    answering.replace(call, cancel);
  }

  /** A broken connection is left to the reader, which sees it too. */
  private synchronized void write(int call, Frame frame) {
    byte[] text = frame.text().getBytes(UTF_8);
    try {
      out.writeByte(KINDS.indexOf(frame.kind()));
      out.writeInt(call);
      out.writeInt(frame.run());
      out.writeLong(frame.number());
      out.writeInt(text.length);
      out.write(text);
      out.writeInt(frame.body().length);
      out.write(frame.body());
      out.flush();
    } catch (IOException e) {
      LoggerFactory.getLogger(Pipe.class).debug("cannot write to the pipe: {}", e.toString());
    }
  }
}
