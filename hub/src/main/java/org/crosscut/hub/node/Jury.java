package org.crosscut.hub.node;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.hub.node.Juror.Open;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.Manifest;
import org.crosscut.protocol.control.HubEvent;
import org.crosscut.protocol.control.HubEvent.Refused;
import org.crosscut.protocol.control.HubState;
import org.crosscut.protocol.control.Timing;
import org.crosscut.site.node.Node;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;

/**
 * Lets the hub refuse a round in time while it cannot write its log. No leader proposes to publish
 * without the consent of a majority of {@link Juror}s. So once a majority support a refusal, it can
 * be told, and whoever can next write will log it. Jurors that may have forgotten a refusal do not
 * consent, and if too few are left the leader refuses the round.
 *
 * <pre>
 * hub.consent    Open as JSON       replies yes or no
 * hub.clear      Open as JSON       the same, and binds nobody
 * hub.followed   Open as JSON       replies whether voters have run ever since it was opened
 * hub.present    anything           replies whether it has caught up
 * hub.refuse     Refused as JSON    the same
 * hub.orphaned   empty              replies whether it finds the round overdue, with no leader
 * </pre>
 */
final class Jury {
  private static final String CONSENT = "hub.consent";
  private static final String CLEAR = "hub.clear";
  private static final String FOLLOWED = "hub.followed";
  private static final String PRESENT = "hub.present";
  private static final String REFUSE = "hub.refuse";
  private static final String ORPHANED = "hub.orphaned";

  private static final Duration LOOK = Duration.ofMillis(200);
  private static final Duration CALL_LIMIT = Duration.ofSeconds(2);

  private static final Duration WRITE_EVERY = Duration.ofMillis(300);

  private static final String LAPSED =
      "most of the hub's voters were down until it was overdue, and may have refused it before";

  /** A log that works has taken the refusal by then. */
  private static final long LOGGING_MILLIS = 400;

  /** With no leader nobody listens, so a bank gets a little more time. */
  private static final long UNWATCHED_OUTAGE_MILLIS = Timing.OUTAGE_MILLIS + 500;

  /** Voters that catch up together need a moment to learn which rounds they are unsure of. */
  private static final int MOST_REASSURANCES = 10;

  private record Proposed(Refused refusal, long atMillis) {}

  private final Voter<HubState, ?, ?> voter;
  private final Juror juror;
  private volatile @Nullable Proposed proposed;
  private volatile @Nullable Refused verdict;
  private volatile boolean cutOff;
  private int failedReassurances;

  Jury(Voter<HubState, ?, ?> voter, Juror juror) {
    this.voter = voter;
    this.juror = juror;
    serve(CONSENT, body -> juror.consent(Json.read(body, Open.class)));
    serve(CLEAR, body -> juror.isClear(Json.read(body, Open.class)));
    serve(FOLLOWED, body -> juror.followed(Json.read(body, Open.class).id()));
    serve(PRESENT, _ -> voter.served().isPresent());
    serve(REFUSE, body -> juror.refuse(Json.read(body, Refused.class)));
    serve(ORPHANED, _ -> orphaned().isPresent());
    voter.node().repeat("jury", LOOK, this::look);
    voter.node().repeat("jury-diary", WRITE_EVERY, () -> juror.write(voter.silence()));
  }

  /** Completes with whether the leader may propose the event. */
  CompletableFuture<Boolean> allows(HubEvent event) {
    if (event instanceof HubEvent.Offered(HubEvent.Published commit)) {
      return allows(commit);
    }
    if (event instanceof HubEvent.Published published) {
      Manifest manifest = published.clustering().manifest();
      return poll(CONSENT, Json.write(new Open(manifest.id(), manifest.requestedAt())));
    }
    if (event instanceof Refused refusal
        && (proposed == null || proposed.refusal.round() != refusal.round())) {
      proposed = new Proposed(refusal, Node.monotonicMillis());
    }
    return CompletableFuture.completedFuture(true);
  }

  /** The round's refusal, if that is certain although it may not be logged. */
  Optional<Refused> verdict(long round) {
    return Optional.ofNullable(verdict).filter(refusal -> refusal.round() == round);
  }

