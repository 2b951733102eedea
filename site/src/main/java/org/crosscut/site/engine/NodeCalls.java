package org.crosscut.site.engine;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.crosscut.base.Aborted;
import org.crosscut.base.Halt;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.bsp.Wires;
import org.crosscut.net.mesh.MeshWires;
import org.crosscut.protocol.Courier;
import org.crosscut.site.engine.Frame.Kind;

/**
 * A rank's ways out of its engine.
 *
 * <p>A message to another rank may be larger than a node's heap, so it passes through the nodes in
 * pieces. The last piece is the first that is not full.
 */
final class NodeCalls implements Wires, Courier, Rank.Voters {
  static final int PIECE_BYTES = 1 << 20;

  private static final String DESERTED = "the other range has left";

  private final Pipe pipe;
  private final int run;
  private final Task task;
  private final LongAdder sentBytes = new LongAdder();
  private final LongAdder receivedBytes = new LongAdder();
  private final LongAdder waitedNanos = new LongAdder();
  private final Set<CompletableFuture<Frame>> endedByDesertion = ConcurrentHashMap.newKeySet();
  private volatile boolean isDeserted;

  NodeCalls(Pipe pipe, int run, Task task) {
    this.pipe = pipe;
    this.run = run;
    this.task = task;
  }

  @Override
  public long id() {
    return task.team();
  }

  @Override
  public int rank() {
    return task.rank() - first();
  }

  @Override
  public int size() {
    return task.part() == Part.SPEAKER ? 1 : task.ranks() - first();
  }

  /** The node's number for rank 0 of this team. */
  private int first() {
    return task.part() == Part.RANGE ? 1 : 0;
  }

  boolean isDeserted() {
    return isDeserted;
  }

  void desert() {
    isDeserted = true;
    endedByDesertion.forEach(reply -> reply.cancel(false));
  }

  /** As {@link Rank#untilDeserted}. */
  Courier untilDeserted() {
    return new Courier() {
      @Override
      public void send(int site, String topic, byte[] body) {
        NodeCalls.this.send(site, topic, body);
      }

      @Override
      public byte[] receive(int site, String topic) {
        CompletableFuture<Frame> reply = beginReceiving(site, topic);
        endedByDesertion.add(reply);
        try {
          if (isDeserted) reply.cancel(false);
          return received(site, reply);
        } catch (CancellationException e) {
          throw new Aborted(DESERTED, e);
        } finally {
          endedByDesertion.remove(reply);
        }
      }

      @Override
      public void vouch(long vertices) {
        NodeCalls.this.vouch(vertices);
      }

      @Override
      public void flush() {
        NodeCalls.this.flush();
      }
    };
  }

  /** Whether the site's status shows this rank's stages. */
  boolean leadsStages() {
    return task.part() != Part.SPEAKER && (rank() == 0 || isDeserted);
  }

  @Override
  public void send(int to, Message message) {
    long address = (long) (first() + to) << Integer.SIZE | message.step();
    byte[] body = message.body();
    for (long from = 0; from <= body.length; from += PIECE_BYTES) {
      Halt.check();
      byte[] piece =
          body.length < PIECE_BYTES
              ? body
              : Arrays.copyOfRange(
                  body, (int) from, (int) Math.min(body.length, from + PIECE_BYTES));
      pipe.post(new Frame(Kind.SEND_TO_RANK, run, address, "", piece));
    }
  }

  @Override
  public void send(int site, String topic, byte[] body) {
    Halt.check();
    if (site != HOME) sentBytes.add(body.length);
    pipe.post(new Frame(Kind.SEND_TO_SITE, run, site, topic, body));
  }

  /** The node's end of a piece's way. */
  static void forward(Frame piece, Wires wires) {
    wires.send(
        (int) (piece.number() >> Integer.SIZE), new Message((int) piece.number(), piece.body()));
  }

  @Override
  public Message receive(int from) {
    List<byte[]> pieces = new ArrayList<>();
    Frame piece;
    do {
      piece = call(Kind.RECEIVE_FROM_RANK, first() + from, "", Frame.EMPTY);
      if (piece.number() == MeshWires.LEFT.step()) {
        desert();
        throw new Aborted(DESERTED);
      }
      pieces.add(piece.body());
    } while (piece.body().length == PIECE_BYTES);
    if (pieces.size() == 1) return new Message((int) piece.number(), piece.body());
    ByteBuffer whole = ByteBuffer.allocate(pieces.stream().mapToInt(part -> part.length).sum());
    pieces.forEach(whole::put);
    return new Message((int) piece.number(), whole.array());
  }

  @Override
  public byte[] receive(int site, String topic) {
    return received(site, beginReceiving(site, topic));
  }

  private CompletableFuture<Frame> beginReceiving(int site, String topic) {
    return pipe.begin(new Frame(Kind.RECEIVE_FROM_SITE, run, site, topic, Frame.EMPTY));
  }

  private byte[] received(int site, CompletableFuture<Frame> reply) {
    if (site == HOME) return Pipe.await(reply).body();
    long startNanos = System.nanoTime();
    try {
      byte[] body = Pipe.await(reply).body();
      receivedBytes.add(body.length);
      return body;
    } finally {
      waitedNanos.add(System.nanoTime() - startNanos);
    }
  }

  @Override
  public void flush() {
    call(Kind.FLUSH, 0, "", Frame.EMPTY);
  }

  @Override
  public void vouch(long vertices) {
    pipe.post(Frame.of(Kind.VOUCH, run, vertices, ""));
  }

  @Override
  public byte[] ask(int turn, String method, byte[] request) {
    return call(Kind.ASK_VOTERS, turn, method, request).body();
  }

  void expect(long heapBytes) {
    pipe.post(Frame.of(Kind.EXPECT, run, heapBytes, ""));
  }

  void mark(String stage, boolean begins) {
    byte[] body = new ByteWriter().writeBoolean(begins).writeVarLong(Gauges.cpuMillis()).toArray();
    pipe.post(new Frame(Kind.MARK, run, System.nanoTime(), stage, body));
  }

  /**
   * The node's end of a mark's way, on which it may have waited. Both ends have the host's clock.
   */
  static void forward(Frame mark, Marks marks) {
    ByteReader body = new ByteReader(mark.body());
    long agoMillis = Math.max(0, System.nanoTime() - mark.number()) / 1_000_000;
    marks.mark(mark.text(), body.readBoolean(), agoMillis, body.readVarLong());
  }

  void tellLeader(String stage) {
    call(Kind.STAGE, 0, stage, Frame.EMPTY);
  }

  /** To other sites. */
  long sentBytes() {
    return sentBytes.sum();
  }

  long receivedBytes() {
    return receivedBytes.sum();
  }

  /** For other sites, summed over threads. */
  long waitedNanos() {
    return waitedNanos.sum();
  }

  private Frame call(Kind kind, long number, String text, byte[] body) {
    return Pipe.await(pipe.begin(new Frame(kind, run, number, text, body)));
  }
}
