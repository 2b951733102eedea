package org.crosscut.protocol.control;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.crosscut.protocol.members.Stance;
import org.jspecify.annotations.Nullable;

/** Tells the hub what a bank has: at once if that is news, and otherwise as a heartbeat. */
final class Reports {
  private static final long NEWSWORTHY_BYTES = 4096;

  private final int bank;
  private final Circle circle;
  private final Pings pings;
  private final long tenure;
  private final Effects<?, ?> effects;
  private final Hubs hubs;
  private final Hearing hearing;
  private final LongUnaryOperator accountsAtCut;
  private final Pacer pacer = new Pacer(Timing.HEARTBEAT_MILLIS);
  private final Map<Integer, Long> sentMillisByStamp = new HashMap<>();
  private final Pacer polls = new Pacer(Timing.HEARTBEAT_MILLIS / 2);
  private @Nullable Long answeredPoll;
  private long sequence;
  private long lastStamp;
  private int hubLeaders;
  private long toldAllowance;
  private List<Long> reportedStep = List.of();

  /** The newest state that each of the bank's voters serves, or knows itself to lack. */
  private BankState shared = BankState.EMPTY;

  Reports(
      int bank,
      Circle circle,
      Pings pings,
      long tenure,
      Effects<?, ?> effects,
      Hubs hubs,
      Hearing hearing,
      LongUnaryOperator accountsAtCut) {
    this.bank = bank;
    this.circle = circle;
    this.pings = pings;
    this.tenure = tenure;
    this.effects = effects;
    this.hubs = hubs;
    this.hearing = hearing;
    this.accountsAtCut = accountsAtCut;
  }

  void send(
      BankState state,
      Standing standing,
      Stance stance,
      @Nullable Directive heard,
      long nowMillis) {
    if (effects.sharedVersion() >= state.version()) {
      shared = state;
    }
    Map<Integer, Long> silent = silentBanks(nowMillis);
    // A new leader has heard nobody yet, which is no news about them, nor a reason to give up.
    silent.values().removeIf(millis -> millis <= Timing.UNREACHABLE_MILLIS);
    if (!hearing.hasListened(nowMillis)) {
      silent.replaceAll((_, millis) -> Math.min(millis, Timing.OUTAGE_MILLIS));
    }
    boolean sparing = heard != null && heard.sparing();
    long deafMillis =
        Hearing.unusual(hearing.silence(Hubs.PUBLISHER, hubs::millisSinceData, nowMillis), sparing);
    Traffic traffic = effects.tally().traffic();
    long unsentBytes = effects.unsentBytes();
    long wantedBytes = traffic.sentBy(bank) + unsentBytes;
    long allowance = heard == null ? 0 : heard.allowance();
    boolean held = unsentBytes > 0 && heard != null && wantedBytes > allowance;
    Tally.Count count = effects.tally().count(nowMillis);
    long vertices = count == null ? 0 : effects.tally().ownVertices(count.round());
    // The hub is about to close its count, so a new leader's handshakes cannot wait.
    long lateBytes = state.open() ? 0 : traffic.total();
    Report.Standby standby = hubs.sighting(nowMillis);
    // Each report may prompt a directive, so the polls of two leaders must not be news in turn.
    if (!Objects.equals(stance.confirms(), answeredPoll) && polls.due("any", nowMillis)) {
      answeredPoll = stance.confirms();
    }
    // A new leader of the hub opens no round until it has its echo.
    if (heard != null) {
      if (heard.count() == null && Echoes.areApart(heard.stamp(), lastStamp)) hubLeaders++;
      lastStamp = heard.stamp();
    }
    Object gist =
        List.of(
            Optional.ofNullable(standby),
            heard == null && hubs.epoch() > 0,
            hubLeaders,
            state.version(),
            shared.version(),
            standing.gist(),
            Optional.ofNullable(answeredPoll),
            silent.keySet(),
            deafMillis > 0,
            held ? unsentBytes : 0,
            count == null ? -1 : Long.highestOneBit(vertices),
            lateBytes / NEWSWORTHY_BYTES);
    // Trouble is timed by reports, and a hub that takes an allowance back waits for one.
    boolean calm = silent.isEmpty() && deafMillis == 0 && !held && allowance == toldAllowance;
    if (!pacer.due(gist, Timing.beatMillis(sparing && calm), nowMillis)) {
      return;
    }
    toldAllowance = allowance;
    long hubVersion = heard == null ? 0 : heard.version();
    Report report =
        new Report(
            tenure,
            ++sequence,
            effects.isUnrivalled(),
            state.fence(),
            hubVersion,
            state.attempt(),
            standing,
            state.open() ? accountsAtCut.applyAsLong(state.attempt().round()) : 0,
            vertices,
            state.prepared() == null ? null : state.prepared().cut().rounded(),
            state.latestAttempt().round(),
            shared.latestAttempt(),
            shared.latest().map(Clustering::finished).orElse(false),
            silent,
            deafMillis,
            wantedBytes,
            allowance,
            count == null ? null : toTell(count, List.of(state.version(), hubVersion)),
            state.doubted(),
            stance,
            state.keys(),
            heard == null ? 0 : heard.stamp(),
            standby,
            effects.isIdle() ? true : null);
    sentMillisByStamp.values().removeIf(sent -> nowMillis - sent > Timing.UNREACHABLE_MILLIS);
    sentMillisByStamp.put(report.stamp(), nowMillis);
    hubs.tell(report);
  }

  /**
   * Whether the hub is known to have sent this lately. Its arrival proves nothing: it may have lain
   * in a paused process's socket.
   */
  boolean isFresh(Directive directive, long nowMillis) {
    Long sentMillis = sentMillisByStamp.get(directive.echo());
    return sentMillis != null && nowMillis - sentMillis <= Timing.UNREACHABLE_MILLIS;
  }

  Silence silenceOfPeers(long nowMillis) {
    return hearing.silence(pings.watched(), effects::millisSinceData, nowMillis);
  }

  /** For each other bank that is unreachable, for how long nothing has come from it. */
  Map<Integer, Long> silentBanks(long nowMillis) {
    Map<Integer, Long> silent = new TreeMap<>(silenceOfPeers(nowMillis).millisBySite());
    silent.keySet().removeIf(peer -> !hearing.unreachable(peer, nowMillis));
    return silent;
  }

  /**
   * The hub needs only the bank's own total, and what the other hub has sent. Each session is told
   * at the round's steps, but in a crowd none with a bank, since the hub would keep all pairs'.
   */
  private Tally.Count toTell(Tally.Count count, List<Long> step) {
    Traffic all = count.traffic();
    Traffic told = Traffic.atLeast(bank, all.sentBy(bank)).with(all.to(hubs.other()));
    if (!step.equals(reportedStep)) {
      told = circle.isCrowd() ? told.with(all.to(hubs.publisher())) : all;
    }
    reportedStep = step;
    return new Tally.Count(
        count.round(), count.ageMillis(), told, count.mostVertices(), count.leastVertices());
  }
}
