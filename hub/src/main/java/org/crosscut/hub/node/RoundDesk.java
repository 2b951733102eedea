package org.crosscut.hub.node;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.crosscut.base.Unavailable;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.Sha256;
import org.crosscut.hub.timeline.Timelines;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.control.Coordinator;
import org.crosscut.protocol.control.Ended;
import org.crosscut.protocol.control.HubEvent;
import org.crosscut.protocol.control.HubSite;
import org.crosscut.protocol.control.HubState;
import org.crosscut.protocol.control.Office;
import org.crosscut.protocol.members.Membership;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.http.ApiError;
import org.crosscut.site.http.CatchingUp;
import org.crosscut.site.http.MembersRoute;
import org.crosscut.site.node.Bulletin;
import org.crosscut.site.node.RoundState;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;

/**
 * Opens and cancels rounds, and says how they stand. Any voter may be asked; only the leader opens
 * one.
 */
final class RoundDesk {
  private static final String OPEN = "hub.open";

  /** A site that has just healed or elected a leader needs a moment to be heard again. */
  private static final Duration RECONNECTING = Duration.ofSeconds(3);

  /** A change of leader is no reason to turn a request away. */
  private static final Duration ELECTING = Duration.ofSeconds(7);

  private static final Answer NO_LEADER = new Answer(0, 503, "the hub has no leader");
  private static final String UNCONFIRMED =
      "round %s has stopped (%s). The whole hub was down or restored since it began, so only the banks can"
          + " tell whether it had been published; ask again once they are reachable";

  private static final String OFFERED =
      "round %s is published only if a bank has heard of its commit, and this hub reaches none; ask again once it does, or ask a standby that has taken over";
  private static final Duration LOOK = Duration.ofMillis(50);
  private static final Duration GLANCE = Duration.ofMillis(5);

  /** A bank logs a round within a round trip, unless it is electing. Clients wait 10 s. */
  private static final Duration HEARING = Duration.ofSeconds(5);

  private static final Duration OPEN_LIMIT = Duration.ofSeconds(8);

  /**
   * By then voters that reach each other have a leader or a verdict, unless the leader is beyond
   * its reach.
   */
  private static final long OUT_OF_TOUCH_MILLIS = 30_000;

  /** The reply to {@code GET /v1/rounds/{id}}. A round is published once every bank serves it. */
  record Standing(
      long id,
      String state,
      @Nullable String reason,
      @Nullable String stage,
      @Nullable Instant requestedAt,
      String requestedBy,
      @Nullable Instant endedAt,
      @Nullable Map<String, Timelines.Site> sites,
      @Nullable List<String> waitingFor) {
    static Standing of(Ended round) {
      String state = round.refusal() == null ? "published" : "refused";
      return new Standing(
          round.round(),
          state,
          round.reason(),
          null,
          round.requestedAt(),
          Objects.requireNonNullElse(round.requestedBy(), "unknown"),
          round.endedAt(),
          null,
          null);
    }

    Standing stillPublishing() {
      return running(id, "publishing", requestedAt, requestedBy);
    }

    static Standing running(long id, String stage, @Nullable Instant at, String by) {
      return new Standing(id, "running", null, stage, at, by, null, null, null);
    }

    Standing with(Timelines.View view) {
      return new Standing(
          id,
          state,
          reason,
          stage,
          requestedAt,
          requestedBy,
          endedAt,
          view.sites(),
          view.waitingFor());
    }
  }

  private record Ask(RoundRequest request, String by, @Nullable String key) {}

  private record Answer(long round, int status, String detail) {}

  private final Voter<HubState, HubEvent, Coordinator.Result> voter;
  private final NodeConfig config;
  private final Jury jury;

  RoundDesk(Voter<HubState, HubEvent, Coordinator.Result> voter, Jury jury) {
    this.jury = jury;
    this.voter = voter;
    this.config = voter.node().config();
    voter.node().rpc().handle(OPEN, (_, body) -> Json.write(answer(Json.read(body, Ask.class))));
  }

  /**
   * The new round's id, or that of the round which the same caller, request and key have opened,
   * once a bank has logged it. Throws {@link ApiError} or {@link Unavailable} with the cause.
   */
  long open(RoundRequest request, String by, @Nullable String key) {
    String digest =
        key == null ? null : Sha256.hexOf(Json.write(new Ask(request, by, key))).substring(0, 32);
    Ask ask = new Ask(request, by, digest);
    long deadlineNanos = System.nanoTime() + ELECTING.toNanos();
    Answer answer = askLeader(ask);
    while (answer.equals(NO_LEADER) && System.nanoTime() < deadlineNanos) {
      LockSupport.parkNanos(LOOK.toNanos());
      answer = askLeader(ask);
    }
    if (answer.round == 0) {
      throw new ApiError(answer.status, answer.detail);
    }
    deadlineNanos = System.nanoTime() + HEARING.toNanos();
    while (!shows(voter.served().orElseGet(voter::state), answer.round)) {
      HubState state = voter.state();
      Optional<String> refusal =
          state.isHeard(answer.round) ? Optional.empty() : refusal(state, answer.round);
      if (refusal.isPresent() || System.nanoTime() > deadlineNanos) {
        throw new ApiError(503, refusal.orElse(Ended.UNHEARD));
      }
      LockSupport.parkNanos(GLANCE.toNanos());
    }
    return answer.round;
  }

