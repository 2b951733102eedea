package org.crosscut.protocol.control;

import java.time.Instant;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosscut.base.Levels;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.members.Membership;
import org.jspecify.annotations.Nullable;

/** What the hub's leader has heard from the banks. */
final class Banks {
  private final Circle circle;
  private final Echoes echoes;
  private final Hearing hearing;
  private final IntToLongFunction millisSinceData;
  private final TreeMap<Integer, Report> newest = new TreeMap<>();

  private long firstHeardMillis = Long.MAX_VALUE;
  private long lastHeardMillis;

  /** The banks whose leaders have reported since they heard this one. */
  private final BitSet answered = new BitSet();

  /** From this round on, some bank has been seen without the labels that a publication needs. */
  private long unpreparedFrom = Long.MAX_VALUE;

  Banks(Circle circle, Echoes echoes, IntToLongFunction millisSinceData, long nowMillis) {
    this.circle = circle;
    this.echoes = echoes;
    this.millisSinceData = millisSinceData;
    this.hearing = new Hearing(nowMillis);
  }

  /** Keeps up with the members. */
  void follow(HubState state, long nowMillis) {
    circle.follow(state).forEach(newcomer -> hearing.expect(newcomer, nowMillis));
    newest.keySet().removeIf(bank -> !circle.has(bank));
  }

  /**
   * A leader is believed from its first report that no successor can have outdated. A hub that lost
   * its log has nothing else to tell it which numbers are taken.
   */
  void hear(int bank, Report report, long nowMillis) {
    Report known = newest.get(bank);
    if (!report.unrivalled() && (known == null || known.tenure() != report.tenure())) return;
    hearing.heard(bank, report.deafMillis(), nowMillis);
    if (known != null && known.tenure() != report.tenure()) answered.clear(bank);
    if (report.unrivalled() && echoes.isFresh(report.echo(), nowMillis)) answered.set(bank);
    if (known == null
        || known.tenure() != report.tenure()
        || known.sequence() < report.sequence()) {
      newest.put(bank, report);
    }
    boolean unprepared = report.standing().phase() != Standing.Phase.CLOSED && report.cut() == null;
    if (isWitness(bank, report)) {
      unpreparedFrom = Math.min(unpreparedFrom, report.attempt().round() + (unprepared ? 0 : 1));
    }
    firstHeardMillis = Math.min(firstHeardMillis, nowMillis);
    lastHeardMillis = nowMillis;
  }

  long silentMillis(int bank, long nowMillis) {
    return hearing.silentMillis(bank, nowMillis);
  }

  long millisSinceData(int bank) {
    return millisSinceData.applyAsLong(bank);
  }

  Silence silence(long nowMillis) {
    return hearing.silence(circle.banks(), millisSinceData, nowMillis);
  }

  void inherit(Silence silence, long nowMillis) {
    hearing.inherit(silence, nowMillis);
  }

  List<Integer> silent(long nowMillis) {
    return circle.where(bank -> hearing.isSilent(bank, millisSinceData, nowMillis));
  }

  Reach reach(long nowMillis) {
    List<Integer> silent = silent(nowMillis);
    boolean witnessed = newest.keySet().stream().anyMatch(b -> !hearing.unreachable(b, nowMillis));
    Map<Integer, Long> atPeers = silenceAtPeers(nowMillis);
    return new Reach(
        silent.stream().filter(bank -> witnessed && !atPeers.containsKey(bank)).toList(),
        silent.size() == circle.size());
  }

  Optional<Report> report(int bank) {
    return Optional.ofNullable(newest.get(bank));
  }

  /** The reports of the banks that have joined exactly their attempts, by place in the round. */
  TreeMap<Integer, Report> in(RoundSpec spec, IntFunction<AttemptId> attemptAt) {
    TreeMap<Integer, Report> joined = new TreeMap<>();
    for (int place = 0; place < spec.hub(); place++) {
      Report report = newest.get(spec.numberOf(place));
      if (report != null && report.attempt().equals(attemptAt.apply(place)))
        joined.put(place, report);
    }
    return joined;
  }

  /** The accounts that the banks know at the round's cuts, once each has told. */
  OptionalLong accounts(long round) {
    List<Report> cut = newest.values().stream().filter(r -> r.attempt().round() == round).toList();
    return cut.size() < circle.size()
        ? OptionalLong.empty()
        : OptionalLong.of(cut.stream().mapToLong(Report::accounts).sum());
  }

  /** The reports of the banks that have joined the round and count its bytes, by bank. */
  Map<Integer, Report> counting(long round) {
    Map<Integer, Report> counting = new TreeMap<>(newest);
    counting
        .values()
        .removeIf(
            r -> r.attempt().round() != round || r.count() == null || r.count().round() != round);
    return counting;
  }

  /** The banks that know of a change of the members that the hub does not. */
  List<Integer> withOtherMembers() {
    Membership.Edition own = circle.edition();
    return circle.where(bank ->
        report(bank)
            .map(report -> report.stance().edition())
            .filter(theirs -> !theirs.equals(own) && theirs.changes() >= own.changes())
            .isPresent());
  }

