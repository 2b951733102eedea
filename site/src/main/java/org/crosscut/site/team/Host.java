package org.crosscut.site.team;

import java.util.Objects;
import java.util.Optional;
import org.crosscut.net.mesh.Headway;
import org.crosscut.net.mesh.Seat;
import org.jspecify.annotations.Nullable;

/** What the {@link Supervisor} knows of one seat. */
final class Host {
  final Seat seat;
  final Pulse pulse;
  final Crawl crawl = new Crawl();
  @Nullable Standing standing;
  @Nullable Ending ending;

  /** Its last trouble, when that was, and its {@link #progress} then. */
  Trouble trouble = Trouble.NONE;

  long troubledMillis = Long.MIN_VALUE / 2;
  long troubledProgress;

  private final long restarts;
  private long messages;
  private long soundMillis;

  Host(Seat seat, Pulse pulse, long nowMillis) {
    this.seat = seat;
    this.pulse = pulse;
    this.restarts = pulse.restarts();
    this.soundMillis = nowMillis;
  }

  /** Returns whether the seat has sent or received anything since it last spoke. */
  boolean hear(Standing now, long nowMillis) {
    if (now.demand() != null) crawl.hear(now.demand(), nowMillis);
    long before = messages;
    standing = now;
    messages = now.headway().messages();
    return messages != before;
  }

  /** To be called at each step. */
  void watch(long nowMillis) {
    if (done() || motion().sound()) soundMillis = nowMillis;
  }

  Motion motion() {
    return standing == null ? Motion.STUCK : standing.motion();
  }

  /** For how long it has neither moved nor waited for another rank or site. */
  long stillMillis(long nowMillis) {
    return done() || motion().sound() ? 0 : nowMillis - soundMillis;
  }

  /** What keeps it still, for an operator. */
  String complaint(long nowMillis) {
    return "%s %s for %d s".formatted(node(), motion().complaint, stillMillis(nowMillis) / 1000);
  }

  void suffer(Trouble present, long nowMillis) {
    trouble = present;
    troubledMillis = nowMillis;
    troubledProgress = progress();
  }

  boolean done() {
    return ending != null && ending.kind() == Ending.Kind.DONE;
  }

  /** Why the seat is of no more use, if so. */
  @Nullable Ending loss(long nowMillis) {
    if (ending != null && !done()) return ending;
    if (pulse.lost(nowMillis)) return Ending.of(Ending.Kind.FAILED, node() + " does not answer");
    return pulse.restarts() == restarts
        ? null
        : Ending.of(Ending.Kind.FAILED, node() + " has started again");
  }

  /** A finished seat is ahead of any that is not. */
  long progress() {
    return done() ? Long.MAX_VALUE : messages;
  }

  Headway.@Nullable Wait awaited() {
    return standing == null || done() ? null : standing.headway().awaited();
  }

  /** Whether nothing but a message can move it on. */
  boolean idle() {
    return done() || (standing != null && !standing.atWork());
  }

  boolean awaitsSite() {
    return !done() && standing != null && standing.awaitsSite();
  }

  boolean awaits(int rank) {
    return awaited() != null && Objects.requireNonNull(awaited()).rank() == rank;
  }

  boolean hasSent(Host receiver, Headway.Wait wait) {
    return standing != null && standing.headway().hasSent(receiver.seat.rank(), wait);
  }

  /** Whether its rank may need more memory than its node has. */
  boolean tight() {
    return standing != null && standing.tight() && ending == null;
  }

  Optional<String> stage() {
    return Optional.ofNullable(standing).map(Standing::stage);
  }

  long absentMillis() {
    return standing == null || done() ? 0 : standing.absentMillis();
  }

  String node() {
    return seat.node();
  }
}
