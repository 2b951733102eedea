package org.crosscut.site.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.crosscut.base.Background;
import org.crosscut.base.Halt;
import org.crosscut.base.NoRoom;
import org.crosscut.base.Periodic;
import org.crosscut.base.ThreadSupply;
import org.crosscut.base.files.SpareMemory;
import org.crosscut.net.socket.Threads;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.site.engine.Frame.Kind;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The engine's end of the pipe: it runs the ranks that its node asks for. */
public final class Ranks {
  private static final Logger LOG = LoggerFactory.getLogger(Ranks.class);

  /** What a kind of site computes. */
  public interface Program {
    /** Called once for each round and rank. */
    Computation begin(RoundSpec spec);

    /** Runs a made-up round, until that ends or is interrupted. */
    void rehearse(boolean inTeams);

    /** Does work for later rounds, which a {@link Halt} ends as soon as one begins. */
    default byte[] prepare(byte[] order, Rank.Voters voters) {
      throw new UnsupportedOperationException("this site prepares nothing");
    }
  }

  private static final String ROUND_FIRST = "a round has begun";

  private record Key(long epoch, int rank) {}

  private record Run(Key key, Halt halt, NodeCalls node) {}

  private final Pipe pipe;
  private final Program program;
  private final Map<Key, Computation> kept = new HashMap<>();
  private final Map<Integer, Run> runs = new HashMap<>();
  private final Map<Integer, Halt> preparations = new HashMap<>();
  private final AtomicLong exertions = new AtomicLong();
  private final DemandMeter demand = new DemandMeter();
  private @Nullable Thread rehearsal;
  private long forgotten = -1;
  private boolean hasRun;
  private boolean hasGarbage;

  private Ranks(Pipe pipe, Program program) {
    this.pipe = pipe;
    this.program = program;
  }

