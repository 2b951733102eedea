package org.crosscut.bank.node;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.bank.flows.FlowBrief;
import org.crosscut.bank.flows.FlowFile;
import org.crosscut.bank.round.BankResult;
import org.crosscut.bank.round.Brief;
import org.crosscut.bank.round.build.ShareMemory;
import org.crosscut.bank.round.names.AuditPseudonyms;
import org.crosscut.bank.traces.TraceBook;
import org.crosscut.bank.traces.TraceRoutes;
import org.crosscut.base.Aborted;
import org.crosscut.base.Levels;
import org.crosscut.base.Unavailable;
import org.crosscut.ledger.Bins;
import org.crosscut.ledger.Clocks;
import org.crosscut.ledger.LabelTable;
import org.crosscut.ledger.Ledger;
import org.crosscut.ledger.Snapshot;
import org.crosscut.ledger.Stamp;
import org.crosscut.ledger.store.Scratch;
import org.crosscut.net.store.FileStore;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.Manifest;
import org.crosscut.protocol.RoundInput;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.control.AttemptId;
import org.crosscut.protocol.control.BankEvent;
import org.crosscut.protocol.control.BankState;
import org.crosscut.protocol.control.Clustering;
import org.crosscut.protocol.control.Decider;
import org.crosscut.protocol.control.Grouped;
import org.crosscut.protocol.control.Participant;
import org.crosscut.protocol.control.Witness;
import org.crosscut.protocol.members.Membership;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.http.Api;
import org.crosscut.site.keys.BankSecret;
import org.crosscut.site.node.Role;
import org.crosscut.site.node.RoundState;
import org.crosscut.site.node.Tenure;
import org.crosscut.site.node.Voter;
import org.crosscut.site.team.Needs;
import org.crosscut.site.team.Phase;
import org.crosscut.upgrade.OldData;
import org.jspecify.annotations.Nullable;

/** A bank's log, which orders transfers and cuts together, and its leader's part in a round. */
final class BankRole implements Role<BankState, BankEvent, Participant.Result> {

  private final NodeConfig config;
  private final Ledger ledger;
  private final SharedCurrency currency;
  private final byte[] secret;
  private final Origin origin;
  private final LedgerMarks marks;
  private final Witness.Book book;
  private final Positions positions = new Positions();
  private final RoundState<BankState> rounds = new RoundState<>(BankState.class, BankState.EMPTY);
  private final Upgrade upgrade;
  private final TraceBook traces;
  private final Pins pins = new Pins();
  private final Desk desk = new Desk(pins);
  private @Nullable Briefed briefed;
  private volatile IntSupplier windowDays = () -> 0;
  private volatile IntSupplier districts = () -> 0;

  private record Briefed(AttemptId attempt, Brief brief) {}

  BankRole(
      NodeConfig config, Ledger ledger, SharedCurrency currency, Path origin, Witness.Book book)
      throws IOException {
    this.book = book;
    this.currency = currency;
    this.config = config;
    this.ledger = ledger;
    this.secret = Files.readAllBytes(Path.of(config.keys(), NodeConfig.SECRET_FILE));
    this.origin = new Origin(origin, WatermarkSeal.keyOf(secret));
    this.marks = new LedgerMarks(ledger, this.origin, positions);
    this.upgrade = new Upgrade(config, ledger, rounds);
    this.traces = new TraceBook(config.siteNumber());
  }

  @Override
  public RoundState<BankState> rounds() {
    return rounds;
  }

  @Override
  public byte[] entry(BankEvent event) {
    Stamp stamp = ledger.stamp();
    Clocks clocks =
        event instanceof BankEvent.Joined joined
            ? ledger.clocks(
                Objects.requireNonNullElse(joined.requestedAt(), Instant.EPOCH).toEpochMilli())
            : null;
    return new RoundEntry(stamp, clocks, windowDays.getAsInt(), event).encode();
  }

