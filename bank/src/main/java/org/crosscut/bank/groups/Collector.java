package org.crosscut.bank.groups;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.crosscut.base.Aborted;
import org.crosscut.base.NoRoom;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.files.Disk;
import org.crosscut.net.store.FileStore;
import org.crosscut.protocol.control.BankEvent;
import org.crosscut.protocol.control.BankState;
import org.crosscut.protocol.control.Clustering;
import org.crosscut.protocol.control.Grouped;
import org.crosscut.protocol.control.HubSite;
import org.crosscut.protocol.control.Stored;
import org.crosscut.protocol.groups.Preface;
import org.crosscut.protocol.groups.Slip;
import org.crosscut.site.engine.Rank;
import org.crosscut.site.node.Node;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's thread that settles the latest clustering's groups, which also erases the bank's map
 * of its pseudonyms. A new leader begins again.
 */
public final class Collector {
  private static final Logger LOG = LoggerFactory.getLogger(Collector.class);
  private static final long TICK_MILLIS = 250;
  private static final int MOST_WAITING_SLIPS = 64;
  private static final int MOST_FAILURES = 5;

  private final Voter<BankState, BankEvent, ?> voter;
  private final Function<BankEvent, byte[]> entry;
  private final Path folder;
  private final BlockingQueue<Slip> inbox = new LinkedBlockingQueue<>(MOST_WAITING_SLIPS);
  private @Nullable Haul haul;
  private long round;
  private int failures;

  private Collector(Voter<BankState, BankEvent, ?> voter, Function<BankEvent, byte[]> entry) {
    this.voter = voter;
    this.entry = entry;
    this.folder = voter.node().temporary(Node.SCRATCH_FOLDER).resolve("groups");
  }

  public static void start(Voter<BankState, BankEvent, ?> voter, Function<BankEvent, byte[]> entry)
      throws IOException {
    Collector collector = new Collector(voter, entry);
    Disk.deleteTree(collector.folder);
    voter
        .gateway()
        .onPostOfHub((site, body) -> {
          if (site == collector.hub()) collector.inbox.offer(Slip.decode(body));
        });
    voter.node().repeat("groups", Duration.ZERO, collector::step);
  }

  private int hub() {
    return HubSite.of(voter.state().epoch()).site();
  }

  private void step() {
    try {
      Slip slip = inbox.poll(TICK_MILLIS << failures, TimeUnit.MILLISECONDS);
      Clustering latest = voter.state().latest().orElse(null);
      Grouped pending = latest == null ? null : latest.groups(Grouped.State.PENDING).orElse(null);
      if (latest == null
          || pending == null
          || voter.tenure().isEmpty()
          || !voter.log().caughtUp()) {
        failures = 0;
        drop();
      } else {
        step(latest, pending, slip);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (IOException | RuntimeException | NoRoom e) {
      LOG.warn("the groups of clustering {} are not yet stored: {}", round, e.toString());
      if (!isInRound()) failures = Math.min(failures + 1, MOST_FAILURES);
      if (e instanceof IOException || e instanceof FormatException) haul = null;
    }
  }

  private void step(Clustering latest, Grouped pending, @Nullable Slip slip) throws IOException {
    if (round != latest.manifest().id()) {
      round = latest.manifest().id();
      failures = 0;
      drop();
    }
    if (pending.hasLapsed(Instant.now())) {
      settle(pending.failed(Grouped.TOO_LATE));
    } else if (hasLeft()) {
      settle(pending.failed("this bank left the consortium before they came"));
    } else if (failures == MOST_FAILURES) {
      settle(pending.failed("this bank could not store them: see its leader's log"));
    } else if (slip instanceof Slip.Failure failure && failure.round() == round) {
      settle(pending.failed(failure.reason()));
    } else {
      Haul some = haul == null ? begin() : haul;
      if (slip instanceof Slip.Piece piece) some.take(piece, Node.monotonicMillis());
      if (isInRound()) return;
      if (some.isWhole()) settle(file(latest, pending, some.bytes()));
      else
        some.ask(voter.gateway().line(hub()), Node.monotonicMillis())
            .forEach(want -> voter.gateway().post(hub(), want.encode()));
    }
  }

  private boolean hasLeft() {
    return !voter.node().consortium().members().has(voter.node().config().siteNumber());
  }

  private boolean isInRound() {
    BankState state = voter.state();
    return state.newestRoundOver() < state.attempt().round();
  }

  private Haul begin() throws IOException {
    Disk.deleteTree(folder);
    Files.createDirectories(folder);
    haul = new Haul(round, folder);
    return haul;
  }

  private void drop() throws IOException {
    if (haul != null) Disk.deleteTree(folder);
    haul = null;
  }

  private Grouped file(Clustering latest, Grouped pending, long bytes) throws IOException {
    FileStore files = voter.files();
    Map<String, String> paths = new HashMap<>();
    Stored own = latest.files();
    String table = Objects.requireNonNull(own.labels());
    Stream.of(List.of(table), own.labelParts(), pending.files())
        .flatMap(List::stream)
        .forEach(name -> paths.put(name, files.get(name).toString()));
    Filing filing = new Filing(table, pending.files(), paths, folder.toString());
    Rank.Voters none =
        (_, method, _) -> {
          throw new IllegalStateException("a filing asks for no " + method);
        };
    var _ = voter.node().engine().prepare(filing.encode(), none, new CompletableFuture<>());
    byte[] file = Files.readAllBytes(Haul.fileOf(folder, 0));
    List<String> names = new ArrayList<>(List.of(files.put(file)));
    for (int part = 0; part < pending.files().size(); part++) {
      if (isInRound()) throw new Aborted("a round has begun");
      names.add(files.put(Files.readAllBytes(filing.fileOf(part))));
    }
    // Between rounds a file that the log does not name lasts only a minute.
    files.confirm(names);
    Preface preface = Preface.decode(file);
    return pending.ready(names, preface.groups(), preface.list().size(), bytes, Instant.now());
  }

  private void settle(Grouped settled) {
    voter.log().appendControl(entry.apply(new BankEvent.GroupsSettled(round, settled))).join();
    voter.log().awaitCurrent();
    LOG.info(
        "the groups of clustering {} are settled: {}",
        round,
        Objects.requireNonNullElse(settled.figures(), settled.reason()));
  }
}