  /** Connects to the node that has started this process, and returns when that node has gone. */
  public static void serve(Program program) throws IOException {
    DataInputStream input = new DataInputStream(System.in);
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), input.readInt());
    socket.getOutputStream().write(input.readNBytes(Child.SECRET_BYTES));
    // Building the first codec takes a good part of a second.
    var _ = Json.MAPPER.readerFor(Task.class);
    Pipe pipe = new Pipe(socket);
    pipe.listen(new Ranks(pipe, program).new Orders());
  }

  private final class Orders implements Pipe.Listener {
    @Override
    public void take(Frame post) {
      switch (post.kind()) {
        case HALT -> halt(post.run(), post.text());
        case COHORT_SIZE -> noteCohort(post.run(), (int) post.number());
        case FORGET -> forget(post.number());
        case REHEARSE -> rehearse(post.number() > 0);
        default -> throw new IllegalArgumentException("an engine takes no " + post.kind());
      }
    }

    @Override
    public Runnable answer(Frame call, Consumer<Frame> reply) {
      if (call.kind() == Kind.PREPARE) prepare(call, reply);
      else start(call, reply);
      return () -> halt(call.run(), "the node waits no longer");
    }

    @Override
    public Throwable overflow(int run, NoRoom cause) {
      return cause;
    }
  }

  private synchronized void start(Frame call, Consumer<Frame> reply) {
    if (rehearsal != null) rehearsal.interrupt();
    hasRun = true;
    preparations.values().forEach(halt -> halt.call(ROUND_FIRST));
    Task task = Json.read(call.text().getBytes(UTF_8), Task.class);
    Run run =
        new Run(
            new Key(task.epoch(), task.rank()), new Halt(), new NodeCalls(pipe, call.run(), task));
    runs.put(call.run(), run);
    kept.keySet().retainAll(runs.values().stream().map(Run::key).toList());
    if (task.standsIn()) kept.remove(run.key);
    Computation computation = kept.computeIfAbsent(run.key, _ -> program.begin(task.spec()));
    Consumer<Frame> end =
        result -> {
          leave(call.run());
          reply.accept(result);
        };
    try {
      Background.start(
          "rank-" + task.rank(),
          () -> end.accept(run.halt.govern(() -> compute(computation, task, call, run.node))));
    } catch (OutOfMemoryError denied) {
      end.accept(Frame.failure(denied));
    }
  }

  private synchronized void prepare(Frame call, Consumer<Frame> reply) {
    Halt halt = new Halt();
    if (!runs.isEmpty()) halt.call(ROUND_FIRST);
    preparations.put(call.run(), halt);
    Rank.Voters voters =
        (turn, method, request) ->
            Pipe.await(pipe.begin(new Frame(Kind.ASK_VOTERS, call.run(), turn, method, request)))
                .body();
    Consumer<Frame> end =
        result -> {
          synchronized (this) {
            preparations.remove(call.run());
          }
          // That closes its temporary files.
          collect();
          reply.accept(result);
        };
    try {
      Background.start(
          "preparation", () -> end.accept(halt.govern(() -> prepare(call.body(), voters))));
    } catch (OutOfMemoryError denied) {
      end.accept(Frame.failure(denied));
    }
  }

  private Frame prepare(byte[] order, Rank.Voters voters) {
    try {
      Halt.check();
      return Frame.reply(0, program.prepare(order, voters));
    } catch (RuntimeException | Error e) {
      return Frame.failure(e);
    }
  }

  private Frame compute(Computation computation, Task task, Frame call, NodeCalls node) {
    Exertion exertion = new Exertion(System.nanoTime());
    long beganMillis = Gauges.cpuMillis();
    try (StageLog stages = new StageLog(task.title(), node, demand);
        var _ = SpareMemory.OF_PROCESS.open();
        Vitals vitals =
            new Vitals((usedBytes, collected) -> {
              stages.noteHeap(usedBytes, collected);
              demand.look();
            });
        Periodic _ = Threads.repeat("condition", Condition.EVERY, () -> tell(exertion, vitals))) {
      byte[] result =
          computation.run(
              new Rank(
                  task.spec(),
                  task.part(),
                  node.team(),
                  node::regroup,
                  node.untilDeserted(),
                  node,
                  node,
                  stages,
                  call.body(),
                  task.roomBytes()));
      stages.finish();
      return Frame.reply(Gauges.cpuMillis() - beganMillis, result);
    } catch (RuntimeException | Error e) {
      return Frame.failure(e);
    }
  }

  private void tell(Exertion exertion, Vitals vitals) {
    long count =
        exertions.addAndGet(exertion.computed(Background.threads(), System.nanoTime()) ? 1 : 0);
    Condition now = new Condition(count, Background.isAtWork(), demand.total(), vitals.tight());
    pipe.post(new Frame(Kind.CONDITION, 0, 0, "", now.encode()));
  }

  private synchronized void halt(int number, String reason) {
    Run run = runs.get(number);
    Halt halt = run == null ? preparations.get(number) : run.halt;
    if (halt != null) halt.call(reason);
  }

  private synchronized void noteCohort(int number, int size) {
    Run run = runs.get(number);
    // Cancelling a call writes to the pipe, whose reader must not wait for that.
    if (run != null) Threads.POOL.execute(() -> run.node.noteCohort(size));
  }

  private synchronized void leave(int number) {
    runs.remove(number);
    forget(forgotten);
  }

  /** The collection closes the round's temporary files, and spares the next round its marking. */
  private synchronized void forget(long epoch) {
    forgotten = Math.max(forgotten, epoch);
    hasGarbage |= kept.keySet().removeIf(key -> key.epoch <= forgotten);
    if (hasGarbage && runs.isEmpty()) {
      hasGarbage = false;
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Threads.POOL).execute(this::collect);
    }
  }

  private synchronized void collect() {
    if (runs.isEmpty()) System.gc();
  }

  /** Not in the background: a load would then starve it, and leave the first round cold. */
  private synchronized void rehearse(boolean inTeams) {
    if (hasRun || rehearsal != null) return;
    Runnable task =
        () -> {
          try {

            program.rehearse(inTeams);
            LOG.info("rehearsed a round, in {} ms of CPU", Gauges.cpuMillis());
          } catch (RuntimeException e) {
            if (Thread.interrupted()) LOG.info("a real round came before the rehearsal had ended");
            else LOG.warn("the rehearsal failed, so the first round will be slower", e);
          }
        };
    rehearsal =
        ThreadSupply.start(() -> Thread.ofPlatform().daemon().name("rehearsal").unstarted(task));
  }
}