  @Override
  public byte[] apply(long index, byte[] entry) {
    long position = positions.apply(index, entry);
    if (currency.apply(entry) || upgrade.apply(index, entry) || Positions.takes(entry)) {
      return new byte[0];
    }
    if (Desk.takes(entry)) return Decisions.reply(desk.apply(Desk.open(entry)));
    if (Pins.takes(entry)) return Decisions.reply(pins.apply(Pins.open(entry)));
    if (TraceBook.takes(entry)) return traces.apply(entry);
    if (!RoundEntry.begins(entry)) {
      Ledger.checkFormat(entry);
      return ledger.apply(position, entry);
    }
    RoundEntry logged = RoundEntry.decode(entry);
    BankState before = rounds.get();
    BankState after = before.apply(logged.event(), config.site());
    long round = after.attempt().round();
    Clocks clocks = logged.clocks();
    // No cut outlives an upgrade, so a round that does is cut again as it is joined again.
    if (after.open() && clocks != null && !ledger.heldRounds().contains(round)) {
      ledger.cut(round, position, logged.stamp(), logged.windowDays(), clocks);
    }
    seat(after);
    rounds.set(after);
    if (after.latestAttempt().isAfter(before.latestAttempt())) {
      ledger.published(round);
    }
    if (before.open() && !after.open()) {
      ledger.release(round);
    }
    return new byte[0];
  }

  @Override
  public void checkFormat(byte[] entry) {
    if (Upgrade.takes(entry)) {
      OldData.event(entry).ifPresent(event -> RoundState.decode(event, BankEvent.class));
    } else if (RoundEntry.begins(entry)) {
      var _ = RoundEntry.decode(entry);
    } else if (Desk.takes(entry)) {
      var _ = Desk.open(entry);
    } else if (Positions.takes(entry)) {
      var _ = Positions.open(entry);
    } else if (Pins.takes(entry)) {
      var _ = Pins.open(entry);
    } else if (TraceBook.takes(entry)) {
      TraceBook.checkFormat(entry);
    } else if (!SharedCurrency.isWish(entry)) {
      Ledger.checkFormat(entry);
    }
  }

  @Override
  public Closeable prepareCheckpoint(Path emptyFolder) throws IOException {
    if (upgrade.isWaiting()) return () -> {};
    return traces.prepareCheckpoint(emptyFolder, ledger.prepareCheckpoint(emptyFolder));
  }

  @Override
  public void checkpoint(Path emptyFolder) throws IOException {
    upgrade.checkpoint(emptyFolder);
    rounds.checkpoint(emptyFolder);
    positions.checkpoint(emptyFolder);
    desk.checkpoint(emptyFolder);
    pins.checkpoint(emptyFolder);
    traces.checkpoint(emptyFolder);
  }

  @Override
  public void verify(Path file) throws IOException {
    if (!OldData.verifies(file)) Scratch.verify(file);
  }

  @Override
  public boolean checksAsItReads(Path file) {
    return Scratch.isCheckedAsRead(file);
  }

  @Override
  public void restore(@Nullable Path folder) throws IOException {
    upgrade.restore(folder);
    rounds.restore(folder);
    positions.restore(folder);
    desk.restore(folder);
    pins.restore(folder);
    traces.restore(folder);
    seat(rounds.get());
  }

  private void seat(BankState state) {
    Membership members = state.register().members();
    if (members == null) return;
    ledger.seat(
        members.everyName(),
        IntStream.range(0, members.banks().size())
            .filter(bank -> !members.has(bank))
            .boxed()
            .collect(Collectors.toSet()));
  }

  @Override
  public void amendBackup(Path data) throws IOException {
    origin.copyInto(data);
  }

  @Override
  public String premise() {
    return BankSecret.fingerprint(secret);
  }

  @Override
  public Map<String, String> traits() {
    Map<String, String> traits = new HashMap<>(Role.super.traits());
    traits.putAll(upgrade.traits());
    return traits;
  }

  @Override
  public boolean busy() {
    // A checkpoint taken while segments merge would keep their inputs on the disk.
    return rounds.get().open() || upgrade.isWaiting() || !ledger.compact();
  }

  @Override
  public Optional<String> unreadable() {
    return upgrade.unreadable();
  }

