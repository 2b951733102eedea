package org.crosscut.protocol.control;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.crosscut.protocol.RoundSpec;
import org.jspecify.annotations.Nullable;

/**
 * The hub's replicated state. A round goes through these steps, and any other event is ignored:
 *
 * <pre>
 * none      → open       Requested, with the next round's number
 * open      → open       Retried, with the next attempt's number
 * open      → committed  Published, with the newest attempt's number
 * open      → none       Refused
 * committed → none       Finished
 * either    → the same   Spending
 * any       → none       CaughtUp, from this version; a round that it forgot leaves the stale mark
 * </pre>
 *
 * @param attempt the newest attempt at any round
 * @param attempts each site's at that round
 * @param current the round that is open or committed
 * @param ended the latest rounds that are over, oldest first
 * @param publishedBy the attempts that made the newest clustering
 */
public record HubState(
    long version,
    AttemptId attempt,
    Attempts attempts,
    @Nullable Current current,
    List<Ended> ended,
    List<Clustering> clusterings,
    Attempts publishedBy,
    Reserved reserved)
    implements SiteState {
  public static final HubState EMPTY =
      new HubState(
          0,
          AttemptId.NONE,
          Attempts.together(0),
          null,
          List.of(),
          List.of(),
          Attempts.together(0),
          Reserved.NONE);

  private static final int ENDED_ROUNDS_KEPT = 1000;

  /** Checkpoints from when sites only ever began together do not list their attempts. */
  public HubState {
    int published = clusterings.isEmpty() ? 0 : clusterings.getLast().manifest().attempts();
    attempts = Objects.requireNonNullElse(attempts, Attempts.together(attempt.number()));
    publishedBy = Objects.requireNonNullElse(publishedBy, Attempts.together(published));
    reserved = Objects.requireNonNullElse(reserved, Reserved.NONE);
  }

  /**
   * A round in progress.
   *
   * @param tenure the one that may compute the hub's attempt
   * @param traffic as last logged, for a later tenure to count on from
   * @param overrule the log's latest when the round was opened
   */
  public record Current(
      RoundSpec spec,
      Instant requestedAt,
      String requestedBy,
      long tenure,
      Traffic traffic,
      @Nullable String key,
      @Nullable String overrule) {}

  /** The round that a request with this key opened, if it is remembered. */
  public Optional<Long> roundOf(String key) {
    return current != null && key.equals(current.key)
        ? Optional.of(attempt.round())
        : ended.stream().filter(round -> key.equals(round.key())).map(Ended::round).findFirst();
  }

  /** The round that has been neither committed nor refused. */
  public Optional<Current> open() {
    return Optional.ofNullable(current).filter(_ -> !latestAttempt().equals(attempt));
  }

  /** The site's newest attempt. */
  AttemptId attemptAt(int site) {
    return new AttemptId(attempt.round(), attempts.at(site));
  }

  /** The site's attempt that went into the newest clustering. */
  AttemptId publishedAt(int site) {
    return new AttemptId(latestAttempt().round(), publishedBy.at(site));
  }

  @Override
  public long newestRoundOver() {
    return attempt.round() - (current == null ? 0 : 1);
  }

  /** Whether it has yet to learn from the banks how its newest round ended. */
  public boolean awaitsEnding() {
    return current == null && !ended.isEmpty() && ended.getLast().forgotten();
  }

  /** The newest round, if it has been refused and awaits the banks' word. */
  public Optional<Ended> unconfirmed() {
    return awaitsEnding()
        ? Optional.of(ended.getLast()).filter(Ended::unconfirmed)
        : Optional.empty();
  }

  /** Whether it has this round as over and not published, while no other is in progress. */
  boolean denies(long round) {
    return current == null
        && round > latestAttempt().round()
        && ended.stream().anyMatch(each -> each.round() == round && each.refusal() != null);
  }

  /** Whether a round was refused since the last publication. */
  public boolean refusedSincePublication() {
    return !ended.isEmpty() && ended.getLast().round() > latestAttempt().round();
  }

  /** The newest round that has used up its attempts since the last publication. */
  public Optional<Ended> exhausted() {
    return ended.reversed().stream()
        .takeWhile(round -> round.refusal() != null && round.round() > latestAttempt().round())
        .filter(round ->
            String.valueOf(round.refusal())
                .startsWith(Coordinator.MOST_ATTEMPTS + " attempts failed"))
        .findFirst();
  }

  /** The state after the event: this very object if the event is ignored. */
  public HubState apply(HubEvent event) {
    Current round = current;
    if (event instanceof HubEvent.CaughtUp e) {
      return e.from() == version ? caughtUp(e) : this;
    }
    if (round == null) {
      return event instanceof HubEvent.Requested e ? requested(e) : this;
    }
    boolean open = open().isPresent();
    return switch (event) {
      case HubEvent.Retried e when open && e.attempt().equals(attempt.next()) -> retried(round, e);
      case HubEvent.Published e when open && e.clustering().attempt().equals(attempt) ->
          published(round, e);
      case HubEvent.Spending e when e.round() == attempt.round() ->
          new HubState(
              version,
              attempt,
              attempts,
              round,
              ended,
              clusterings,
              publishedBy,
              reserved.with(e.round(), e.process(), e.bytes(), e.vertices()));
      case HubEvent.Refused e when open && e.round() == attempt.round() ->
          end(round, e.at(), e.reason(), e.unconfirmed(), clusterings);
      case HubEvent.Finished e when !open && e.manifest().id() == attempt.round() ->
          finished(round, e);
      default -> this;
    };
  }

  private HubState requested(HubEvent.Requested e) {
    if (e.spec().round() != attempt.round() + 1) {
      return this;
    }
    Current round =
        new Current(e.spec(), e.at(), e.by(), e.tenure(), Traffic.NONE, e.key(), e.overrule());
    return next(new AttemptId(e.spec().round(), 1), Attempts.together(1), round);
  }

  private HubState retried(Current round, HubEvent.Retried e) {
    int number = e.attempt().number();
    Attempts later =
        e.alone() == null ? Attempts.together(number) : attempts.with(e.alone(), number);
    long tenure = later.at(round.spec.hub()) == number ? e.tenure() : round.tenure;
    return next(e.attempt(), later, claimed(round, tenure, e.traffic()));
  }

  private HubState published(Current round, HubEvent.Published e) {
    Current committed = claimed(round, round.tenure, e.traffic());
    List<Clustering> kept = e.clustering().appendedTo(clusterings, e.kept());
    return new HubState(version + 1, attempt, attempts, committed, ended, kept, attempts, reserved);
  }

  private HubState caughtUp(HubEvent.CaughtUp e) {
    String ending =
        e.published() == null ? Ended.FORGOTTEN : e.published() ? null : Ended.BROKEN_OFF;
    String refusal =
        open().isEmpty() ? null : e.attempt().round() == attempt.round() ? ending : Ended.FORGOTTEN;
    HubState idle = current == null ? this : end(current, e.at(), refusal, false, clusterings);
    AttemptId newest = e.attempt().isAfter(attempt) ? e.attempt() : attempt;
    List<Ended> history =
        newest.round() == attempt.round()
            ? idle.endedAs(e.attempt().round(), e.published())
            : idle.endedWith(Ended.heardOf(newest.round(), ending));
    long beyond = Math.max(version, e.version()) + 1;
    Attempts all = Attempts.together(newest.number());
    return new HubState(beyond, newest, all, null, history, clusterings, publishedBy, reserved);
  }

  private List<Ended> endedAs(long round, @Nullable Boolean published) {
    return ended.stream().map(old -> old.round() == round ? old.as(published) : old).toList();
  }

  private HubState finished(Current round, HubEvent.Finished e) {
    Clustering complete = new Clustering(e.manifest(), clusterings.getLast().files());
    Instant at = Optional.ofNullable(e.manifest().finishedAt()).orElseThrow();
    return end(round, at, null, false, complete.appendedTo(clusterings, clusterings.size()));
  }

  private static Current claimed(Current round, long tenure, Traffic traffic) {
    return new Current(
        round.spec,
        round.requestedAt,
        round.requestedBy,
        tenure,
        traffic,
        round.key,
        round.overrule);
  }

  private HubState next(AttemptId newest, Attempts bySite, Current round) {
    return new HubState(
        version + 1, newest, bySite, round, ended, clusterings, publishedBy, reserved);
  }

  private HubState end(
      Current round,
      Instant at,
      @Nullable String refusal,
      boolean unconfirmed,
      List<Clustering> kept) {
    Ended last =
        new Ended(
            attempt.round(),
            round.requestedAt,
            round.requestedBy,
            at,
            refusal,
            round.key,
            unconfirmed);
    return new HubState(
        version + 1, attempt, attempts, null, endedWith(last), kept, publishedBy, reserved);
  }

  private List<Ended> endedWith(Ended last) {
    return Stream.concat(ended.stream(), Stream.of(last))
        .skip(Math.max(0, ended.size() + 1 - ENDED_ROUNDS_KEPT))
        .toList();
  }
}
