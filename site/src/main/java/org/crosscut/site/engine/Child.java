package org.crosscut.site.engine;

import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import org.crosscut.base.Aborted;
import org.crosscut.base.Build;
import org.crosscut.base.NoRoom;
import org.crosscut.base.Refusal;
import org.crosscut.base.Room;
import org.crosscut.base.Unavailable;
import org.crosscut.net.socket.Threads;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.timeline.Use;
import org.crosscut.site.engine.Frame.Kind;
import org.crosscut.site.team.Demand;
import org.crosscut.site.team.Shortfall;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One engine process as its node sees it, and the answers to its ranks.
 *
 * <p>The child reads a loopback port and a secret from its standard input, connects, and shows the
 * secret. The port closes then. Standard output would not do, since the JVM writes there too.
 */
final class Child implements Pipe.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Child.class);

  static final int SECRET_BYTES = 32;

  /** The JVM's under {@code ExitOnOutOfMemoryError}. */
  private static final int OUT_OF_MEMORY = 3;

  /** A busy host holds a process up for less, and that is no sign of work. */
  private static final Duration MUTE = Duration.ofSeconds(3);

  private static final Duration FROZEN = Duration.ofSeconds(10);
  private static final int FROZEN_LOOKS = 10;
  private static final int GREETING_MILLIS = 30_000;
  private static final Duration DEATH = Duration.ofSeconds(2);

  /** Of calls to voters, since each holds its reply in the node's heap. */
  private static final int REPLIES_AT_ONCE = 8;

  /** The launch has them among its options already. */
  private static final Set<String> OPTIONS_VARIABLES =
      Set.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS");

  private final Process process;
  private final long heapBytes;
  private final Function<NoRoom, Refusal> tooSmall;
  private final CompletableFuture<Pipe> connected = new CompletableFuture<>();
  private final CompletableFuture<Frame> death = new CompletableFuture<>();
  private final Map<Integer, RankServices> ranks = new ConcurrentHashMap<>();
  private final Map<Integer, Rank.Voters> preparations = new ConcurrentHashMap<>();
  private final Semaphore replies = new Semaphore(REPLIES_AT_ONCE, true);
  private final AtomicInteger callsAtHome = new AtomicInteger();
  private volatile Condition told = Condition.IDLE;
  private volatile long toldNanos = System.nanoTime();
  private volatile long answeredNanos = System.nanoTime();

  private final DoubleAdder lentMillis = new DoubleAdder();
  private long nodeCpuMillis = Gauges.cpuMillis();
  private long frozenAtCpuNanos;
  private long frozenSinceNanos;
  private int frozenLooks;

  private Child(Process process, long heapBytes, Function<NoRoom, Refusal> tooSmall) {
    this.process = process;
    this.heapBytes = heapBytes;
    this.tooSmall = tooSmall;
  }

  /** Does not wait for the JVM to come up. */
  static Child start(Engine.Launch launch, Function<NoRoom, Refusal> tooSmall) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(launch.command())
            .redirectOutput(ProcessBuilder.Redirect.INHERIT)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().keySet().removeAll(OPTIONS_VARIABLES);
    Child child = new Child(builder.start(), launch.heapBytes(), tooSmall);
    Threads.POOL.execute(child::attend);
    return child;
  }

  /** Waits for the connection, or throws why the process has ended. */
  Pipe pipe() {
    CompletableFuture.anyOf(connected, death).join();
    if (death.isDone()) death.join().orThrow();
    return connected.join();
  }

  long pid() {
    return process.pid();
  }

  boolean hasConnected() {
    return connected.isDone();
  }

  void postSoon(Frame frame) {
    var _ = connected.thenAcceptAsync(pipe -> pipe.post(frame), Threads.POOL);
  }

  OptionalLong cpuMillis() {
    return process.info().totalCpuDuration().stream().mapToLong(Duration::toMillis).findAny();
  }

  /** A rank may wait for other sites all the time, on a thread aside, so that comes last. */
  Use idleFor() {
    if (ranks.isEmpty()) return Use.NO_WORK;
    if (System.nanoTime() - toldNanos > MUTE.toNanos() / 3) return Use.STOPPED;
    if (told.atWork()) return Use.FEW_THREADS;
    return callsAtHome.get() > 0 ? Use.OWN_SITE : Use.OTHER_SITES;
  }

  void serve(int run, RankServices services) {
    ranks.put(run, services);
  }

  void serve(int preparation, Rank.Voters voters) {
    preparations.put(preparation, voters);
  }

  void dismiss(int run) {
    preparations.remove(run);
    ranks.remove(run);
  }

  boolean isAtWork() {
    return !ranks.isEmpty() || !preparations.isEmpty();
  }

  boolean isAlive() {
    return !death.isDone() && process.isAlive();
  }

  void kill() {
    var _ =
        process
            .destroyForcibly()
            .onExit()
            .completeOnTimeout(process, DEATH.toMillis(), TimeUnit.MILLISECONDS)
            .join();
  }

  /**
   * An engine that has long been silent may be starting, collecting or stopped, so it is judged by
   * its CPU time. What it said before it got an answer may no longer hold.
   */
  Condition condition() {
    Condition last = told;
    long lateNanos = 3 * Condition.EVERY.toNanos();
    long silentNanos = System.nanoTime() - toldNanos;
    if (ranks.isEmpty()) return new Condition(0, false, demand(last), last.tight());
    boolean mute = silentNanos > MUTE.toNanos();
    long exertions =
        mute
            ? process.info().totalCpuDuration().map(Duration::toNanos).orElse(0L)
            : last.exertions();
    killIfFrozen(mute ? exertions : -1);
    boolean atWork =
        silentNanos > lateNanos || last.atWork() || toldNanos - answeredNanos < lateNanos;
    return new Condition(exertions, atWork, demand(last), last.tight());
  }

  private Demand demand(Condition last) {
    return new Demand(
        last.demand().wantedMillis(), last.demand().gotMillis() + lentMillis.longValue());
  }

  /** The node comes first at the cores. That is no fault of the machine, so it counts as got. */
  private void hear(Condition now) {
    long nanos = System.nanoTime();
    long cpuMillis = Gauges.cpuMillis();
    double wanted = 1e6 * (now.demand().wantedMillis() - told.demand().wantedMillis());
    double contested = Math.clamp(wanted / DemandMeter.CORES / (nanos - toldNanos + 1), 0, 1);
    lentMillis.add(contested * (cpuMillis - nodeCpuMillis));
    nodeCpuMillis = cpuMillis;
    told = now;
    toldNanos = nanos;
  }

  /** Looks are counted as well as time, since the node may have been stopped too. */
  private synchronized void killIfFrozen(long cpuNanos) {
    if (cpuNanos <= 0 || cpuNanos != frozenAtCpuNanos) {
      frozenAtCpuNanos = cpuNanos;
      frozenSinceNanos = System.nanoTime();
      frozenLooks = 0;
    } else if (++frozenLooks >= FROZEN_LOOKS
        && System.nanoTime() - frozenSinceNanos > FROZEN.toNanos()) {
      LOG.warn("the engine has not run for {} s", FROZEN.toSeconds());
      process.destroyForcibly();
    }
  }

  private void attend() {
    try {
      Socket socket = accept();
      if (Build.isReplaced()) {
        socket.close();
        return;
      }
      Pipe pipe = new Pipe(socket);
      var _ = death.thenAccept(pipe::end);
      connected.complete(pipe);
      pipe.listen(this);
    } catch (IOException e) {
      LOG.warn("the engine has not connected: {}", e.toString());
    } finally {
      kill();
      death.complete(causeOfDeath());
    }
  }

  private Socket accept() throws IOException {
    byte[] secret = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    try (ServerSocket door = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      try (DataOutputStream input = new DataOutputStream(process.getOutputStream())) {
        input.writeInt(door.getLocalPort());
        input.write(secret);
      }
      door.setSoTimeout(Math.toIntExact(Condition.EVERY.toMillis()));
      while (process.isAlive()) {
        try {
          Socket caller = door.accept();
          if (shows(caller, secret)) return caller;
          caller.close();
        } catch (SocketTimeoutException _) {
          // The JVM is still starting.
        }
      }
      throw new IOException("it has ended");
    }
  }

  private static boolean shows(Socket caller, byte[] secret) {
    try {
      caller.setSoTimeout(GREETING_MILLIS);
      byte[] shown = caller.getInputStream().readNBytes(secret.length);
      caller.setSoTimeout(0);
      return MessageDigest.isEqual(shown, secret);
    } catch (IOException _) {
      return false;
    }
  }

  /** Ranks that shared a full heap have each outgrown only their part of it. */
  private Frame causeOfDeath() {
    int code = process.isAlive() ? -1 : process.exitValue();
    LOG.info("the engine has ended with code {}", code);
    if (code != OUT_OF_MEMORY) {
      boolean refused = !connected.isDone() && Build.isReplaced();
      return Frame.failure(
          new Unavailable(refused ? Engine.REPLACED : "its engine ended with code " + code));
    }
    long roomBytes = Shortfall.roomBytes(heapBytes);
    return Frame.failure(
        new NoRoom(Room.tooSmall(heapBytes), roomBytes / Math.max(1, ranks.size()) - roomBytes));
  }

  @Override
  public void take(Frame post) {
    if (post.kind() == Kind.CONDITION) {
      hear(Condition.decode(post.body()));
      return;
    }
    RankServices rank = ranks.get(post.run());
    if (rank == null) return;
    try {
      switch (post.kind()) {
        case SEND_TO_RANK -> Cohort.forward(post, rank.mates());
        case SEND_TO_SITE -> rank.courier().send((int) post.number(), post.text(), post.body());
        case EXPECT -> rank.progress().expect(post.number());
        case MARK -> NodeCalls.forward(post, rank.marks());
        case VOUCH -> rank.courier().vouch(post.number());
        default -> throw new IllegalArgumentException("a node takes no " + post.kind());
      }
    } catch (RuntimeException e) {
      rank.onFailure().accept(e);
    }
  }

  @Override
  public Runnable answer(Frame call, Consumer<Frame> reply) {
    Future<?> task =
        Threads.POOL.submit(() -> {
          boolean bulky = call.kind() == Kind.ASK_VOTERS;
          int atHome =
              call.kind() == Kind.RECEIVE_FROM_SITE && call.number() != Courier.HOME ? 0 : 1;
          callsAtHome.addAndGet(atHome);
          if (bulky) replies.acquireUninterruptibly();
          try {
            reply.accept(answer(call));
          } catch (RuntimeException | Error e) {
            reply.accept(Frame.failure(e));
          } finally {
            callsAtHome.addAndGet(-atHome);
            answeredNanos = System.nanoTime();
            if (bulky) replies.release();
          }
        });
    return () -> task.cancel(true);
  }

  private Frame answer(Frame call) {
    Rank.Voters voters = preparations.get(call.run());
    if (voters != null) {
      return Frame.reply(0, voters.ask((int) call.number(), call.text(), call.body()));
    }
    RankServices rank = ranks.get(call.run());
    if (rank == null) throw new Aborted("the rank has ended");
    int number = (int) call.number();
    return switch (call.kind()) {
      case RECEIVE_FROM_RANK -> Cohort.fetch(call, rank.mates());
      case COHORT -> Frame.reply(0, Json.write(rank.mates().cohort()));
      case RECEIVE_FROM_SITE -> Frame.reply(0, rank.courier().receive(number, call.text()));
      case ASK_VOTERS -> Frame.reply(0, rank.voters().ask(number, call.text(), call.body()));
      case FLUSH -> {
        rank.courier().flush();
        yield Frame.reply(0, Frame.EMPTY);
      }
      case STAGE -> {
        rank.progress().stage(call.text());
        yield Frame.reply(0, Frame.EMPTY);
      }
      default -> throw new IllegalArgumentException("a node answers no " + call.kind());
    };
  }

  @Override
  public Throwable overflow(int run, NoRoom cause) {
    Refusal refusal = tooSmall.apply(cause);
    RankServices rank = ranks.get(run);
    if (rank != null) rank.onFailure().accept(refusal);
    return refusal;
  }
}
