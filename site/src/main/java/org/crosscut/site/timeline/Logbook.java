package org.crosscut.site.timeline;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.timeline.Usage;
import org.crosscut.protocol.timeline.Use;
import org.crosscut.site.engine.Engine;
import org.crosscut.site.engine.Gauges;
import org.crosscut.site.engine.Marks;
import org.crosscut.site.node.Node;
import org.jspecify.annotations.Nullable;

/**
 * A node's notes on its last rounds, whether it computes or not. It reads its cores on a thread of
 * its own, and only during a round.
 *
 * <pre>
 * site.page   round:varlong     replies with the Page as JSON, or with nothing
 * </pre>
 */
public final class Logbook {
  static final String PAGE = "site.page";

  private static final long TICK_MILLIS = 200;
  private static final int KEPT_ROUNDS = 2;

  private final String name;
  private final Engine engine;
  private final long process = new SecureRandom().nextLong();
  private final int cores = Runtime.getRuntime().availableProcessors();
  private final SequencedMap<Long, Notes> byRound = new LinkedHashMap<>();
  private final Reader reader = new Reader();
  private long running;
  private volatile boolean sending;
  private volatile long engineMillis;
  private volatile Supplier<Map<Integer, Long>> received = Map::of;

  public Logbook(Node node) {
    name = node.config().name();
    engine = node.engine();
    node.rpc().handle(PAGE, (_, body) -> page(new ByteReader(body).readVarLong()));
    node.repeat("logbook", Duration.ZERO, this::tick);
  }

  /** Hears of the newest round, and the newest that is over. Either may be old news. */
  public synchronized void follow(long round, long over) {
    long before = running;
    if (round > over && !byRound.containsKey(round)) {
      byRound.put(round, new Notes());
      if (byRound.size() > KEPT_ROUNDS) byRound.pollFirstEntry();
      running = round;
    }
    if (running <= over) running = 0;
    if (running != before) notifyAll();
  }

  /** Hears whether the site has messages queued for other sites. */
  public void noteSending(boolean queued) {
    sending = queued;
  }

  /** Has it note these totals of bytes, by bank. */
  public void count(Supplier<Map<Integer, Long>> receivedBytes) {
    received = receivedBytes;
  }

  /** For one run of a rank. */
  public synchronized Pen pen(long round) {
    return new Pen(byRound.getOrDefault(round, new Notes()));
  }

  /** Notes a rank's stages. Those that are open when it is closed have broken off. */
  public final class Pen implements Marks, AutoCloseable {
    private final Notes notes;
    private final List<String> open = new ArrayList<>();

    private Pen(Notes notes) {
      this.notes = notes;
    }

    @Override
    public synchronized void mark(String stage, boolean begins, long agoMillis, long cpuMillis) {
      long atMillis = Node.monotonicMillis() - agoMillis;
      if (begins) {
        open.add(stage);
        notes.begin(stage, atMillis, cpuMillis);
      } else if (open.remove(stage)) {
        notes.end(stage, atMillis, cpuMillis, true);
      }
    }

    @Override
    public synchronized void close() {
      open.forEach(stage -> notes.end(stage, Node.monotonicMillis(), engineMillis, false));
      open.clear();
    }
  }

  private void tick() {
    try {
      awaitTurn();
      reader.read();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  @SuppressWarnings("WaitNotInLoop")
  private synchronized void awaitTurn() throws InterruptedException {
    if (current() == reader.notes) wait(running == 0 ? 0 : TICK_MILLIS);
  }

  private synchronized @Nullable Notes current() {
    return byRound.get(running);
  }

  private synchronized @Nullable Notes notesOn(long round) {
    return byRound.get(round);
  }

  private byte[] page(long round) {
    reader.read();
    Notes notes = notesOn(round);
    if (notes == null || notes.readings().isEmpty()) return new byte[0];
    long nowMillis = Node.monotonicMillis();
    return Json.write(
        new Page(
            name,
            process,
            nowMillis,
            cores,
            notes.tracks(nowMillis, engineMillis),
            notes.readings()));
  }

  /** It has a lock of its own, since the kernel may keep it waiting. */
  private final class Reader {
    volatile @Nullable Notes notes;
    private @Nullable Cores last;
    private Usage usage = Usage.NONE;
    private Map<Integer, Long> receivedBefore = Map.of();

    synchronized void read() {
      Notes until = notes;
      Notes from = current();
      if (until == null && from == null) return;
      notes = from;
      engine.cpuMillis().ifPresent(millis -> engineMillis = millis);
      Cores now =
          new Cores(Node.monotonicMillis(), engineMillis, Gauges.cpuMillis(), Cores.Ticks.read());
      Map<Integer, Long> totals = received.get();
      if (until != null && last != null) {
        Use idle = engine.idleFor();
        if (idle == Use.OTHER_SITES && sending) idle = Use.SENDING;
        usage = usage.plus(now.since(last, cores, idle));
        Map<Integer, Long> grown = new TreeMap<>(totals);
        grown.replaceAll((bank, bytes) -> bytes - receivedBefore.getOrDefault(bank, 0L));
        until.add(new Page.Reading(now.atMillis(), usage, grown));
      }
      last = now;
      if (from != null && from != until) {
        usage = Usage.NONE;
        receivedBefore = totals;
        from.add(new Page.Reading(now.atMillis(), usage, Map.of()));
      }
    }
  }
}
