package org.crosscut.bank.node;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.crosscut.base.Unavailable;
import org.crosscut.net.raft.ReplicatedLog;
import org.crosscut.net.raft.VoterSet;
import org.crosscut.net.socket.Threads;
import org.crosscut.protocol.Json;
import org.crosscut.site.node.Node;

/**
 * The {@link Origin}s of a bank's voters. Every acknowledged entry is on a majority of them, so a
 * copied folder is harmless while every majority has one that is vouched for. A {@code bank.origin}
 * call replies with an {@code Answer} as JSON.
 */
final class Origins {
  private static final String METHOD = "bank.origin";

  /** Short, since the next voter may be moved as soon as this one is ready. */
  private static final Duration REST = Duration.ofSeconds(5);

  private static final Duration SHARE_EVERY = Duration.ofSeconds(1);
  private static final Duration LOOK = Duration.ofMillis(50);

  private static final Duration CALL_LIMIT = Duration.ofSeconds(2);

  /** {@code vouches} is whether the voter leads, and has logged whatever doubt there was. */
  private record Answer(Origin.Standing standing, long age, boolean vouches) {}

  /**
   * An age that a majority have had on their disks, as had every other voter that was in reach.
   *
   * @param voters the number of their set. A voter that was added since may be younger.
   */
  record Shared(long voters, long age) {
    /** A lower age would hide a rollback, so a new set counts only once it has reached this one. */
    Shared after(Shared polled) {
      return polled.age >= age ? polled : this;
    }
  }

  private final Node node;
  private final Origin own;
  private final ReplicatedLog log;
  private final BooleanSupplier vouches;
  private volatile Shared shared = new Shared(0, 0);

  Origins(Node node, Origin own, ReplicatedLog log, BooleanSupplier vouches) {
    this.node = node;
    this.own = own;
    this.log = log;
    this.vouches = vouches;
  }

  void start() {
    node.rpc().handle(METHOD, (_, _) -> Json.write(answer()));
    node.own(Threads.repeat("origin", () -> own.standing().vouched() ? REST : LOOK, this::look));
    node.repeat("origin-share", SHARE_EVERY, this::shareAge);
  }

  Shared shared() {
    return shared;
  }

  /** It fails unless they make a majority with this voter. */
  long highestAgeOfOthers() {
    List<String> others =
        node.voterSet().counted().stream()
            .filter(voter -> !voter.equals(node.config().name()))
            .toList();
    LongSummaryStatistics ages = ages(others);
    if (!isMajority(ages.getCount() + 1))
      throw new Unavailable("too few voters have told their ages");
    return ages.getMax();
  }

  /** So a disk that is replaced takes no age with it, and a rollback of all shows. */
  private void shareAge() {
    if (!log.caughtUp()) return;
    VoterSet voters = node.voterSet();
    LongSummaryStatistics ages = ages(voters.counted());
    own.reach(ages.getMax());
    if (ages.getCount() <= voters.counted().size() / 2) return;
    shared = shared.after(new Shared(voters.number(), ages.getMin()));
  }

  private LongSummaryStatistics ages(Collection<String> voters) {
    return poll(voters, _ -> false).stream().mapToLong(Answer::age).summaryStatistics();
  }

  private boolean isMajority(long voters) {
    return voters > node.voterSet().counted().size() / 2;
  }

  /**
   * A copy that the log may have gone on from. What a crash left is none, if the folder that last
   * spoke to the hub is here and no older than it was then. It waits for voters, though not for
   * long.
   *
   * @param witnessedAge that of the hub's watermark, if it has one that can be read
   */
  Optional<String> unvouchedCopy(Optional<Long> witnessedAge) {
    List<Answer> heard = poll(node.voterSet().counted(), this::isMostlyVouched);
    boolean isNewest =
        witnessedAge.filter(told -> heard.stream().anyMatch(each -> each.age >= told)).isPresent();
    return isMostlyVouched(heard)
        ? Optional.empty()
        : anyCopy(heard.stream().filter(each -> !isNewest || !each.standing.isWreck()).toList());
  }

  /** The answers of all voters that give one, or the first that suffice. */
  private List<Answer> poll(Collection<String> voters, Predicate<List<Answer>> suffice) {
    List<Answer> heard = new CopyOnWriteArrayList<>();
    CompletableFuture<Boolean> enough = new CompletableFuture<>();
    CompletableFuture<?>[] calls =
        voters.stream()
            .map(voter ->
                ask(voter)
                    .thenAccept(answer -> {
                      heard.add(answer);
                      if (suffice.test(heard)) enough.complete(true);
                    }))
            .toArray(CompletableFuture[]::new);
    var _ = CompletableFuture.allOf(calls).whenComplete((_, _) -> enough.complete(true));
    enough.join();
    return List.copyOf(heard);
  }

  private boolean isMostlyVouched(List<Answer> heard) {
    long vouched = heard.stream().filter(answer -> answer.standing.vouched()).count();
    return !isMajority(node.voterSet().counted().size() - vouched);
  }

  private static Optional<String> anyCopy(List<Answer> heard) {
    return heard.stream()
        .map(answer -> answer.standing.copy())
        .filter(Objects::nonNull)
        .findFirst();
  }

  private Answer answer() {
    return new Answer(own.standing(), own.age(), vouches.getAsBoolean());
  }

  private CompletableFuture<Answer> ask(String voter) {
    return voter.equals(node.config().name())
        ? CompletableFuture.completedFuture(answer())
        : node.rpc()
            .call(voter, METHOD, new byte[0], CALL_LIMIT)
            .thenApply(reply -> Json.read(reply, Answer.class));
  }

  /** Only a doubt needs the hub, since a leader logs none before it has heard from there. */
  private void look() {
    if (own.standing().vouched() || !log.caughtUp()) return;
    List<Answer> heard = poll(node.voterSet().counted(), this::isMostlyVouched);
    boolean noCopies = heard.size() == node.voterSet().counted().size() && anyCopy(heard).isEmpty();
    if (noCopies || isMostlyVouched(heard) || heard.stream().anyMatch(Answer::vouches)) own.vouch();
  }
}
