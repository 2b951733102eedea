package org.crosscut.site.node;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.Silence;
import org.crosscut.protocol.control.Tally;
import org.crosscut.site.NodeConfig.Member;
import org.jspecify.annotations.Nullable;

/** The leader's touch with its site's other nodes: it sends them bulletins and sees who answers. */
final class Crew {
  private static final long BULLETIN_MILLIS = 250;

  /** Repeats to workers are spread out, or a few hundred of them would take the leader's core. */
  private static final long MILLIS_A_WORKER = 25;

  private static final long SLOWEST_BULLETIN_MILLIS = 1000;

  /** A node this slow to answer is left behind, though it may only be paused. */
  private static final Duration ANSWER_LIMIT = Duration.ofMillis(3000);

  /** A node this slow to answer is given no new work. */
  private static final long PROMPT_MILLIS = 1000;

  /** One broken connection is not yet a death. */
  private static final int FAILURES_WHEN_DOWN = 2;

  private final Node node;
  private final Runnable wake;
  private final List<Mate> mates;
  private final BooleanSupplier unrivalled;
  private final Tally tally;
  private @Nullable Bulletin told;
  private long toldVersion = -1;
  private long toldSinceMillis;
  private List<String> picked = List.of();

  private static final class Mate {
    final Member member;
    @Nullable Bulletin sent;
    long sentMillis;
    boolean waiting;
    boolean answered;
    int failures;
    long version;
    boolean catchingUp;
    boolean prepared;
    long unfitInRound = -1;
    @Nullable Long ticket;

    /** Whether the next bulletin is the first that can give it a lease, and so cannot wait. */
    boolean leaseDue;

    /** Any lease that it holds began before this. An earlier leader may have given it one. */
    long answeredMillis = Node.monotonicMillis();

    Mate(Member member) {
      this.member = member;
    }

    /** Whether it is worth waiting for its answer before leaving it out of a team. */
    boolean undecided(long nowMillis) {
      return (!answered || catchingUp) && waiting && hoped(nowMillis);
    }

    boolean down() {
      return failures >= FAILURES_WHEN_DOWN;
    }

    boolean prompt(long nowMillis) {
      return answered && failures == 0 && hoped(nowMillis);
    }

    boolean hoped(long nowMillis) {
      return !down() && !(waiting && nowMillis - sentMillis > PROMPT_MILLIS);
    }
  }

  /** {@code unrivalled} says whether it is certain that no later leader has been elected yet. */
  Crew(Node node, BooleanSupplier unrivalled, Tally tally, Runnable wake) {
    this.node = node;
    this.unrivalled = unrivalled;
    this.wake = wake;
    this.tally = tally;
    this.mates =
        node.config().members().stream()
            .filter(member -> !member.name().equals(node.config().name()))
            .map(Mate::new)
            .toList();
  }

  synchronized void announce(Bulletin bulletin, Silence silence, long nowMillis) {
    told = bulletin;
    if (bulletin.version() != toldVersion) {
      toldVersion = bulletin.version();
      toldSinceMillis = Node.monotonicMillis();
    }
    for (Mate mate : mates) {
      boolean news = !bulletin.equals(mate.sent) || mate.failures == 1 || mate.leaseDue;
      if (!mate.waiting && (news || nowMillis - mate.sentMillis >= repeatMillis(mate))) {
        mate.sent = bulletin;
        mate.sentMillis = nowMillis;
        mate.waiting = true;
        mate.leaseDue = false;
        send(mate, bulletin, silence).whenComplete((reply, _) -> answered(mate, reply));
      }
    }
  }

  private long repeatMillis(Mate mate) {
    return mate.member.voter()
        ? BULLETIN_MILLIS
        : Math.clamp(MILLIS_A_WORKER * mates.size(), BULLETIN_MILLIS, SLOWEST_BULLETIN_MILLIS);
  }