  /** A standby that is too far behind to be spoken to cannot hold rounds below what is on offer. */
  CommonLevel commonLevel(int own, HubState state) {
    int oldest = Levels.OFFERED.oldest();
    SortedMap<Integer, Integer> levels = new TreeMap<>();
    for (int bank : circle.banks()) {
      levels.put(bank, report(bank).map(report -> report.stance().level()).orElse(0));
    }
    if (haveStandby()) {
      levels.put(
          HubSite.of(state.epoch()).other().site(),
          newest.values().stream()
              .flatMap(report -> Stream.ofNullable(report.standby()))
              .filter(standby -> standby.level() > 0)
              .mapToInt(standby -> Math.max(standby.level(), oldest))
              .min()
              .orElse(0));
    }
    int last = state.latest().map(latest -> latest.manifest().level()).orElse(oldest);
    return CommonLevel.of(own, levels, Math.max(last, oldest));
  }

  boolean allHeard() {
    return newest.size() == circle.size();
  }

  /** The same, and none knows of a newcomer that the hub may not. */
  private boolean allMembersHeard() {
    int known = circle.edition().changes();
    return allHeard()
        && newest.values().stream()
            .allMatch(report -> report.stance().edition().changes() <= known);
  }

  /** Whether the bank serves this round's clustering. */
  boolean serves(int bank, long round) {
    return report(bank).filter(report -> report.served().round() == round).isPresent();
  }

  /** Whether the bank serves the clustering, but without its times and bytes. */
  boolean awaitsFigures(int bank, Clustering clustering) {
    return report(bank)
        .filter(r -> r.served().equals(clustering.attempt()) && !r.servedFinished())
        .isPresent();
  }

  /** Whether the bank neither serves the clustering nor holds labels, as after a restore. */
  boolean cannotServe(int bank, Clustering clustering) {
    return report(bank)
        .filter(r -> r.latest() < clustering.manifest().id() && r.cut() == null)
        .isPresent();
  }

  /** Whether no bank's heartbeat is overdue, either way. */
  boolean areInTouch(long nowMillis) {
    return circle.banks().stream()
        .allMatch(bank -> Hearing.unusual(hearing.silentMillis(bank, nowMillis), true) == 0);
  }

  /** The newest clustering in the log of each bank that is in reach. */
  SortedMap<Integer, Held> held(long nowMillis) {
    SortedMap<Integer, Held> held = new TreeMap<>();
    newest.forEach((bank, report) -> held.put(bank, report.held()));
    held.keySet().removeIf(bank -> hearing.unreachable(bank, nowMillis));
    return held;
  }

  /** The round of the newest clustering in any bank's log. */
  long newestLogged() {
    return newest.values().stream().mapToLong(Report::latest).max().orElse(0);
  }

  /** Whether some bank serves a clustering that the hub lacks, or one that is unheard may. */
  boolean mayServeMoreThan(HubState state) {
    return state.current() == null
        && (newestLogged() > state.latestAttempt().round()
            || !(allMembersHeard() || state.sawLastEnding()));
  }

  /** The highest number of a round in any bank's log. */
  long newestTaken() {
    return newest.values().stream().mapToLong(report -> report.fence().taken()).max().orElse(0);
  }

  /** Whether some bank knows of a second hub. */
  boolean haveStandby() {
    return newest.values().stream().anyMatch(report -> report.standby() != null);
  }

  /** Whether that holds of the other hub, by the word of some bank that is in reach. */
  boolean sayOfStandby(Predicate<Report.Standby> fact, long nowMillis) {
    return newest.entrySet().stream()
        .filter(bank -> !hearing.unreachable(bank.getKey(), nowMillis))
        .flatMap(bank -> Stream.ofNullable(bank.getValue().standby()))
        .anyMatch(fact);
  }

  /**
   * Once none is left, no later hub can ever give a round this number: see {@link Fence}. Nor may
   * an earlier one have, which a report that was meant for that hub cannot tell.
   */
  List<Integer> yetToReserve(long round) {
    return circle.where(bank ->
        !answered.get(bank)
            || report(bank).filter(report -> report.fence().taken() < round - 1).isPresent());
  }

  /** Whether they know more than the hub's log does. */
  boolean areAhead(HubState state) {
    return newest.values().stream().anyMatch(report -> isAhead(report, state));
  }

  /** The newest round that some bank serves. */
  long newestServed() {
    return newest.values().stream().mapToLong(report -> report.served().round()).max().orElse(0);
  }

