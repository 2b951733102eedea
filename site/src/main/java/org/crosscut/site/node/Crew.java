package org.crosscut.site.node;

import java.time.Duration;
import java.util.List;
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
  private final List<Mate> mates;
  private final BooleanSupplier unrivalled;
  private final Tally tally;
  private @Nullable Bulletin told;
  private long toldVersion = -1;
  private long toldSinceMillis;

  private static final class Mate {
    final String name;
    @Nullable Bulletin sent;
    long sentMillis;
    boolean waiting;
    int failures;
    long version;
    @Nullable Long ticket;

    /** Whether the next bulletin is the first that can give it a lease, and so cannot wait. */
    boolean leaseDue;

    /** Any lease that it holds began before this. An earlier leader may have given it one. */
    long answeredMillis = Node.monotonicMillis();

    Mate(String name) {
      this.name = name;
    }
  }

  /** {@code unrivalled} says whether it is certain that no later leader has been elected yet. */
  Crew(Node node, BooleanSupplier unrivalled, Tally tally, Runnable wake) {
    this.node = node;
    this.unrivalled = unrivalled;
    this.wake = wake;
    this.tally = tally;
    this.roll = new Roll(node, wake);
    this.mates =
        node.config().voters().stream()
            .filter(member -> !member.name().equals(node.config().name()))
            .map(member -> new Mate(member.name()))
            .toList();
  }

  Roll roll() {
    return roll;
  }

  synchronized void announce(Bulletin bulletin, Silence silence, long nowMillis) {
    told = bulletin;
    if (bulletin.version() != toldVersion) {
      toldVersion = bulletin.version();
      toldSinceMillis = Node.monotonicMillis();
    }
    for (Mate mate : mates) {
      boolean news = !bulletin.equals(mate.sent) || mate.failures == 1 || mate.leaseDue;
      if (!mate.waiting && (news || nowMillis - mate.sentMillis >= BULLETIN_MILLIS)) {
        mate.sent = bulletin;
        mate.sentMillis = nowMillis;
        mate.waiting = true;
        mate.leaseDue = false;
        var _ = send(mate, bulletin, silence).whenComplete((reply, _) -> answered(mate, reply));
      }
    }
    roll.poll(bulletin.term(), bulletin.over());
  }

  private CompletableFuture<byte[]> send(Mate mate, Bulletin bulletin, Silence silence) {
    Bulletin.Sent sent =
        new Bulletin.Sent(
            bulletin,
            unrivalled.getAsBoolean() ? mate.ticket : null,
            tally.count(Node.monotonicMillis()),
            silence);
    return node.rpc().call(mate.name, Bulletin.METHOD, Json.write(sent), ANSWER_LIMIT);
  }

  private synchronized void answered(Mate mate, byte @Nullable [] reply) {
    mate.waiting = false;
    if (reply == null) {
      mate.failures++;
    } else {
      mate.leaseDue = mate.ticket == null || mate.failures > 0;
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
    voter.answeredMillis = Node.monotonicMillis();
    voter.ticket = answer.ticket();
    if (answer.version() != voter.version || voter.leaseDue) {
      voter.version = answer.version();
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

  /**
   * The newest version of the state that every voter either serves or knows itself to lack. One
   * that is slow or silent is waited for only until its lease from before that version has run out.
   */
  synchronized long sharedVersion(long nowMillis) {
    long served =
        mates.stream()
            .filter(mate -> nowMillis - mate.answeredMillis <= Lease.MILLIS)
            .mapToLong(mate -> mate.version)
            .min()
            .orElse(Long.MAX_VALUE);
    return nowMillis - toldSinceMillis > Lease.MILLIS ? Math.max(served, toldVersion) : served;
  }
}
