package org.crosscut.site.node;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.Silence;
import org.crosscut.protocol.control.Tally;
import org.jspecify.annotations.Nullable;

/**
 * The leader's touch with its site's other nodes. It sends the voters bulletins, which renew their
 * leases, and has the {@link Roll} call all that may compute.
 */
final class Crew {
  private static final long BULLETIN_MILLIS = 250;
  private static final Duration ANSWER_LIMIT = Duration.ofMillis(3000);

  private final Node node;
  private final Runnable wake;
  private final Roll roll;
  private final Leases leases;
  private final Map<String, Mate> mates = new LinkedHashMap<>();
  private final BooleanSupplier unrivalled;
  private final Tally tally;
  private @Nullable Bulletin told;

  private static final class Mate {
    final String name;
    @Nullable Bulletin sent;
    long sentMillis;
    boolean waiting;
    int failures;

    /** Whether the next bulletin is the first that can give it a lease, and so cannot wait. */
    boolean leaseDue;

    Mate(String name) {
      this.name = name;
    }
  }

  /** {@code unrivalled} says whether it is certain that no later leader has been elected yet. */
  Crew(
      Node node,
      List<String> leaseHolders,
      BooleanSupplier unrivalled,
      Tally tally,
      Runnable wake) {
    this.node = node;
    this.unrivalled = unrivalled;
    this.wake = wake;
    this.tally = tally;
    this.roll = new Roll(node, wake);
    this.leases = new Leases(leaseHolders, Node.monotonicMillis());
  }

  Roll roll() {
    return roll;
  }

  synchronized void announce(Bulletin bulletin, Silence silence, boolean sending, long nowMillis) {
    told = bulletin;
    leases.telling(bulletin.version(), Node.monotonicMillis());
    List<String> others = node.voterSet().allBut(node.config().name());
    mates.keySet().retainAll(others);
    for (String name : others) {
      Mate mate = mates.computeIfAbsent(name, Mate::new);
      boolean news = !bulletin.equals(mate.sent) || mate.failures == 1 || mate.leaseDue;
      if (!mate.waiting && (news || nowMillis - mate.sentMillis >= BULLETIN_MILLIS)) {
        mate.sent = bulletin;
        mate.sentMillis = nowMillis;
        mate.waiting = true;
        mate.leaseDue = false;
        var _ = send(mate, bulletin, silence).whenComplete((reply, _) -> answered(mate, reply));
      }
    }
    roll.poll(bulletin.term(), bulletin.over(), sending);
  }

  private CompletableFuture<byte[]> send(Mate mate, Bulletin bulletin, Silence silence) {
    Bulletin.Sent sent =
        new Bulletin.Sent(
            bulletin,
            unrivalled.getAsBoolean() ? leases.ticket(mate.name) : null,
            tally.count(Node.monotonicMillis()),
            silence,
            node.lastRefusal().get());
    return node.rpc().call(mate.name, Bulletin.METHOD, Json.write(sent), ANSWER_LIMIT);
  }

  private synchronized void answered(Mate mate, byte @Nullable [] reply) {
    mate.waiting = false;
    if (reply == null) {
      mate.failures++;
    } else {
      mate.leaseDue = leases.ticket(mate.name) == null || mate.failures > 0;
      mate.failures = 0;
      record(mate, Json.read(reply, Bulletin.Answer.class));
    }
    if (!Objects.equals(mate.sent, told)) {
      // News came while this call was under way, and a publication may be waiting for it.
      wake.run();
    }
  }

  private void record(Mate voter, Bulletin.Answer answer) {
    tally.learn(answer.count(), Node.monotonicMillis());
    if (leases.answered(voter.name, answer.version(), answer.ticket(), Node.monotonicMillis())
        || voter.leaseDue) {
      wake.run();
    }
  }

  List<String> down() {
    return roll.down();
  }

  /** The nodes of the newest team, by rank. */
  List<String> picked() {
    return roll.lastTeam();
  }

  synchronized long sharedVersion(long nowMillis) {
    return leases.sharedVersion(nowMillis);
  }
}
