package org.crosscut.bank.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.crosscut.bank.round.build.Layout;
import org.crosscut.bank.round.build.LedgerSource;
import org.crosscut.bank.round.build.ShareMemory;
import org.crosscut.bank.standing.Standing;
import org.crosscut.base.Aborted;
import org.crosscut.base.Levels;
import org.crosscut.base.NoRoom;
import org.crosscut.base.Refusal;
import org.crosscut.base.Unavailable;
import org.crosscut.base.files.ContentName;
import org.crosscut.base.files.Disk;
import org.crosscut.ledger.Accounts;
import org.crosscut.ledger.Ledger;
import org.crosscut.ledger.Pin;
import org.crosscut.net.socket.Threads;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.BankEvent;
import org.crosscut.protocol.control.BankState;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.engine.Rank;
import org.crosscut.site.metrics.Metrics;
import org.crosscut.site.node.Node;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a voter's engine make the bank's layout and prepare its districts, between rounds and as its
 * {@link Agenda} says. A round never waits for this: it halts what has begun, and reads the ledger
 * for whatever is not ready. Only followers do it, unless the voter is alone.
 */
final class Preparer {
  private static final Logger LOG = LoggerFactory.getLogger(Preparer.class);

  /** With fewer, a round needs under two seconds to build its share from nothing. */
  private static final long FEWEST_ROWS = 2_000_000;

  private static final Duration TICK = Duration.ofSeconds(1);
  private static final Duration WATCH = Duration.ofMillis(100);
  private static final Duration LAYOUT_LIFE = Duration.ofDays(7);
  private static final String LAYOUT = "layout";
  private static final String DISTRICT = "district";

  private final Voter<BankState, BankEvent, ?> voter;
  private final Node node;
  private final Ledger ledger;
  private final Function<BankEvent, byte[]> entry;
  private final Rank.Voters own;
  private final Districts districts;
  private final Agenda agenda = new Agenda(Node.monotonicMillis());
  private final Map<String, Double> cpuSeconds =
      new ConcurrentHashMap<>(Map.of(LAYOUT, 0.0, DISTRICT, 0.0));

  private @Nullable Layout layout;
  private BankEvent.@Nullable LaidOut logged;
  private boolean isOutgrown;
  private int workers;
  private long workersSinceMillis;
  private long warmedAfterRound = -1;
  private volatile int inLayout;
  private volatile Map<Integer, Districts.Ready> ready = Map.of();
  private volatile String activity = "";
  private volatile String hindrance = "";

  Preparer(
      Voter<BankState, BankEvent, ?> voter,
      Ledger ledger,
      Function<BankEvent, byte[]> entry,
      Rank.Voters own) {
    this.voter = voter;
    this.node = voter.node();
    this.ledger = ledger;
    this.entry = entry;
    this.own = own;
    districts =
        new Districts(node.path(BankNode.STANDING_FOLDER), ledger, voter.policies()::windowDays);
  }

  void start(Metrics metrics) throws IOException {
    // No tail leads from an earlier process's pins.
    Disk.deleteTree(districts.folder());
    metrics.gauge(
        "layout_districts",
        "The districts of the bank's layout, or 0 if each round makes its own.",
        () -> Optional.of(inLayout));
    metrics.gauge(
        "standing_districts",
        "The districts that a round could fold at this voter, without reading the ledger.",
        () -> Optional.of(readyDistricts()));
    metrics.counters(
        "preparation_cpu_seconds_total",
        "The engine's CPU time between rounds, also for work that a round cut short.",
        "work",
        () -> cpuSeconds);
    node.tellReadiness(this::readiness);
    node.repeat("preparer", TICK, this::step);
  }

  /** Those of the logged layout, or 0 if this voter has none. */
  int districts() {
    return inLayout;
  }

  private int readyDistricts() {
    return (int)
        IntStream.range(0, inLayout).filter(d -> ready.containsKey(d % Standing.HALVES)).count();
  }

  private String readiness() {
    String state =
        inLayout == 0
            ? "no layout"
            : "%d of %d districts ready".formatted(readyDistricts(), inLayout);
    String more = activity.isEmpty() ? hindrance : activity;
    return more.isEmpty() ? state : state + ", " + more;
  }

