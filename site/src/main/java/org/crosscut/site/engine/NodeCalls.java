package org.crosscut.site.engine;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.crosscut.base.Aborted;
import org.crosscut.base.Halt;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.bsp.Effort;
import org.crosscut.bsp.SteppedTeam;
import org.crosscut.bsp.Team;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.Json;
import org.crosscut.site.engine.Frame.Kind;

/** A rank's ways out of its engine. */
final class NodeCalls implements Courier, Rank.Voters {
  private static final String DESERTED = "another range has left";

  private final Pipe pipe;
  private final int run;
  private final Task task;
  private final LongAdder sentBytes = new LongAdder();
  private final LongAdder receivedBytes = new LongAdder();
  private final LongAdder waitedNanos = new LongAdder();

  /** With the size of the cohort that waits. */
  private final Map<CompletableFuture<Frame>, Integer> endedByDesertion = new ConcurrentHashMap<>();

  private final List<SteppedTeam> teams = new CopyOnWriteArrayList<>();
  private final AtomicInteger stillSeated = new AtomicInteger(Integer.MAX_VALUE);
  private volatile int seated;

  NodeCalls(Pipe pipe, int run, Task task) {
    this.pipe = pipe;
    this.run = run;
    this.task = task;
    join(task.cohort());
  }

  private Team join(List<Integer> ranks) {
    teams.add(new SteppedTeam(new Cohort(pipe, run, task, ranks)));
    seated = ranks.size();
    return team();
  }

  Team team() {
    return teams.getLast();
  }

  Effort effort() {
    return teams.stream().map(SteppedTeam::effort).reduce(Effort.NONE, Effort::plus);
  }

  /** As {@link Rank#survivors}. */
  Optional<Team> regroup() {
    int[] ranks = Json.read(call(Kind.COHORT, 0, "", Frame.EMPTY).body(), int[].class);
    return ranks.length < seated
        ? Optional.of(join(IntStream.of(ranks).boxed().toList()))
        : Optional.empty();
  }

  /** Hears the size of the node's cohort, perhaps late. */
  void noteCohort(int size) {
    stillSeated.accumulateAndGet(size, Math::min);
    endedByDesertion.forEach((reply, waiters) -> {
      if (size < waiters) reply.cancel(false);
    });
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
        endedByDesertion.put(reply, seated);
        try {
          if (stillSeated.get() < seated) reply.cancel(false);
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

  @Override
  public void send(int site, String topic, byte[] body) {
    Halt.check();
    if (site != HOME) sentBytes.add(body.length);
    pipe.post(new Frame(Kind.SEND_TO_SITE, run, site, topic, body));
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

  void tellNode(String stage) {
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
