package org.crosscut.protocol.control;

import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.crosscut.protocol.Manifest;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.control.Office.Duty;
import org.crosscut.protocol.members.Membership;
import org.jspecify.annotations.Nullable;

/**
 * The hub's replicated state. A round goes through these steps, and any other event is ignored:
 *
 * <pre>
 * none      → open       Requested, with the next round's number, if this hub publishes
 * open      → open       Retried, with the next attempt's number
 * open      → offered    Offered, with the newest attempt's number
 * open      → committed  Published, likewise, in older logs
 * offered   → committed  Confirmed
 * open      → none       Refused
 * committed → none       Finished
 * any       → the same   Spending, Heard, Mustered, Bequeathed, GivenUp, GroupsSettled
 * any       → none       CaughtUp, from this version; a round that it forgot leaves the stale mark
 * any       → none       NewEpoch, for a later epoch
 * none      → none       Adopted, for a newer clustering; TookOver, in the epoch that it claims
 * none      → none       Dropped, for the newest clustering; Keyed
 * none      → none       Seated, with more changes; so a round has the members throughout
 * </pre>
 *
 * @param attempt the newest attempt at any round
 * @param attempts each site's at that round, by its place in it
 * @param current the round that is open, offered or committed
 * @param ended the latest rounds that are over, oldest first
 * @param publishedBy the attempts that made the newest clustering
 * @param members absent until they first change
 * @param unheardFrom the first round that this hub has opened and no bank is known to have logged,
 *     or 0
 */