  @Override
  public Decider<BankState> decider(
      Tenure<BankState, BankEvent, Participant.Result> tenure, FileStore files, long nowMillis) {
    return new Participant(
            config.charter(),
            tenure.id(),
            rounds.get(),
            tenure,
            new Handover(files, tenure),
            round ->
                ledger.heldRounds().contains(round) ? ledger.snapshot(round).accounts().size() : 0,
            nowMillis)
        .sharing(currency)
        .witnessed(marks.of(tenure), book);
  }

  Pins pins() {
    return pins;
  }

  TraceBook traces() {
    return traces;
  }

  Desk desk() {
    return desk;
  }

  void serveTraces(Api api, Voter<BankState, ?, ?> voter) {
    TraceRoutes.start(api, voter, ledger, traces, secret, marks::isUnexamined);
  }

  void requireKnownMembers() {
    marks.requireKnownMembers();
  }

  void requireCertainMembers() {
    marks.requireCertainMembers();
  }

  /** To be called once, as soon as the voter has started. */
  void servedBy(Voter<BankState, ?, ?> voter) {
    windowDays = voter.policies()::windowDays;
    marks.start(voter);
    aftermath(voter).start();
    upgrade.start(voter, this::entry);
  }

  /** Those of the logged layout, or 0. */
  void countDistrictsBy(IntSupplier count) {
    districts = count;
  }

  Senders senders(Voter<BankState, ?, ?> voter) {
    return new Senders(voter, ledger, marks, this::entry);
  }

  Aftermath aftermath(Voter<BankState, ?, ?> voter) {
    return new Aftermath(voter, ledger, marks, positions);
  }

  @Override
  public Needs needs(RoundSpec spec, long accounts) {
    long pairs = Math.min(ledger.ownedRows(), ShareMemory.USUAL_PAIRS_AN_ID * accounts);
    boolean searches = false;
    double ownShare = 0.5;
    try {
      Snapshot cut = ledger.snapshot(spec.round());
      pairs = cut.pairs();
      ownShare = BankNeeds.ownShare(cut.accounts(), config.siteNumber());
      searches = cut.newestDay() != Bins.UNDATED && Boolean.TRUE.equals(config.policy().flows());
    } catch (Aborted | Unavailable e) {
      // The round has just ended, or a damaged file is being mended.
    }
    return BankNeeds.of(accounts, ownShare, pairs, searches, spec.level(), districts.getAsInt());
  }

  @Override
  public Phase phaseOf(String stage, long accounts) {
    return switch (stage) {
      case "labels", "refine", "sums", "rings", "score at hub" -> Phase.LAST;
      default -> Phase.MIDDLE;
    };
  }

  @Override
  public Vertices sureVertices(long round) {
    Snapshot cut = ledger.snapshot(round);
    BitSet ends = cut.someVertices();
    int bank = config.siteNumber();
    return new Vertices(
        ends.cardinality(), ends.stream().filter(id -> cut.accounts().bank(id) == bank).count());
  }

  @Override
  public byte[] brief(
      Voter<BankState, BankEvent, Participant.Result> voter, RoundSpec spec, int rank) {
    return Json.write(brief(voter, spec));
  }

  /**
   * All ranks must get the same, even if the earlier table is lost or found meanwhile. But the next
   * attempt does without one whose loss may have ended the last.
   */
  private synchronized Brief brief(
      Voter<BankState, BankEvent, Participant.Result> voter, RoundSpec spec) {
    BankState state = voter.state();
    if (state.attempt().round() != spec.round()) {
      throw new Aborted("round " + spec.round() + " has ended");
    }
    boolean whole =
        state.latest().stream().flatMap(c -> c.files().names()).allMatch(voter.files()::holds)
            && layoutFiles(state).stream().allMatch(voter.files()::holds);
    if (briefed == null
        || briefed.attempt.round() != spec.round()
        || (!whole && !briefed.attempt.equals(state.attempt()))) {
      Brief.Earlier earlier =
          voter
              .state()
              .latest()
              .flatMap(
                  c -> voter.recall(c.files().labels(), table -> earlier(voter, spec, c, table)))
              .orElse(null);
      Brief brief = Brief.of(spec, ledger.snapshot(spec.round()), secret, earlier, layout(voter));
      briefed = new Briefed(state.attempt(), brief.withFlows(flows(voter, spec)));
    }
    briefed = new Briefed(state.attempt(), briefed.brief);
    return briefed.brief;
  }