  private CompletableFuture<byte[]> send(Mate mate, Bulletin bulletin, Silence silence) {
    String name = mate.member.name();
    if (!mate.member.voter()) {
      return node.rpc().call(name, Bulletin.METHOD, Json.write(bulletin), ANSWER_LIMIT);
    }
    boolean chosen = chosen().contains(mate.member);
    // Before it answers, or another that comes first in the list could be chosen as well.
    mate.prepared |= chosen;
    Bulletin.Sent sent =
        new Bulletin.Sent(
            bulletin,
            chosen,
            unrivalled.getAsBoolean() ? mate.ticket : null,
            tally.count(Node.monotonicMillis()),
            silence);
    return node.rpc().call(name, Bulletin.VOTER_METHOD, Json.write(sent), ANSWER_LIMIT);
  }

  private synchronized void answered(Mate mate, byte @Nullable [] reply) {
    mate.waiting = false;
    if (reply == null) {
      boolean timedOut = Node.monotonicMillis() - mate.sentMillis >= ANSWER_LIMIT.toMillis();
      mate.failures = timedOut || mate.failures > 0 ? FAILURES_WHEN_DOWN : 1;
    } else {
      mate.leaseDue = mate.member.voter() && (!mate.answered || mate.failures > 0);
      mate.failures = 0;
      mate.answered = true;
      if (reply.length > 0) {
        record(mate, Json.read(reply, Bulletin.Answer.class));
      }
    }
    if (mate.member.voter() && !Objects.equals(mate.sent, told)) {
      // News came while this call was under way, and a publication may be waiting for it.
      wake.run();
    }
    notifyAll();
  }

  private void record(Mate voter, Bulletin.Answer answer) {
    tally.learn(answer.count(), Node.monotonicMillis());
    voter.answeredMillis = Node.monotonicMillis();
    voter.ticket = answer.ticket();
    voter.catchingUp = answer.catchingUp();
    voter.prepared = answer.prepared();
    if (answer.version() != voter.version || voter.leaseDue) {
      voter.version = answer.version();
      wake.run();
    }
  }

  synchronized List<String> down() {
    return mates.stream()
        .filter(mate -> mate.down() || !mate.answered)
        .map(mate -> mate.member.name())
        .toList();
  }

  /**
   * The newest version of the state that every voter either serves or knows itself to lack. One
   * that is slow or silent is waited for only until its lease from before that version has run out.
   */
  synchronized long sharedVersion(long nowMillis) {
    long served =
        mates.stream()
            .filter(mate -> mate.member.voter() && nowMillis - mate.answeredMillis <= Lease.MILLIS)
            .mapToLong(mate -> mate.version)
            .min()
            .orElse(Long.MAX_VALUE);
    return nowMillis - toldSinceMillis > Lease.MILLIS ? Math.max(served, toldVersion) : served;
  }

  /** A team of nodes that are prompt and have caught up, by rank. */
  synchronized List<String> pick(int usefulWorkers, long round) throws InterruptedException {
    while (mates.stream().anyMatch(mate -> mate.undecided(Node.monotonicMillis()))) {
      wait(BULLETIN_MILLIS);
    }
    long now = Node.monotonicMillis();
    List<Member> fit =
        members(mate -> mate.prompt(now) && !mate.catchingUp && mate.unfitInRound != round);
    picked = node.lineup().team(fit, prepared(), usefulWorkers);
    return picked;
  }

  synchronized List<String> picked() {
    return picked;
  }

  /** Leaves the node out of this round's later teams. */
  synchronized void passOver(String name, long round) {
    mates.stream()
        .filter(mate -> mate.member.name().equals(name))
        .forEach(mate -> mate.unfitInRound = round);
  }

  /** Followers that should prepare to compute. That costs memory, so a slow one keeps its place. */
  private List<Member> chosen() {
    // One that has yet to answer may be prepared already.
    return mates.stream().anyMatch(mate -> mate.member.voter() && !mate.answered && !mate.down())
        ? List.of()
        : node.lineup().choose(members(mate -> mate.answered && !mate.down()), prepared());
  }

  private List<Member> prepared() {
    Stream<Member> self = node.computes() ? Stream.of(node.config().self()) : Stream.empty();
    return Stream.concat(self, members(mate -> mate.prepared).stream()).toList();
  }

  private List<Member> members(Predicate<Mate> wanted) {
    return mates.stream().filter(wanted).map(mate -> mate.member).toList();
  }
}