  /**
   * What the hub must log if banks know more than it does, because its data was lost. It gives the
   * other banks a moment, since any of them may be the one that serves the last round, and logs
   * that round's ending later if one stays silent.
   */
  Optional<HubEvent> aheadOf(HubState state, Instant now) {
    List<Report> ahead = newest.values().stream().filter(r -> isAhead(r, state)).toList();
    Boolean published = state.awaitsEnding() ? published(state.attempt().round()) : null;
    if (published == null && state.unconfirmed().filter(r -> ruleOut(r.round())).isPresent()) {
      published = false;
    }
    if (ahead.isEmpty() && published != null) {
      return Optional.of(
          new HubEvent.CaughtUp(state.version(), 0, state.attempt(), now, published));
    }
    Optional<Long> denied =
        newest.values().stream().map(Report::latest).filter(state::denies).findAny();
    if (ahead.isEmpty() && denied.isPresent()) {
      return Optional.of(
          new HubEvent.CaughtUp(state.version(), 0, new AttemptId(denied.get(), 0), now, true));
    }
    long version = ahead.stream().mapToLong(Report::hubVersion).max().orElse(0);
    boolean waited = lastHeardMillis - firstHeardMillis > Timing.UNREACHABLE_MILLIS;
    return ahead.stream()
        .flatMap(report -> Stream.of(report.attempt(), new AttemptId(report.fence().taken(), 0)))
        .max(Comparator.naturalOrder())
        .<HubEvent>map(attempt ->
            new HubEvent.CaughtUp(
                state.version(), version, attempt, now, published(attempt.round())))
        .filter(_ -> allHeard() || waited || state.open().isPresent());
  }

  /**
   * Whether they show that the round was not published before this tenure, in entries that the
   * hub's log may have lost. One that is prepared cannot tell: it may only have missed the commit.
   */
  boolean ruleOut(long round) {
    return round >= unpreparedFrom || Boolean.FALSE.equals(published(round));
  }

  /** A bank that still holds its labels may yet hear of an offer from before the hub's loss. */
  private @Nullable Boolean published(long round) {
    if (newest.values().stream().anyMatch(report -> report.latest() == round)) return true;
    boolean open =
        newest.values().stream()
            .anyMatch(report ->
                report.doubted() == round
                    || (report.attempt().round() == round && report.cut() != null));
    boolean witnessed =
        newest.entrySet().stream().anyMatch(bank -> isWitness(bank.getKey(), bank.getValue()));
    return allMembersHeard() && witnessed && !open ? false : null;
  }

  /** A hub's settings may list a newcomer as if it were a founder, until it has logged a change. */
  boolean knowFounders() {
    return circle.edition().changes() > 0
        || newest.values().stream().allMatch(report -> report.stance().edition().changes() == 0);
  }

  private boolean isWitness(int bank, Report report) {
    long joined = report.attempt().round();
    return circle.isWitness(bank, joined) && (joined > 0 || knowFounders());
  }

  private static boolean isAhead(Report report, HubState state) {
    boolean closedIt =
        report.standing().phase() == Standing.Phase.CLOSED
            && report.attempt().round() == state.attempt().round();
    return report.hubVersion() > state.version()
        || report.attempt().isAfter(state.attempt())
        || report.fence().taken() >= state.nextRound()
        || (closedIt && state.open().isPresent());
  }

  /**
   * The banks that the hub, or a bank that the hub hears, cannot hear. One that is ahead of the hub
   * is as good as deaf to it.
   */
  List<Integer> unreachable(HubState state, long nowMillis) {
    Map<Integer, Long> atPeers = silenceAtPeers(nowMillis);
    return circle.where(bank ->
        hearing.unreachable(bank, nowMillis)
            || atPeers.containsKey(bank)
            || report(bank).filter(report -> isAhead(report, state)).isPresent());
  }

  /**
   * The unreachable banks that have been silent for too long for a round to wait. It does wait for
   * one whose data is arriving, since that data may be what keeps its heartbeats from passing. But
   * its data says nothing of whether it hears the hub, and once it stops with no signal behind it,
   * it was only what a paused node's kernel still held.
   */
  List<Integer> out(long nowMillis) {
    if (!hearing.hasListened(nowMillis)) return List.of();
    Silence silence = silence(nowMillis);
    Map<Integer, Long> atPeers = silenceAtPeers(nowMillis);
    return circle.where(bank ->
        silence.millisBySite().getOrDefault(bank, 0L) > Timing.OUTAGE_MILLIS
            || (hearing.silentMillis(bank, nowMillis) > Timing.OUTAGE_MILLIS
                && millisSinceData.applyAsLong(bank) > Timing.DRAINED_MILLIS)
            || Math.min(atPeers.getOrDefault(bank, 0L), millisSinceData.applyAsLong(bank))
                > Timing.OUTAGE_MILLIS);
  }

  /** For each bank that a bank in reach cannot hear, the longest such silence. */
  private Map<Integer, Long> silenceAtPeers(long nowMillis) {
    Map<Integer, Long> longest = new HashMap<>();
    newest.forEach((peer, report) -> {
      if (hearing.unreachable(peer, nowMillis)) return;
      report.silentMillis().forEach((bank, millis) -> longest.merge(bank, millis, Math::max));
    });
    return longest;
  }
}
