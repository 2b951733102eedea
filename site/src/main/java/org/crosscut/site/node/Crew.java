package org.crosscut.site.node;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.ByteCounts;
import org.crosscut.site.NodeConfig.Member;
import org.jspecify.annotations.Nullable;

/** The leader's touch with its site's other nodes: it sends them bulletins and sees who answers. */
final class Crew {
  private static final long BULLETIN_MILLIS = 250;

  /** A node this slow to answer is left behind, though it may only be paused. */
  private static final Duration ANSWER_LIMIT = Duration.ofMillis(3000);

  /** A node this slow to answer is neither given new work nor waited for. */
  private static final long PROMPT_MILLIS = 1000;

  /** One broken connection is not yet a death. */
  private static final int FAILURES_WHEN_DOWN = 2;

  private final Node node;
  private final Runnable wake;
  private final List<Mate> mates;
  private ByteCounts standbyBytes;

  private static final class Mate {
    final Member member;
    @Nullable Bulletin sent;
    long sentMillis;
    boolean waiting;
    boolean answered;
    int failures;
    long version;

    Mate(Member member) {
      this.member = member;
    }

    boolean down() {
      return failures >= FAILURES_WHEN_DOWN;
    }

    boolean hoped(long nowMillis) {
      return !down() && !(waiting && nowMillis - sentMillis > PROMPT_MILLIS);
    }
  }

  Crew(Node node, Runnable wake) {
    this.node = node;
    this.wake = wake;
    this.standbyBytes = ByteCounts.of(node.config().banks().size() + 1, _ -> 0, _ -> 0);
    this.mates =
        node.config().members().stream()
            .filter(member -> !member.name().equals(node.config().name()))
            .map(Mate::new)
            .toList();
  }

  synchronized void announce(Bulletin bulletin, long nowMillis) {
    for (Mate mate : mates) {
      boolean news = !bulletin.equals(mate.sent) || mate.failures == 1;
      if (!mate.waiting && (news || nowMillis - mate.sentMillis >= BULLETIN_MILLIS)) {
        mate.sent = bulletin;
        mate.sentMillis = nowMillis;
        mate.waiting = true;
        node.rpc()
            .call(mate.member.name(), Bulletin.METHOD, Json.write(bulletin), ANSWER_LIMIT)
            .whenComplete((reply, _) -> answered(mate, reply));
      }
    }
  }

  private synchronized void answered(Mate mate, byte @Nullable [] reply) {
    mate.waiting = false;
    if (reply == null) {
      boolean timedOut = Node.monotonicMillis() - mate.sentMillis >= ANSWER_LIMIT.toMillis();
      mate.failures = timedOut || mate.failures > 0 ? FAILURES_WHEN_DOWN : 1;
    } else {
      mate.failures = 0;
      mate.answered = true;
      if (reply.length > 0) {
        record(mate, Json.read(reply, Bulletin.Answer.class));
      }
    }
    notifyAll();
  }

  private void record(Mate voter, Bulletin.Answer answer) {
    standbyBytes = standbyBytes.plus(answer.bytes());
    if (answer.version() != voter.version) {
      voter.version = answer.version();
      wake.run();
    }
  }

  /** What the other voters' gateways have counted in this tenure. */
  synchronized ByteCounts standbyBytes() {
    return standbyBytes;
  }

  synchronized List<String> down() {
    return mates.stream()
        .filter(mate -> mate.down() || !mate.answered)
        .map(mate -> mate.member.name())
        .toList();
  }

  /** The newest version of the state that every prompt voter has applied. */
  synchronized long sharedVersion(long nowMillis) {
    return mates.stream()
        .filter(mate -> mate.member.voter() && mate.hoped(nowMillis))
        .mapToLong(mate -> mate.version)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** This node and up to {@code size - 1} prompt others, in the configured order. */
  synchronized List<String> pick(int size) throws InterruptedException {
    // A new leader has yet to hear from anyone.
    while (mates.stream()
        .anyMatch(mate -> !mate.answered && mate.hoped(Node.monotonicMillis()) && mate.waiting)) {
      wait(BULLETIN_MILLIS);
    }
    long now = Node.monotonicMillis();
    Stream<String> others =
        mates.stream()
            .filter(mate -> mate.answered && mate.failures == 0 && mate.hoped(now))
            .map(mate -> mate.member.name());
    return Stream.concat(Stream.of(node.config().name()), others).limit(size).toList();
  }
}
