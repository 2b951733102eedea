package org.crosscut.site.timeline;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.timeline.Sheet;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.node.Node;
import org.jspecify.annotations.Nullable;

/** Keeps a voter's sheet of the newest round up to date, on a thread of its own. */
public final class Gatherer {
  private static final long PAUSE_MILLIS = 2000;
  private static final long MILLIS_A_NODE = 100;
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** So long is a node that is slow to answer waited for, before a sheet is made without it. */
  private static final long STRAGGLING_MILLIS = 200;

  /**
   * A sheet.
   *
   * @param originMillis when its times begin, by {@link Node#monotonicMillis}
   */
  public record Gathered(long round, long originMillis, Sheet sheet) {}

  /** How far the site is with a round. */
  public enum Step {
    WORKING,
    DONE,
    OVER
  }

  private record Turn(long round, Step step) {}

  /** A process's clock is compared by the quickest of its answers. */
  private record Heard(Summing.Copy copy, long tookMillis) {}

  private final Node node;
  private final BooleanSupplier mayAskOthers;
  private final Map<Long, Heard> byProcess = new HashMap<>();
  private volatile Consumer<Gathered> listener = _ -> {};
  private volatile @Nullable Gathered newest;
  private Turn wanted = new Turn(0, Step.OVER);
  private Turn taken = wanted;
  private long round;

  public Gatherer(Node node, BooleanSupplier mayAskOthers) {
    this.node = node;
    this.mayAskOthers = mayAskOthers;
    node.repeat("timeline", Duration.ZERO, this::tick);
  }

  /** Saying the same again costs nothing. */
  public synchronized void follow(long newestRound, Step step) {
    Turn turn = new Turn(newestRound, step);
    if (turn.equals(wanted)) return;
    wanted = turn;
    notifyAll();
  }

  public void onSheet(Consumer<Gathered> only) {
    listener = only;
  }

  public Optional<Gathered> sheetOf(long ofRound) {
    return Optional.ofNullable(newest).filter(it -> it.round == ofRound);
  }

  private void tick() {
    try {
      gather(awaitTurn());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  @SuppressWarnings("WaitNotInLoop")
  private synchronized Turn awaitTurn() throws InterruptedException {
    long pause = Math.max(PAUSE_MILLIS, MILLIS_A_NODE * node.members().size());
    if (wanted.equals(taken)) wait(wanted.step == Step.OVER ? 0 : pause);
    taken = wanted;
    return taken;
  }

  private void gather(Turn turn) {
    synchronized (byProcess) {
      if (turn.round != round) byProcess.clear();
      round = turn.round;
    }
    CompletableFuture<?> all =
        CompletableFuture.allOf(
            node.members().stream()
                .map(Member::name)
                .filter(name -> name.equals(node.config().name()) || mayAskOthers.getAsBoolean())
                .map(name -> ask(name, turn.round))
                .toArray(CompletableFuture[]::new));
    var _ = all.copy().completeOnTimeout(null, STRAGGLING_MILLIS, TimeUnit.MILLISECONDS).join();
    if (!all.isDone()) {
      sum(turn.round, false);
      var _ = all.join();
    }
    sum(turn.round, turn.step != Step.WORKING);
  }

  private CompletableFuture<?> ask(String name, long ofRound) {
    long askedMillis = Node.monotonicMillis();
    return node.rpc()
        .call(name, Logbook.PAGE, new ByteWriter().writeVarLong(ofRound).toArray(), PATIENCE)
        .thenAccept(reply -> {
          long nowMillis = Node.monotonicMillis();
          if (reply.length > 0) keep(Json.read(reply, Page.class), askedMillis, nowMillis);
        })
        .exceptionally(_ -> null);
  }

  private void keep(Page page, long askedMillis, long nowMillis) {
    long took = nowMillis - askedMillis;
    long shift =
        page.node().equals(node.config().name()) ? 0 : nowMillis - took / 2 - page.nowMillis();
    synchronized (byProcess) {
      byProcess.merge(
          page.process(),
          new Heard(new Summing.Copy(page, shift), took),
          (known, fresh) ->
              known.tookMillis < took
                  ? new Heard(new Summing.Copy(page, known.copy.shiftMillis()), known.tookMillis)
                  : fresh);
    }
  }

  private void sum(long ofRound, boolean settled) {
    List<Summing.Copy> copies;
    synchronized (byProcess) {
      copies = byProcess.values().stream().map(Heard::copy).toList();
    }
    if (copies.isEmpty()) return;
    Summing summing = new Summing(copies);
    Gathered gathered = new Gathered(ofRound, summing.originMillis(), summing.sheet(settled));
    newest = gathered;
    listener.accept(gathered);
  }
}
