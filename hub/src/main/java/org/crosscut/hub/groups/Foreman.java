package org.crosscut.hub.groups;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.crosscut.base.Aborted;
import org.crosscut.base.Refusal;
import org.crosscut.base.Unavailable;
import org.crosscut.net.socket.Threads;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.Clustering;
import org.crosscut.protocol.control.Grouped;
import org.crosscut.protocol.control.HubEvent;
import org.crosscut.protocol.control.HubState;
import org.crosscut.protocol.groups.Preface;
import org.crosscut.site.node.Node;
import org.crosscut.site.node.RoundState;
import org.crosscut.site.node.Tenure;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's thread that has the latest clustering's groups made. All that is done is in the
 * depots, so after any failure it, or the next leader's, just looks what is missing.
 */
final class Foreman {
  private static final Logger LOG = LoggerFactory.getLogger(Foreman.class);
  private static final Duration TICK = Duration.ofMillis(100);
  private static final Duration REST = Duration.ofMillis(500);
  private static final Duration WORK_LIMIT = Duration.ofMinutes(10);

  /** For a node that may have rows in its memory, and only be paused. */
  private static final long ABSENCE_MILLIS = 60_000;

  private static final int MOST_FRUITLESS_PASSES = 10;

  private final Voter<HubState, HubEvent, ?> voter;
  private final Node node;
  private final Counter counter;
  private @Nullable Shift shift;

  Foreman(Voter<HubState, HubEvent, ?> voter, Counter counter) {
    this.voter = voter;
    this.node = voter.node();
    this.counter = counter;
  }

  void start() {
    node.own(Threads.repeat("groups", this::pause, this::step));
  }

  private Duration pause() {
    if (shift != null) return REST.multipliedBy(1L + shift.fruitless);
    return voter.state().current() == null ? REST : TICK;
  }

  private void step() {
    Clustering latest = voter.state().latest().orElse(null);
    Grouped pending = latest == null ? null : latest.groups(Grouped.State.PENDING).orElse(null);
    if (latest == null || pending == null || voter.tenure().isEmpty() || !voter.log().caughtUp()) {
      shift = null;
      return;
    }
    if (shift == null || !shift.pending.equals(pending))
      shift = new Shift(latest.manifest().id(), pending);
    try {
      if (pending.hasLapsed(Instant.now())) shift.fail(Grouped.TOO_LATE);
      else if (mayWork()) shift.pass();
    } catch (Aborted | Unavailable | CompletionException e) {
      LOG.info("groups wait: {}", e.getMessage());
    }
  }

  private boolean mayWork() {
    HubState state = voter.state();
    return voter.tenure().isPresent() && state.open().isEmpty() && state.offered().isEmpty();
  }

  /** One leader's work on one clustering. */
  private final class Shift {
    final long round;
    final Grouped pending;
    final String sample;
    final long beganMillis = Node.monotonicMillis();
    int fruitless;
    volatile String trouble = "";

    Shift(long round, Grouped pending) {
      this.round = round;
      this.pending = pending;
      this.sample = Objects.requireNonNull(pending.sample());
    }

    private Inventory look() {
      return Inventory.take(node, sample, voter.tenure().map(Tenure::down).orElse(List.of()));
    }

    private Sample.@Nullable Head headIfWhole(Inventory stock) {
      if (!stock.has(Sample.Head.FILE)) return null;
      Sample.Head head = Json.read(stock.read(node, Sample.Head.FILE, 0), Sample.Head.class);
      return stock.hasAllRows(head.accounts()) ? head : null;
    }

    void pass() {
      Inventory stock = look();
      Sample.Head head = headIfWhole(stock);
      if (head == null) {
        boolean allKept = keep(stock);
        stock = look();
        head = headIfWhole(stock);
        if (head == null) {
          miss(stock, allKept);
          return;
        }
        LOG.info(
            "the sample of clustering {} is stored, after {} ms",
            round,
            Node.monotonicMillis() - beganMillis);
      }
      for (List<Piecework> due = due(head, stock); !due.isEmpty(); due = due(head, stock)) {
        if (!deal(due.getFirst().isCommons() ? due.subList(0, 1) : due, stock)) {
          countFruitless();
          return;
        }
        fruitless = 0;
        stock = look();
        if (!stock.hasAllRows(head.accounts())) return;
      }
      finish(head, stock);
    }