  /**
   * Whether the other voters may have gone on without this one, for about as long as a stale mark
   * may take.
   */
  boolean isCutOff() {
    return cutOff && voter.millisSinceLeader() > Timing.UNREACHABLE_MILLIS;
  }

  /** It goes on polling after a verdict, which also reminds a voter that has been started again. */
  private void look() {
    Optional<HubState> served = voter.served();
    if (served.map(HubState::current).isPresent()
        && voter.millisSinceLeader() > Timing.UNREACHABLE_MILLIS) {
      var _ = poll(PRESENT, new byte[0]).thenAccept(majority -> cutOff = !majority);
    }
    served.ifPresent(state -> juror.beganAfter(state.attempt().round()));
    served.flatMap(HubState::open).map(Open::of).ifPresent(this::settleDoubt);
    served
        .flatMap(HubState::open)
        .flatMap(round -> motion(round.spec().round()))
        .ifPresent(refusal -> {
          var _ =
              poll(REFUSE, Json.write(refusal))
                  .thenAccept(carried -> {
                    if (carried) verdict = refusal;
                  });
        });
  }

  /**
   * One that is unsure is reassured by a majority that are clear. If a majority answer and too few
   * of them are clear, no publication would get consent.
   */
  private void settleDoubt(Open round) {
    byte[] asked = Json.write(round);
    if (!juror.followed(round.id())) {
      var _ =
          poll(FOLLOWED, asked, _ -> true)
              .thenAccept(followed -> {
                if (followed) juror.takeOver(round.id());
              });
    }
    if (juror.isUnsure(round)) {
      if (poll(CLEAR, asked).join()) {
        juror.reassure(round);
      } else if (poll(PRESENT, asked).join() && ++failedReassurances >= MOST_REASSURANCES) {
        juror.refuse(new Refused(round.id(), LAPSED, Instant.now()));
      }
    }
  }

  /** Says that no round after this one had been opened when this process began. */
  void beganAfter(long round) {
    juror.beganAfter(round);
  }

  /** Whether the hub cannot have been restored since the round was opened. */
  boolean followed(long round) {
    return juror.followed(round);
  }

  private Optional<Refused> motion(long round) {
    return juror
        .refusal(round)
        .or(() ->
            Optional.ofNullable(proposed)
                .filter(last -> Node.monotonicMillis() - last.atMillis >= LOGGING_MILLIS)
                .map(Proposed::refusal)
                .filter(refusal -> refusal.round() == round))
        // A voter that is only cut off from its own site must not end the round.
        .or(() ->
            orphaned()
                .filter(_ -> poll(ORPHANED, new byte[0]).join())
                .map(reason -> new Refused(round, reason, Instant.now())));
  }

  /** Why the round is overdue, if no leader is there to say so. */
  private Optional<String> orphaned() {
    return voter
        .silenceWithoutLeader()
        .filter(silence ->
            silence.millisBySite().values().stream().anyMatch(ms -> ms > UNWATCHED_OUTAGE_MILLIS))
        .map(_ -> "the hub cannot reach its banks without a leader: " + voter.log().status());
  }

  private void serve(String method, Predicate<byte[]> vote) {
    voter
        .node()
        .rpc()
        .handle(method, (_, body) -> new ByteWriter().writeBoolean(vote.test(body)).toArray());
  }

  /** Completes as soon as a majority have said yes, or else when all have had their time. */
  private CompletableFuture<Boolean> poll(String method, byte[] body) {
    return poll(method, body, voter.node().voterSet()::isQuorum);
  }

  private CompletableFuture<Boolean> poll(
      String method, byte[] body, Predicate<Set<String>> enough) {
    CompletableFuture<Boolean> carried = new CompletableFuture<>();
    Set<String> ayes = ConcurrentHashMap.newKeySet();
    CompletableFuture<?>[] votes =
        voter.node().voterSet().counted().stream()
            .map(other ->
                voter
                    .node()
                    .rpc()
                    .call(other, method, body, CALL_LIMIT)
                    .thenAccept(vote -> {
                      if (new ByteReader(vote).readBoolean()
                          && ayes.add(other)
                          && enough.test(ayes)) {
                        carried.complete(true);
                      }
                    }))
            .toArray(CompletableFuture[]::new);
    var _ = CompletableFuture.allOf(votes).whenComplete((_, _) -> carried.complete(false));
    return carried;
  }
}