public record HubState(
    long version,
    AttemptId attempt,
    Attempts attempts,
    @Nullable Current current,
    List<Ended> ended,
    List<Clustering> clusterings,
    Attempts publishedBy,
    Reserved reserved,
    Office office,
    @Nullable Membership members,
    long unheardFrom)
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
          Reserved.NONE,
          Office.FIRST,
          null,
          0);

  /** Checkpoints from when sites only ever began together do not list their attempts. */
  public HubState {

    attempts = Objects.requireNonNullElse(attempts, Attempts.together(attempt.number()));
    publishedBy = Objects.requireNonNullElse(publishedBy, Attempts.behind(clusterings));
    reserved = Objects.requireNonNullElse(reserved, Reserved.NONE);
    office = Objects.requireNonNullElse(office, Office.FIRST);
  }

  /** That of a hub with an empty log. */
  public static HubState empty(HubSite hub) {
    Office office = hub == HubSite.HUB ? Office.FIRST : Office.FIRST.in(0, Duty.STANDING_BY);
    return new HubState(
        0,
        EMPTY.attempt,
        EMPTY.attempts,
        null,
        List.of(),
        List.of(),
        EMPTY.publishedBy,
        Reserved.NONE,
        office,
        null,
        0);
  }

  /**
   * A round in progress.
   *
   * @param tenure the one that may compute the hub's attempt
   * @param traffic as last logged, for a later tenure to count on from
   * @param overrule the log's latest when the round was opened
   * @param offer what it has committed, while no bank is known to serve that
   */
  public record Current(
      RoundSpec spec,
      Instant requestedAt,
      String requestedBy,
      long tenure,
      Traffic traffic,
      @Nullable String key,
      @Nullable String overrule,
      HubEvent.@Nullable Published offer) {
    private Current with(long claimedBy, Traffic counted, HubEvent.@Nullable Published offered) {
      return new Current(
          spec, requestedAt, requestedBy, claimedBy, counted, key, overrule, offered);
    }
  }

  /** The round that a request with this key opened, if it is remembered. */
  public Optional<Long> roundOf(String key) {
    return current != null && key.equals(current.key)
        ? Optional.of(attempt.round())
        : ended.stream().filter(round -> key.equals(round.key())).map(Ended::round).findFirst();
  }

  /** The round that has been neither offered, committed nor refused. */
  public Optional<Current> open() {
    return Optional.ofNullable(current)
        .filter(round -> round.offer == null && !latestAttempt().equals(attempt));
  }

  /** The clustering that this hub has committed, and that no bank is known to serve yet. */
  public Optional<Clustering> offered() {
    return Optional.ofNullable(current).map(Current::offer).map(HubEvent.Published::clustering);
  }

  /** The newest that the banks are to serve. */
  Optional<Clustering> committed() {
    return offered().or(this::latest);
  }

  Attempts committedBy() {
    return offered().isPresent() ? attempts : publishedBy;
  }

  /**
   * Whether clients may be told of the round. A number that no bank has logged could be given out
   * again by a hub that has lost its data.
   */
  public boolean isHeard(long round) {
    return unheardFrom == 0 || round < unheardFrom;
  }

  /** The number that the next round gets. */
  public long nextRound() {
    return attempt.round() + 1;
  }

  @Override
  public long epoch() {
    return office.epoch();
  }

  @Override
  public Membership membersOr(Membership configured) {
    return Objects.requireNonNullElse(members, configured);
  }

  @Override
  public Set<String> files() {
    Set<String> files = new HashSet<>(SiteState.super.files());
    offered().ifPresent(offer -> offer.files().names().forEach(files::add));
    return files;
  }

  /** The newest attempt of the site with this place in the newest round. */
  AttemptId attemptAt(int site) {
    return new AttemptId(attempt.round(), attempts.at(site));
  }

  /** The attempt that went into the {@link #committed} clustering, by a site's place in that. */
  AttemptId publishedAt(int site) {
    return new AttemptId(
        committed().map(c -> c.manifest().id()).orElse(0L), committedBy().at(site));
  }

  @Override
  public long newestRoundOver() {
    return attempt.round() - (current == null ? 0 : 1);
  }

  /** Whether it has yet to learn from the banks how its newest round ended. */
  public boolean awaitsEnding() {
    return current == null && !ended.isEmpty() && ended.getLast().forgotten();
  }

  /** Whether the other hub may still be waiting for banks to serve this round. */
  public boolean awaitsFigures(long round) {
    return !office.publishes() && Held.by(this).equals(new Held(round, false));
  }

  /** Whether it ran its newest round itself, and has all that came of it. */
  boolean sawLastEnding() {
    if (ended.isEmpty()) return true;
    Ended last = ended.getLast();
    return last.requestedBy() != null
        && !last.forgotten()
        && (last.refusal() != null || last.round() == latestAttempt().round());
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

  /** The same, or whether that may be so because it has that publication only from the banks. */
  boolean mayHaveRefused() {
    return refusedSincePublication()
        || (!ended.isEmpty()
            && ended.getLast().requestedBy() == null
            && ended.getLast().round() == latestAttempt().round());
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
    return switch (event) {
      case HubEvent.Heard e -> heard(e.round());
      case HubEvent.Mustered(Muster muster) ->
          isNews(muster) ? in(office.with(muster.after(office.muster()))) : this;
      case HubEvent.Bequeathed e ->
          e.changes() == changes() ? in(office.bequeathing(e.heir())) : this;
      case HubEvent.GivenUp e -> in(office.givingUp(e.banks()));
      case HubEvent.GroupsSettled e -> {
        List<Clustering> kept = Clustering.settling(clusterings, e.round(), e.groups());
        yield kept.equals(clusterings) ? this : holding(kept, publishedBy);
      }
      case HubEvent.CaughtUp e -> e.from() == version ? caughtUp(e) : this;
      case HubEvent.NewEpoch e -> e.epoch() > epoch() ? newEpoch(e) : this;
      default -> round == null ? betweenRounds(event) : during(round, event);
    };
  }

  private HubState betweenRounds(HubEvent event) {
    return switch (event) {
      case HubEvent.Requested e
          when office.publishes()
              && e.spec().round() == nextRound()
              && (members == null || members.numbers().equals(e.spec().numbers())) ->
          next(
                  new AttemptId(e.spec().round(), 1),
                  Attempts.together(1),
                  new Current(
                      e.spec(),
                      e.at(),
                      e.by(),
                      e.tenure(),
                      Traffic.NONE,
                      e.key(),
                      e.overrule(),
                      null))
              .withUnheardFrom(unheardFrom == 0 ? e.spec().round() : unheardFrom);
      case HubEvent.Adopted e
          when Held.of(e.clustering().manifest()).compareTo(Held.by(this)) > 0 ->
          adopted(e).heard(e.clustering().manifest().id());
      case HubEvent.Keyed e -> idle(version, attempt, Endings.keyed(ended, e.keys()), office);
      case HubEvent.Dropped e when e.round() == latestAttempt().round() -> dropped();
      case HubEvent.TookOver e when e.epoch() == epoch() && office.duty() == Duty.TAKING_OVER ->
          tookOver(e).heard(e.skipped());
      case HubEvent.Seated(Membership next, var taken)
          when members == null || next.changes() > members.changes() ->
          new HubState(
              version + 1,
              attempt,
              attempts,
              null,
              ended,
              clusterings,
              publishedBy,
              reserved,
              office.taking(taken),
              next,
              unheardFrom);
      default -> this;
    };
  }

  private HubState during(Current round, HubEvent event) {
    boolean open = open().isPresent();
    HubEvent.Published offer = round.offer;
    return switch (event) {
      case HubEvent.Retried e when open && e.attempt().equals(attempt.next()) -> retried(round, e);
      case HubEvent.Published e when open && e.clustering().attempt().equals(attempt) ->
          published(round, e).heard(attempt.round());
      case HubEvent.Offered(HubEvent.Published e)
          when open && e.clustering().attempt().equals(attempt) ->
          next(attempt, attempts, round.with(round.tenure, e.traffic(), e)).heard(attempt.round());
      case HubEvent.Confirmed e when offer != null && e.round() == attempt.round() ->
          published(round, offer);
      case HubEvent.Spending e when e.round() == attempt.round() -> {
        Reserved more = reserved.with(e.round(), e.process(), e.bytes(), e.vertices());
        yield new HubState(
            version,
            attempt,
            attempts,
            round,
            ended,
            clusterings,
            publishedBy,
            more,
            office,
            members,
            unheardFrom);
      }
      case HubEvent.Refused e when open && e.round() == attempt.round() ->
          end(round, e.at(), e.reason(), e.unconfirmed(), clusterings);
      case HubEvent.Finished e
          when !open && offer == null && e.manifest().id() == attempt.round() ->
          finished(round, e);
      default -> this;
    };
  }

  private HubState heard(long round) {
    return isHeard(round) ? this : withUnheardFrom(round >= attempt.round() ? 0 : round + 1);
  }

  private boolean isNews(Muster muster) {
    return muster.epoch() == epoch()
        && muster.changes() == changes()
        && (muster.heir() != null || !muster.isLike(office.muster()));
  }

  private int changes() {
    return members == null ? 0 : members.changes();
  }

  private HubState in(Office held) {
    return noting(held, unheardFrom);
  }

  private HubState withUnheardFrom(long round) {
    return noting(office, round);
  }

  /** No bank goes by these, so the version stays. */
  private HubState noting(Office held, long round) {
    return new HubState(
        version,
        attempt,
        attempts,
        current,
        ended,
        clusterings,
        publishedBy,
        reserved,
        held,
        members,
        round);
  }

  private HubState retried(Current round, HubEvent.Retried e) {
    int number = e.attempt().number();
    Attempts later =
        e.alone() == null ? Attempts.together(number) : attempts.with(e.alone(), number);
    long tenure = later.at(round.spec.hub()) == number ? e.tenure() : round.tenure;
    return next(e.attempt(), later, round.with(tenure, e.traffic(), null));
  }

  private HubState published(Current round, HubEvent.Published e) {
    Current committed = round.with(round.tenure, e.traffic(), null);
    List<Clustering> kept = e.clustering().appendedTo(clusterings, e.kept());
    return new HubState(
        version + 1,
        attempt,
        attempts,
        committed,
        ended,
        kept,
        attempts,
        reserved,
        office,
        members,
        unheardFrom);
  }

  private HubState finished(Current round, HubEvent.Finished e) {
    Clustering complete = new Clustering(e.manifest(), clusterings.getLast().files());
    Instant at = Optional.ofNullable(e.manifest().finishedAt()).orElseThrow();
    return end(round, at, null, false, complete.appendedTo(clusterings, clusterings.size()));
  }

  private HubState caughtUp(HubEvent.CaughtUp e) {
    String ending =
        e.published() == null ? Ended.FORGOTTEN : e.published() ? null : Ended.BROKEN_OFF;
    String refusal = e.attempt().round() == attempt.round() ? ending : Ended.FORGOTTEN;
    List<Ended> known = brokenOff(e.at(), refusal, false);
    AttemptId newest = e.attempt().isAfter(attempt) ? e.attempt() : attempt;
    List<Ended> history =
        newest.round() == attempt.round()
            ? Endings.told(known, round -> round == e.attempt().round(), e.published())
            : Endings.with(known, Ended.heardOf(newest.round(), ending));
    boolean wasOld = e.version() > version || newest.isAfter(attempt);
    return idle(
        Math.max(version, e.version()), newest, history, wasOld ? office.with(null) : office);
  }

  /** Only the banks can tell whether one of them took up an offer. */
  private HubState newEpoch(HubEvent.NewEpoch e) {
    List<Ended> known = brokenOff(e.at(), Ended.TAKEN_OVER, !e.followed() || offered().isPresent());
    Duty duty = e.own() ? Duty.TAKING_OVER : Duty.STANDING_BY;
    return idle(version, attempt, known, office.in(e.epoch(), duty));
  }

  /** All banks are fenced, so no round after the newest clustering's can be published any more. */
  private HubState tookOver(HubEvent.TookOver e) {
    long published = latestAttempt().round();

    long first = Math.max(published + 1, Objects.requireNonNullElse(e.witnessed(), 0L));
    List<Ended> known = Endings.told(ended, round -> round >= first && round != e.doubted(), false);
    if (e.joined() > published) {
      String ending = e.joined() == e.doubted() ? Ended.FORGOTTEN : Ended.TAKEN_OVER;
      known = Endings.withUnknown(known, Ended.heardOf(e.joined(), ending));
    }
    known = Endings.withUnknown(known, Ended.heardOf(e.skipped(), Ended.SKIPPED));
    return idle(version, new AttemptId(e.skipped(), 0), known, office.in(epoch(), Duty.PUBLISHING));
  }

  private HubState adopted(HubEvent.Adopted e) {
    Manifest manifest = e.clustering().manifest();
    long id = manifest.id();
    Stored files =
        id == latestAttempt().round() ? clusterings.getLast().files() : e.clustering().files();
    List<Clustering> kept = new Clustering(manifest, files).appendedTo(clusterings, e.kept());
    Ended last = Endings.find(ended, id).orElse(Ended.heardOf(id, null)).publishing(manifest);
    return idle(version, e.clustering().attempt(), Endings.with(ended, last), office)
        .holding(kept, e.by());
  }

  private HubState dropped() {
    List<Clustering> kept = List.copyOf(clusterings.subList(0, clusterings.size() - 1));
    return idle(version, attempt, ended, office).holding(kept, Attempts.behind(kept));
  }

  private HubState holding(List<Clustering> kept, Attempts by) {
    return new HubState(
        version,
        attempt,
        attempts,
        current,
        ended,
        kept,
        by,
        reserved,
        office,
        members,
        unheardFrom);
  }

  /** The rounds that are over, with any that is in progress: refused, unless it is committed. */
  private List<Ended> brokenOff(Instant at, @Nullable String refusal, boolean unconfirmed) {
    if (current == null) return ended;
    boolean committed = latestAttempt().equals(attempt);
    return end(current, at, committed ? null : refusal, unconfirmed && !committed, clusterings)
        .ended;
  }

  /** The state after that version, with no round in progress, and at least at that attempt. */
  private HubState idle(long after, AttemptId known, List<Ended> history, Office held) {
    AttemptId newest = known.isAfter(attempt) ? known : attempt;
    Attempts all = Attempts.together(newest.number());
    return new HubState(
        after + 1,
        newest,
        all,
        null,
        history,
        clusterings,
        publishedBy,
        reserved,
        held,
        members,
        unheardFrom);
  }

  private HubState next(AttemptId newest, Attempts bySite, Current round) {
    return new HubState(
        version + 1,
        newest,
        bySite,
        round,
        ended,
        clusterings,
        publishedBy,
        reserved,
        office,
        members,
        unheardFrom);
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
    List<Ended> history = Endings.with(ended, last);
    return new HubState(
        version + 1,
        attempt,
        attempts,
        null,
        history,
        kept,
        publishedBy,
        reserved,
        office,
        members,
        unheardFrom);
  }
}
