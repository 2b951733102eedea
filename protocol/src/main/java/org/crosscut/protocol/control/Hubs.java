package org.crosscut.protocol.control;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.crosscut.protocol.Manifest;
import org.crosscut.protocol.members.Membership;
import org.crosscut.protocol.members.Stance;
import org.jspecify.annotations.Nullable;

/**
 * A bank leader's dealings with both hubs: which of them it obeys, and what it tells one that does
 * not publish. It goes by the newest epoch that it has logged or that either hub has named.
 */
final class Hubs {
  /** Where a bank's {@link Hearing} keeps whichever hub publishes. */
  static final int PUBLISHER = HubSite.HUB.site();

  private final Charter charter;
  private final Effects<?, ?> effects;
  private final OutcomeFiles files;
  private final Line hub;
  private final Line standby;
  private long epoch;

  /** What passes between this bank and one hub, beside directives and reports. */
  private final class Line {
    final int site;
    final Pacer answers = new Pacer(Timing.STANDBY_MILLIS);
    final Pacer marks = new Pacer(0);
    long heardMillis;
    long calledMillis;
    Signal.@Nullable Call call;
    Signal.@Nullable Fetch fetch;
    Signal.@Nullable Wanted wanted;

    Line(int site, long nowMillis) {
      this.site = site;
      heardMillis = nowMillis;
    }

    /** By then it has marked its reads stale, however late the bank's last word reached it. */
    boolean isLost(long nowMillis) {
      return nowMillis - heardMillis > Timing.OUTAGE_MILLIS;
    }

    Signal.Call lastCall() {
      return Objects.requireNonNullElse(call, Signal.Call.NONE);
    }

    boolean calls(long nowMillis) {
      return call != null && nowMillis - calledMillis <= Timing.UNREACHABLE_MILLIS;
    }
  }

  Hubs(Charter charter, Effects<?, ?> effects, OutcomeFiles files, long nowMillis) {
    this.charter = charter;
    this.effects = effects;
    this.files = files;
    hub = new Line(HubSite.HUB.site(), nowMillis);
    standby = new Line(HubSite.STANDBY.site(), nowMillis);
  }

  long epoch() {
    return epoch;
  }

  void learn(long named) {
    epoch = Math.max(epoch, named);
  }

  /** The number of the hub that this bank obeys. */
  int publisher() {
    return line(HubSite.of(epoch)).site;
  }

  /** The number of the other. */
  int other() {
    return otherLine().site;
  }

  void tell(Signal message) {
    effects.signal(publisher(), message);
  }

  /** As {@link Effects#millisSinceData}, for a bank or the {@link #PUBLISHER}. */
  long millisSinceData(int site) {
    return effects.millisSinceData(site == PUBLISHER ? publisher() : site);
  }

  /** Takes any message from either hub. */
  void hear(int site, Signal message, long nowMillis) {
    Line line = site == hub.site ? hub : standby;
    line.heardMillis = nowMillis;
    switch (message) {
      case Directive directive -> learn(directive.fence().epoch());
      case Signal.Call call -> {
        learn(call.epoch());
        line.call = call;
        line.calledMillis = nowMillis;
      }
      case Signal.Wanted wanted -> line.wanted = wanted;
      case Signal.Fetch fetch -> line.fetch = fetch;
      default -> {}
    }
  }

  /** What the publishing hub should know of the other, if there is one. */
  Report.@Nullable Standby sighting(long nowMillis) {
    Line line = otherLine();
    Signal.Call call = line.lastCall();
    return charter.standby()
        ? new Report.Standby(line.isLost(nowMillis), call.latest(), call.level())
        : null;
  }

  /** Whether the other hub is heard to stand by with these members, on a log that is whole. */
  boolean seconds(Membership.Edition members, long nowMillis) {
    Line line = otherLine();
    Signal.Call call = line.lastCall();
    return line.calls(nowMillis)
        && call.whole()
        && call.epoch() == epoch
        && members.equals(call.members());
  }

  /** Gives either hub what it has asked for of the clusterings, and nothing else. */
  void supply(BankState state) {
    for (Line line : List.of(hub, standby)) {
      if (line.wanted != null) {
        copy(state, line.wanted.after()).ifPresent(copy -> effects.signal(line.site, copy));
      }
      Signal.Fetch fetch = line.fetch;
      if (fetch != null
          && state.clusterings().stream()
              .anyMatch(kept -> fetch.outcome().equals(kept.files().outcome()))) {
        files.supply(line.site, fetch, false);
      }
      line.wanted = null;
      line.fetch = null;
    }
  }

  /** A running round has room for only one copy under its bound, so it gives the newest. */
  private Optional<Signal.Copy> copy(BankState state, long after) {
    long newest = state.latestAttempt().round();
    long least = after == 0 || state.open() ? newest : Math.min(newest, after + 1);
    String own = charter.configured().nameOf(charter.site());
    return state.clusterings().stream()
        .filter(kept -> kept.manifest().id() >= least && kept.files().outcome() != null)
        .findFirst()
        .map(kept -> {
          Manifest rounded = kept.manifest().withCut(own, kept.manifest().cutOf(own).rounded());
          Attempts by =
              rounded.id() == newest ? state.publishedBy() : Attempts.behind(List.of(kept));
          return new Signal.Copy(new Directive.Commit(rounded, kept.outcome(), by, false));
        });
  }

  /** Tells each hub that does not publish how the bank stands: at once if that is news. */
  void answer(
      BankState state,
      Stance stance,
      Supplier<Health> health,
      @Nullable String currency,
      @Nullable Witness witness,
      long nowMillis) {
    Line other = otherLine();
    boolean aside = other.isLost(nowMillis) || (other.call != null && other.call.epoch() == epoch);

    for (Line line : List.of(hub, standby)) {
      if (!line.calls(nowMillis) && !(line.equals(other) && charter.standby())) continue;
      boolean sealed = witness != null && witness.mayReplaceAt(line.site);
      Health now = health.get();
      Signal.Answer answer =
          new Signal.Answer(
              state.fence(),
              state.attempt().round(),
              Held.by(state),
              now.stale(),
              now.refused(),
              now.unreachable(),
              aside,
              state.prepared() != null,
              state.doubted(),
              stance,
              state.keys(),
              null,
              currency,
              null);
      if (line.answers.due(List.of(answer, sealed, line.calls(nowMillis)), nowMillis)) {
        long restMillis = state.open() ? Witness.IN_A_ROUND_MILLIS : 0;
        boolean marked = sealed && line.marks.due("mark", restMillis, nowMillis);
        effects.signal(
            line.site,
            answer.with(
                line.lastCall().stamp(), marked && witness != null ? witness.seal(state) : null));
      }
    }
  }

  private Line otherLine() {
    return line(HubSite.of(epoch).other());
  }

  private Line line(HubSite site) {
    return site == HubSite.HUB ? hub : standby;
  }
}
