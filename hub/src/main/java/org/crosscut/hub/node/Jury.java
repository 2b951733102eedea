package org.crosscut.hub.node;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.HubEvent;
import org.crosscut.protocol.control.HubEvent.Refused;
import org.crosscut.protocol.control.HubState;
import org.crosscut.protocol.control.Timing;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.node.Node;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;

/**
 * Lets the hub refuse a round in time while it cannot write its log. No leader proposes to publish
 * without the consent of a majority of {@link Juror}s. So once a majority support a refusal, it can
 * be told, and whoever can next write will log it. Jurors have only their memory.
 *
 * <pre>
 * hub.consent    round:u64          replies yes or no
 * hub.refuse     Refused as JSON    the same
 * hub.orphaned   empty              replies whether it finds the round overdue, with no leader
 * </pre>
 */
final class Jury {
  private static final String CONSENT = "hub.consent";
  private static final String REFUSE = "hub.refuse";
  private static final String ORPHANED = "hub.orphaned";

  private static final Duration LOOK = Duration.ofMillis(200);
  private static final Duration CALL_LIMIT = Duration.ofSeconds(2);

  /** A log that works has taken the refusal by then. */
  private static final long LOGGING_MILLIS = 400;

  /** With no leader nobody listens, so a bank gets a little more time. */
  private static final long UNWATCHED_OUTAGE_MILLIS = Timing.OUTAGE_MILLIS + 500;

  private record Proposed(Refused refusal, long atMillis) {}

  private final Voter<HubState, ?, ?> voter;
  private final NodeConfig config;
  private final Juror juror;
  private volatile @Nullable Proposed proposed;
  private volatile @Nullable Refused verdict;

  Jury(Voter<HubState, ?, ?> voter, Juror juror) {
    this.voter = voter;
    this.config = voter.node().config();
    this.juror = juror;
    serve(CONSENT, body -> juror.consent(new ByteReader(body).readLong()));
    serve(REFUSE, body -> juror.refuse(Json.read(body, Refused.class)));
    serve(ORPHANED, _ -> orphaned().isPresent());
    voter.node().repeat("jury", LOOK, this::look);
  }

  /** Completes with whether the leader may propose the event. */
  CompletableFuture<Boolean> allows(HubEvent event) {
    if (event instanceof HubEvent.Published published) {
      long round = published.clustering().attempt().round();
      return poll(CONSENT, new ByteWriter().writeLong(round).toArray());
    }
    if (event instanceof Refused refusal) proposed = new Proposed(refusal, Node.monotonicMillis());
    return CompletableFuture.completedFuture(true);
  }

  /** The round's refusal, if that is certain although it may not be logged. */
  Optional<Refused> verdict(long round) {
    return Optional.ofNullable(verdict).filter(refusal -> refusal.round() == round);
  }

  /** It goes on polling after a verdict, which also reminds a voter that has been started again. */
  private void look() {
    Optional<HubState> served = voter.served();
    served.ifPresent(state -> juror.beganAfter(state.attempt().round()));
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
    CompletableFuture<Boolean> carried = new CompletableFuture<>();
    AtomicInteger lacking = new AtomicInteger(config.voters().size() / 2 + 1);
    CompletableFuture<?>[] votes =
        config.voters().stream()
            .map(other ->
                voter
                    .node()
                    .rpc()
                    .call(other.name(), method, body, CALL_LIMIT)
                    .thenAccept(vote -> {
                      if (new ByteReader(vote).readBoolean() && lacking.decrementAndGet() == 0) {
                        carried.complete(true);
                      }
                    }))
            .toArray(CompletableFuture[]::new);
    var _ = CompletableFuture.allOf(votes).whenComplete((_, _) -> carried.complete(false));
    return carried;
  }
}