  /** Null unless the bank takes part, and has booking days. */
  private @Nullable FlowBrief flows(Voter<BankState, ?, ?> voter, RoundSpec spec) {
    if (!voter.policies().searchesFlows()) return null;
    FlowFile.Past past = pastFlows(voter).orElse(FlowFile.Past.NONE);
    return FlowBrief.of(spec, ledger.snapshot(spec.round()), secret, past, desk.watched());
  }

  private Optional<FlowFile.Past> pastFlows(Voter<?, ?, ?> voter) {
    Clustering last = voter.state().latest().orElse(null);
    if (last == null) return Optional.empty();
    int bank = last.manifest().banks().indexOf(config.site());
    return voter
        .recall(last.files().flows(), name -> FlowFile.decode(voter.files().read(name)))
        .flatMap(file ->
            voter.recall(
                last.files().outcome(),
                name -> file.remembered(Outcome.decode(voter.files().read(name)), bank)));
  }

  private Manifest.Cut cut(Voter<?, ?, ?> voter, RoundSpec spec) {
    Snapshot snapshot = ledger.snapshot(spec.round());
    Long windowStart =
        config.policy().window() == null && snapshot.windowStart() == 0
            ? null
            : snapshot.windowStart();
    return new Manifest.Cut(
        snapshot.position(),
        snapshot.transfers(),
        snapshot.amount(),
        windowStart,
        dateOf(snapshot.firstDay()),
        voter.level().allows(Levels.FOURTH) ? dateOf(snapshot.newestDay()) : null);
  }

  private static @Nullable String dateOf(int day) {
    return day == Bins.UNDATED ? null : LocalDate.ofEpochDay(day).toString();
  }

  /** The logged one's files, unless this voter lacks any. No other is logged during a round. */
  private static List<String> layout(Voter<BankState, ?, ?> voter) {
    List<String> files = layoutFiles(voter.state());
    return files.stream().allMatch(file -> voter.files().fetch(file) && voter.files().holds(file))
        ? files
        : List.of();
  }

  private static List<String> layoutFiles(BankState state) {
    return state.layout() == null ? List.of() : state.layout().files();
  }

  private Brief.Earlier earlier(
      Voter<?, ?, ?> voter, RoundSpec spec, Clustering last, String table) {
    Optional<Outcome> outcome =
        voter.recall(last.files().outcome(), name -> Outcome.decode(voter.files().read(name)));
    try (Arena arena = Arena.ofConfined()) {
      return Brief.Earlier.of(
          table,
          LabelTable.open(table, voter.files()::get, arena),
          outcome.orElse(null),
          last.manifest().banks().indexOf(config.site()),
          RoundInput.of(spec).equals(RoundInput.of(last.manifest())));
    }
  }

  @Override
  public Participant.Result conclude(
      Voter<BankState, BankEvent, Participant.Result> voter, RoundSpec spec, List<byte[]> results) {
    BankResult result = BankResult.decode(results.getFirst());
    List<String> parts =
        Stream.concat(result.labelParts().stream(), result.auditParts().stream()).toList();
    byte[] audit = spec.audit() ? AuditPseudonyms.encodeIndex(result.auditParts()) : null;
    String flows =
        result.flows() != null
            ? result.flows()
            : pastFlows(voter).map(past -> voter.files().put(past.file().encode())).orElse(null);
    Grouped groups =
        spec.level() < Levels.FOURTH
            ? null
            : Grouped.pending(Instant.now(), null, result.rowMaps());
    return new Participant.Result(
        cut(voter, spec),
        voter.store(null, result.labelIndex(), parts, audit).withFlows(flows).withGroups(groups));
  }
}