  private void step() {
    long rows = ledger.ownedRows();
    boolean isCalm = agenda.allows(rows, Node.monotonicMillis());
    int counted = node.workers().size();
    if (counted != workers) workersSinceMillis = Node.monotonicMillis();
    workers = counted;
    if (!voter.log().caughtUp() || isInRound()) return;
    try {
      follow(voter.state().layout());
      ready = districts.tidy(isOutgrown ? null : layout);
      if (isCalm && mayCompute(rows)) work(rows);
    } catch (Aborted e) {
      LOG.info("the preparation has stopped: {}", e.getMessage());
      if (!isInRound()) agenda.failed(Node.monotonicMillis());
    } catch (IOException | RuntimeException | NoRoom e) {
      LOG.warn("rounds will be slower, since the preparation has failed: {}", e.toString());
      hindrance = "the last try failed: see the log";
      agenda.failed(Node.monotonicMillis());
    } finally {
      activity = "";
    }
  }

  private boolean isInRound() {
    BankState state = voter.state();
    return state.newestRoundOver() < state.attempt().round();
  }

  private boolean mayCompute(long rows) {
    return rows >= Math.min(FEWEST_ROWS, Layout.dividedPairs())
        && voter.level().allows(Levels.FOURTH)
        && !Boolean.getBoolean(Node.ONE_ROUND_PROPERTY)
        && voter.log().leader().isPresent()
        && voter.log().diskTrouble().isEmpty()
        && node.computes()
        && (!voter.log().isLeader() || node.voters().size() == 1);
  }

  private void follow(BankEvent.@Nullable LaidOut now) {
    if (!Objects.equals(now, logged)) isOutgrown = false;
    if (now == null || !now.equals(logged) || !holdsAll(now)) layout = null;
    logged = now;
    if (layout == null && now != null && holdsAll(now)) {
      layout = Layout.decode(now.files(), voter.files()::read);
    }
    inLayout = layout == null ? 0 : layout.districts();
  }

  private boolean holdsAll(BankEvent.LaidOut laidOut) {
    return laidOut.files().stream().allMatch(voter.files()::holds);
  }

  private void work(long rows) throws IOException {
    long nowMillis = Node.monotonicMillis();
    int place = placeAmongFollowers();
    Agenda.Fit fit = fit();
    if (agenda.wantsLayout(fit, node.sharesMachine() ? 0 : place, nowMillis)) {
      layOut();
    } else if (layout != null && fit != Agenda.Fit.USELESS) {
      prepareNext(layout, place, rows, nowMillis);
    }
  }

  /** The ranges are the first followers, so {@code place} gives this one's own half. */
  private void prepareNext(Layout on, int place, long rows, long nowMillis) throws IOException {
    int halves = Math.min(Standing.HALVES, inLayout);
    int first = place % halves;
    int other = (first + 1) % halves;
    boolean ownIsDue = isDue(first, rows, nowMillis);
    boolean isCramped =
        ownIsDue ? !districts.hasRoomToPrepare(on, true) : !districts.leavesRoomForARound(on);
    if (isCramped && other != first && ready.containsKey(other)) {
      Standing.drop(districts.folder(), other);
      return;
    }
    if (ownIsDue || isDue(other, rows, nowMillis)) {
      boolean fits = districts.hasRoomToPrepare(on, ownIsDue);
      hindrance = fits ? "" : "too little disk for more";
      if (fits) {
        prepare(on, ownIsDue ? first : other);
        return;
      }
    }
    long round = voter.state().attempt().round();
    if (warmedAfterRound != round && ready.containsKey(first)) {
      // Reading the ledger, for a round or for the other half, has pushed it out of the cache.
      warmedAfterRound = round;
      Standing.warm(districts.folder(), first, () -> !isInRound());
    }
  }

  private boolean isDue(int half, long rows, long nowMillis) {
    Districts.Ready stands = ready.get(half);
    return stands == null
        || agenda.wantsRefresh(
            stands.postings(), rows, nowMillis - stands.sinceMillis(), nowMillis);
  }

  private int placeAmongFollowers() {
    String leader = voter.log().leader().orElse("");
    List<String> followers =
        node.voters().stream().map(Member::name).filter(name -> !name.equals(leader)).toList();
    return Math.max(0, followers.indexOf(node.config().name()));
  }

  private Agenda.Fit fit() {
    if (logged == null || isOutgrown) return Agenda.Fit.USELESS;
    // By another voter's clock, which may be wrong either way.
    Duration age = Duration.between(logged.madeAt(), Instant.now()).abs();
    if (layout == null) {
      boolean isLost =
          age.toMillis() > Agenda.TURN_MILLIS
              && logged.files().stream().anyMatch(voter.files()::lacks);
      return isLost ? Agenda.Fit.USELESS : Agenda.Fit.GOOD;
    }
    // Workers often come one after the other.
    if (!layout.isFor(workers)
        && Node.monotonicMillis() - workersSinceMillis >= Agenda.CALM_MILLIS) {
      return Agenda.Fit.USELESS;
    }
    boolean isWorn =
        age.compareTo(LAYOUT_LIFE) > 0
            || !layout.isCurrent(ledger.numbering(), voter.members().numbers())
            || ready.values().stream().anyMatch(half -> half.prepared().isWorn());
    return isWorn ? Agenda.Fit.WORN : Agenda.Fit.GOOD;
  }

