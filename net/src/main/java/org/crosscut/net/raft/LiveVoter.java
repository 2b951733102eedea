package org.crosscut.net.raft;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.crosscut.base.Errors;
import org.crosscut.net.raft.Message.Append;
import org.crosscut.net.raft.Message.Stamped;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Voter} on real threads, sockets and files. */
final class LiveVoter implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(LiveVoter.class);

  /** Longer than any caller waits. */
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(61);

  private final LogConfig config;
  private final LiveHost host;
  private final DiskStorage storage;
  private final Voter voter;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final List<Thread> threads = new ArrayList<>();

  LiveVoter(LogConfig config, Machine machine, Peers peers, VoterFolder folder) throws IOException {
    this.config = config;
    storage = new DiskStorage(config, machine, peers, folder, this::failOnDamageTo);
    host = new LiveHost(config.self(), peers);
    voter = new Voter(config, host, storage, machine.premise());
    host.onBrokenTurn(voter::failAndAskAgain);
    peers.serve(MessageFormat.METHOD, this::answer);
  }

  /** Loads the disk, and does the rest in the background. */
  void start() throws IOException {
    Storage.Found found = storage.load();
    if (found.damage() != null
        && found.history().voters(config.voters()).isOnly(config.self())
        && !storage.look().overruled()) {
      throw new IOException(
          found.damage()
              + ", and this site has no other voter to copy from. Nothing was changed: restore the"
              + " folder from a backup, or overrule to go on with what is intact");
    }
    DiskWatch disk = storage.watch();
    repeat("disk-probe", DiskWatch.PROBE_EVERY, disk::probe);
    repeat("folder-probe", storage::folderProbePause, disk.folders()::probeNext);
    repeat("optional-probe", DiskWatch.PROBE_EVERY, disk.optionalFolders()::probeNext);
    repeat("disk-watch", DiskWatch.LOOK_EVERY, storage::lookForHang);
    repeat("loan", CheckpointCopy.RENEW_EVERY, storage::renewLoan);
    Scrub scrub = storage.newScrub(this::failOnDamageTo);
    repeat("scrub", Scrub.STEP_EVERY, () -> scrubWhileServing(scrub));
    tell(own -> own.start(found));
    repeat("log-ticks", () -> ask(Voter::tickPause), () -> tell(Voter::tick));
  }

  DiskStorage storage() {
    return storage;
  }

  <T> T ask(Function<Voter, T> question) {
    return host.ask(() -> question.apply(voter));
  }

  void tell(Consumer<Voter> action) {
    host.turn(() -> action.accept(voter));
  }

  /** See {@link LiveHost#outsideTurn}. */
  void outsideTurn(Runnable task) {
    host.outsideTurn(task);
  }

  /** Waits until this holds, and says whether it came to that. */
  boolean await(Predicate<Voter> condition, Duration limit) throws InterruptedException {
    return host.await(() -> condition.test(voter), limit);
  }

  /** Has a voter that is serving load its disk again. */
  void fail(Throwable cause) {
    tell(own -> own.replica().ifPresent(replica -> replica.run().fail(cause)));
  }

  boolean isClosed() {
    return closed.getCount() == 0;
  }

  @Override
  public void close() throws IOException {
    try (storage) {
      try {
        handOver();
      } finally {
        closed.countDown();
        storage.beginClosing();
        tell(Voter::close);
        host.finish();
      }
      for (Thread thread : threads) thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void failOnDamageTo(Path file) {
    fail(new IOException(file + " is damaged"));
  }

  /** Only a replica can act on damage. */
  private void scrubWhileServing(Scrub scrub) {
    if (ask(Voter::replica).isPresent()) scrub.step();
  }

  /** It stays until its heir leads, which may need its vote. */
  private void handOver() throws InterruptedException {
    AtomicBoolean begun = new AtomicBoolean();
    tell(own -> begun.set(own.handOver()));
    if (!begun.get()) return;
    Predicate<Replica> isOver =
        replica ->
            replica
                .leadership()
                .map(own -> !own.isHandingOver())
                .orElse(replica.leader().isPresent());
    await(
        own -> own.replica().map(isOver::test).orElse(true),
        config.electionTimeout().multipliedBy(2));
  }

  private byte[] answer(String from, byte[] body)
      throws ExecutionException, InterruptedException, TimeoutException {
    Message call = MessageFormat.decode(body);
    boolean hasEntries =
        call instanceof Stamped(var _, Append append) && !append.entries().isEmpty();
    // Asked here, since a disk may hang on that question too.
    boolean hasRoom = !hasEntries || config.hasRoomForControl(body.length);
    CompletableFuture<Message> reply = new CompletableFuture<>();
    // The reply waits for the write anyway.
    host.turn(
        hasEntries ? Host.Lane.WRITES : null,
        () -> voter.onCall(from, call, hasRoom, reply::complete));
    return MessageFormat.encode(reply.get(ANSWER_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS));
  }

  private void repeat(String name, Duration pause, Runnable task) {
    repeat(name, () -> pause, task);
  }

  private void repeat(String name, Supplier<Duration> pause, Runnable task) {
    Runnable loop =
        () -> {
          while (!isClosed()) {
            try {
              task.run();
            } catch (RuntimeException | Error e) {
              Errors.outlive(e);
              LOG.error("a task of {} failed, and will be run again", config.self(), e);
            }
            pause(pause.get());
          }
        };
    threads.add(Thread.ofPlatform().daemon().name(name + "-" + config.self()).start(loop));
  }

  private void pause(Duration time) {
    try {
      var _ = closed.await(time.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      LOG.warn("{} was interrupted, and goes on until it is closed", config.self(), e);
    }
  }
}