    private boolean keep(Inventory stock) {
      return atOnce(
              stock.hands().keySet().stream()
                  .map(name -> () -> order(name, Workshop.Order.toKeep(sample))))
          .allMatch(done -> done);
    }

    private void miss(Inventory stock, boolean allKept) {
      long silentVoters =
          node.voters().stream().filter(each -> stock.silent().contains(each.name())).count();
      boolean mayReturn =
          !stock.silent().isEmpty() && Node.monotonicMillis() - beganMillis < ABSENCE_MILLIS;
      if (silentVoters > 1 || mayReturn || !mayWork()) return;
      if (allKept) fail("a node of the hub failed before it had stored its part of the sample");
      else countFruitless();
    }

    private void countFruitless() {
      if (mayWork() && ++fruitless >= MOST_FRUITLESS_PASSES)
        fail("the hub could not make them: " + trouble);
    }

    private static List<Piecework> due(Sample.Head head, Inventory stock) {
      return Piecework.all(head).stream().filter(work -> !stock.has(work.file())).toList();
    }

    /** A node takes lots until it fails one. Returns whether any was done. */
    private boolean deal(List<Piecework> due, Inventory stock) {
      Map<String, Integer> hands =
          stock.hands().isEmpty() ? Map.of(node.config().name(), 1) : stock.hands();
      List<String> seats = new ArrayList<>();
      // After a failure, which may be for want of heap, each takes one lot at a time.
      int most = fruitless > 0 ? 1 : Collections.max(hands.values());
      for (int hand = 0; hand < most; hand++) {
        for (String name : hands.keySet()) if (hands.get(name) > hand) seats.add(name);
      }
      Collections.rotate(seats, fruitless);
      Queue<Piecework> queue = new ConcurrentLinkedQueue<>(due);
      return atOnce(seats.stream().limit(due.size()).map(name -> () -> workOff(name, queue, stock)))
          .anyMatch(done -> done);
    }

    private boolean workOff(String name, Queue<Piecework> queue, Inventory stock) {
      boolean didAny = false;
      for (Piecework work = queue.poll(); work != null && mayWork(); work = queue.poll()) {
        Piecework commons = work.isCommons() ? null : Piecework.commons(work.head());
        Depot.Reading taken =
            commons == null ? null : stock.reading(commons.file(), 1 + work.lot());
        if (!order(name, new Workshop.Order(sample, work, stock.stripes(work.lot()), taken))) break;
        didAny = true;
      }
      return didAny;
    }

    private boolean order(String name, Workshop.Order order) {
      try {
        var _ =
            node.routes().callAny(List.of(name), GroupService.WORK, Json.write(order), WORK_LIMIT);
        return true;
      } catch (Aborted | Refusal e) {
        trouble = String.valueOf(e.getMessage());
        return false;
      }
    }

    /** Returns once all have ended. */
    private static Stream<Boolean> atOnce(Stream<Supplier<Boolean>> tasks) {
      List<CompletableFuture<Boolean>> begun =
          tasks.map(task -> CompletableFuture.supplyAsync(task, Threads.POOL)).toList();
      return begun.stream().map(CompletableFuture::join).toList().stream();
    }

    private void finish(Sample.Head head, Inventory stock) {
      List<Piecework.Summary> summaries =
          Piecework.all(head).stream()
              .map(work -> Piecework.Summary.decode(stock.read(node, work.file(), 0)))
              .toList();
      Preface preface = Piecework.join(head, summaries);
      byte[] file = preface.encode();
      long bytes =
          summaries.stream().mapToLong(Piecework.Summary::pageBytes).sum()
              + (head.bankStarts().length - 1L) * file.length;
      List<String> stored = List.of(voter.files().put(file));
      Grouped made =
          pending.ready(stored, preface.groups(), preface.list().size(), bytes, Instant.now());
      settle(made.within(voter.state().latest().orElseThrow().manifest().bytes()));
    }

    void fail(String reason) {
      settle(pending.failed(reason));
    }

    private void settle(Grouped settled) {
      voter
          .log()
          .appendControl(RoundState.encode(new HubEvent.GroupsSettled(round, settled)))
          .join();
      voter.log().awaitCurrent();
      LOG.info(
          "the groups of clustering {} are settled: {}",
          round,
          Objects.requireNonNullElse(settled.figures(), settled.reason()));
      counter.answerWaiting();
    }
  }
}