  private static boolean shows(HubState state, long round) {
    return round <= state.attempt().round() && state.isHeard(round);
  }

  private Optional<String> refusal(HubState state, long round) {
    return state.ended().stream()
        .filter(each -> each.round() == round)
        .findAny()
        .map(Ended::refusal)
        .or(() -> jury.verdict(round).map(HubEvent.Refused::reason));
  }

  private Answer askLeader(Ask ask) {
    if (voter.tenure().isPresent()) return answer(ask);
    String leader = voter.log().leader().orElse(null);
    if (leader == null) return NO_LEADER;
    try {
      byte[] reply = voter.node().rpc().call(leader, OPEN, Json.write(ask), OPEN_LIMIT).join();
      return Json.read(reply, Answer.class);
    } catch (CompletionException e) {
      throw new Unavailable("the hub's leader does not answer");
    }
  }

  /** The first of two such requests may take effect while the second is being refused. */
  private Answer answer(Ask ask) {
    return opened(ask)
        .orElseGet(() -> {
          Answer fresh = answerAfresh(ask);
          return fresh.round == 0 ? opened(ask).orElse(fresh) : fresh;
        });
  }

  private Optional<Answer> opened(Ask ask) {
    return opened(ask, voter.state());
  }

  private static Optional<Answer> opened(Ask ask, HubState state) {
    return Optional.ofNullable(ask.key).flatMap(state::roundOf).map(id -> new Answer(id, 202, ""));
  }

  private Answer answerAfresh(Ask ask) {
    Instant at = Instant.now();
    long deadlineNanos = System.nanoTime() + RECONNECTING.toNanos();
    while ((awaitsBanks() || awaitsLog(voter.state())) && System.nanoTime() < deadlineNanos) {
      LockSupport.parkNanos(LOOK.toNanos());
    }
    HubState state = voter.state();
    RoundSpec spec;
    try {
      spec =
          ask.request.spec(
              state.nextRound(), config, state.membersOr(Membership.configured(config.banks())));
    } catch (IllegalArgumentException e) {
      return new Answer(0, 400, String.valueOf(e.getMessage()));
    }
    var tenure = voter.tenure();
    Optional<Bulletin> told = voter.bulletin();
    if (tenure.isEmpty() || told.isEmpty()) {
      return NO_LEADER;
    }
    if (state.office().duty() == Office.Duty.STANDING_BY) {
      return new Answer(0, 503, "this hub stands by, and " + publisher(state) + " publishes");
    }
    if (awaitsLog(state)) {
      return new Answer(0, 503, "the hub has yet to log its last refusal; see its status");
    }
    // An offer cannot end while no bank is in reach.
    if (state.current() != null && !(state.offered().isPresent() && reachesNoBank())) {
      long running = state.attempt().round();
      return state.isHeard(running)
          ? new Answer(0, 409, "round " + running + " is running")
          : new Answer(0, 503, Ended.UNHEARD);
    }
    Optional<String> discord = MembersRoute.discord(voter);
    if (discord.isPresent()) {
      return new Answer(0, 503, discord.get());
    }
    List<Integer> unreachable = List.copyOf(told.get().health().unreachable());
    if (!unreachable.isEmpty()) {
      return new Answer(
          0,
          503,
          voter.node().keys().whyUnreachable(unreachable)
              + MembersRoute.impasse(voter).map(why -> "; " + why).orElse(""));
    }
    if (told.get().health().nextRound() != spec.round()) {
      return new Answer(0, 503, whyBehind(told.get().health().awaited()));
    }
    jury.beganAfter(state.attempt().round());
    String overrule = voter.log().lastOverrule().orElse(null);
    return opened(ask, state)
        .orElseGet(() ->
            log(
                new HubEvent.Requested(
                    spec.atLevel(tenure.get().commonLevel().level()),
                    at,
                    ask.by,
                    tenure.get().id(),
                    ask.key,
                    overrule)));
  }

  private String whyBehind(List<Integer> awaited) {
    List<String> names = awaited.stream().map(voter.node().consortium()::nameOf).toList();
    return "the hub has yet to catch up with the banks; see "
        + (names.isEmpty() ? "their status" : "the status of " + String.join(", ", names));
  }

  /** Whether the open round has been refused without a leader. A new one logs that at once. */
  private boolean awaitsLog(HubState state) {
    return state.open().isPresent() && jury.verdict(state.attempt().round()).isPresent();
  }

  private boolean awaitsBanks() {
    HubState state = voter.state();
    return state.current() == null
        && state.office().duty() != Office.Duty.STANDING_BY
        && (state.awaitsEnding()
            || voter
                .bulletin()
                .filter(told -> told.health().nextRound() != state.nextRound())
                .isPresent());
  }

  private static String publisher(HubState state) {
    return HubSite.of(state.epoch()).siteName();
  }