  private void layOut() throws IOException {
    activity = "making a layout";
    long number = voter.state().layoutNumber() + 1;
    Path draft = node.temporary(Node.SCRATCH_FOLDER).resolve(LAYOUT);
    try {
      Disk.deleteTree(draft);
      Files.createDirectories(draft);
      run(LAYOUT, List.of(), workers, draft);
      List<Path> files =
          IntStream.range(0, Disk.list(draft).size())
              .mapToObj(file -> draft.resolve(Integer.toString(file)))
              .toList();
      List<String> names = new ArrayList<>();
      for (Path file : files) names.add(ContentName.of(Files.readAllBytes(file)));
      BankEvent.LaidOut laidOut = new BankEvent.LaidOut(number, Instant.now(), names);
      log(laidOut);
      for (Path file : files) voter.files().put(Files.readAllBytes(file));
    } finally {
      Disk.deleteTree(draft);
    }
  }

  private void log(BankEvent.LaidOut laidOut) {
    try {
      voter.log().appendControl(entry.apply(laidOut)).join();
    } catch (CompletionException e) {
      throw new Unavailable("the layout was not logged: " + e.getCause(), e);
    }
    voter.log().awaitCurrent();
    if (!laidOut.equals(voter.state().layout())) throw new Aborted("the log took no new layout");
  }

  private void prepare(Layout on, int half) throws IOException {
    activity = "preparing half " + half;
    warmedAfterRound = -1;
    Files.createDirectories(districts.folder());
    isOutgrown = !run(DISTRICT, Objects.requireNonNull(logged).files(), half, districts.folder());
    if (isOutgrown) {
      agenda.failed(Node.monotonicMillis());
    } else {
      agenda.succeeded();
      hindrance = "";
      districts.prepared(half, on, Node.monotonicMillis());
      ready = districts.tidy(on);
    }
  }

  private boolean run(String work, List<String> on, int chosen, Path folder) {
    long beganMillis = Node.monotonicMillis();
    long cpuMillis = node.engine().cpuMillis().orElse(0);
    long rows = ledger.ownedRows();
    long number = voter.state().layoutNumber();
    CompletableFuture<String> halt = new CompletableFuture<>();
    Runnable watch = () -> reasonToStop(rows, number).ifPresent(halt::complete);
    try (Pin pin = ledger.pin(voter.policies().windowDays());
        var _ = Threads.repeat("preparation", WATCH, watch)) {
      Chore chore =
          new Chore(
              pin.number(),
              pin.leaving().isPresent(),
              pin.mark(),
              bankAt(pin),
              node.config().policy().weights(),
              on,
              chosen,
              folder.toString());
      boolean done = Json.read(node.engine().prepare(Json.write(chore), own, halt), Boolean.class);
      agenda.finished(beganMillis, Node.monotonicMillis());
      return done;
    } finally {
      long spent = Math.max(0, node.engine().cpuMillis().orElse(0) - cpuMillis);
      cpuSeconds.merge(work, spent / 1000.0, Double::sum);
      LOG.info("{} took ms={} cpu_ms={}", activity, Node.monotonicMillis() - beganMillis, spent);
    }
  }

  private Optional<String> reasonToStop(long rows, long layoutNumber) {
    if (isInRound()) return Optional.of("a round has begun");
    if (Agenda.isOvertaken(rows, ledger.ownedRows())) return Optional.of("a load goes on");
    return Optional.of("there is a newer layout")
        .filter(_ -> voter.state().layoutNumber() != layoutNumber);
  }

  private LedgerSource.Bank bankAt(Pin pin) {
    List<Integer> members = voter.members().numbers();
    int place = members.indexOf(node.config().siteNumber());
    if (place < 0) throw new Aborted("this bank is no member");
    Accounts accounts = pin.settled().accounts();
    long heapBytes = ShareMemory.guess(accounts.size(), pin.settled().pairs()).peakBytes();
    if (heapBytes > node.engine().roomBytes()) throw new Refusal("its engine's heap is too small");
    byte[] key = new byte[Long.BYTES];
    new SecureRandom().nextBytes(key);
    return new LedgerSource.Bank(members, place, accounts.size(), accounts.numbering(), key);
  }
}