  /** Refuses the round, unless it has ended or is committed. Any voter's log takes the entry. */
  void cancel(long round, String by) {
    HubEvent event =
        new HubEvent.Refused(round, "cancelled by " + by, Instant.now(), !jury.followed(round));
    try {
      if (!takesEffect(event)) {
        throw new ApiError(409, "round " + round + " has ended, or is being published");
      }
    } catch (CompletionException e) {
      throw new Unavailable("the hub could not log the cancellation; it may yet take effect");
    }
  }

  private boolean takesEffect(HubEvent event) {
    return new ByteReader(voter.log().appendControl(RoundState.encode(event)).join()).readBoolean();
  }

  private Answer log(HubEvent.Requested event) {
    try {
      return takesEffect(event)
          ? new Answer(event.spec().round(), 202, "")
          : new Answer(0, 409, "round " + event.spec().round() + " is running");
    } catch (CompletionException e) {
      return new Answer(0, 503, "the hub could not log the round; it may yet begin");
    }
  }

  /** The rounds that the hub remembers, newest first. */
  List<Standing> rounds() {
    long toldVersion = voter.bulletin().map(Bulletin::version).orElse(0L);
    if (voter.tenure().isEmpty() && voter.served().isPresent()) {
      voter.tryToCatchUp();
    }
    HubState state = voter.served().orElseThrow(CatchingUp::new);
    // A voter that is left behind, as by a hung disk, would say "running" for good.
    boolean behind = toldVersion > state.version();
    boolean undecided = state.current() != null && jury.verdict(state.attempt().round()).isEmpty();
    boolean outOfTouch = jury.isCutOff() || voter.millisSinceLeader() > OUT_OF_TOUCH_MILLIS;
    if (behind || (undecided && outOfTouch)) {
      throw new CatchingUp();
    }
    Stream<Standing> current = Optional.ofNullable(state.current()).map(this::standing).stream();
    Stream<Ended> known = state.ended().reversed().stream().filter(round -> !round.forgotten());
    return Stream.concat(current, known.map(Standing::of))
        .filter(round -> state.isHeard(round.id))
        .map(round -> state.awaitsFigures(round.id) ? round.stillPublishing() : round)
        .toList();
  }

  /** Whether this voter may not have heard of the latest rounds. */
  boolean mayBeBehind() {
    return !voter.ready() || voter.bulletin().filter(told -> told.health().behind()).isPresent();
  }

  /** How the round with this id stands. */
  Standing round(String id) {
    boolean behind = !voter.ready();
    Optional<Standing> found =
        rounds().stream().filter(round -> Long.toString(round.id()).equals(id)).findFirst();
    if (found.isEmpty() && behind) {
      throw new CatchingUp();
    }
    HubState state = voter.state();
    if (found.isEmpty() && state.office().duty() == Office.Duty.STANDING_BY) {
      throw new ApiError(
          404,
          "this hub stands by, and cannot tell how round %s ended; ask %s"
              .formatted(id, publisher(state)));
    }
    if (found.isEmpty() && state.office().duty() == Office.Duty.TAKING_OVER) {
      throw new Unavailable(
          "this hub is taking over, and has yet to hear from every bank how round "
              + id
              + " ended");
    }
    if (state.offered().filter(offer -> Long.toString(offer.manifest().id()).equals(id)).isPresent()
        && reachesNoBank()) {
      throw new Unavailable(OFFERED.formatted(id));
    }
    if (found.isEmpty()
        && state.current() != null
        && Long.toString(state.attempt().round()).equals(id)) {
      throw new Unavailable(Ended.UNHEARD);
    }
    Optional<Ended> unconfirmed =
        voter.state().unconfirmed().filter(round -> Long.toString(round.round()).equals(id));
    if (found.isEmpty() && unconfirmed.isPresent()) {
      throw new Unavailable(UNCONFIRMED.formatted(id, unconfirmed.get().refusal()));
    }
    boolean forgotten =
        voter.state().ended().stream()
            .anyMatch(round -> round.forgotten() && Long.toString(round.round()).equals(id));
    if (found.isEmpty() && !forgotten && mayBeBehind()) {
      throw new CatchingUp();
    }
    return found.orElseThrow(
        () -> new ApiError(404, forgotten ? Ended.FORGOTTEN : "the hub remembers no round " + id));
  }

  private boolean reachesNoBank() {
    return voter
        .bulletin()
        .filter(
            told -> told.health().unreachable().size() == voter.node().consortium().peers().size())
        .isPresent();
  }

  private Standing standing(HubState.Current round) {
    long id = round.spec().round();
    Optional<HubEvent.Refused> verdict = jury.verdict(id);
    if (verdict.isPresent()) {
      return Standing.of(
          new Ended(
              id,
              round.requestedAt(),
              round.requestedBy(),
              verdict.get().at(),
              verdict.get().reason()));
    }
    String stage = voter.bulletin().map(told -> told.health().stage()).orElse("");
    return Standing.running(id, stage, round.requestedAt(), round.requestedBy());
  }
}
