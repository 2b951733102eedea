package org.crosscut.bank.node;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.crosscut.net.raft.ReplicatedLog;
import org.crosscut.protocol.Json;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.node.Node;

/**
 * The {@link Origin}s of a bank's voters. Every acknowledged entry is on a majority of them, so a
 * copied folder is harmless while a majority are vouched for. A {@code bank.origin} call replies
 * with an {@code Answer} as JSON.
 */
final class Origins {
  private static final String METHOD = "bank.origin";
  private static final Duration LOOK = Duration.ofMillis(500);
  private static final Duration CALL_LIMIT = Duration.ofSeconds(2);

  /** {@code vouches} is whether the voter leads, and has logged whatever doubt there was. */
  private record Answer(Origin.Standing standing, boolean vouches) {}

  private final Node node;
  private final Origin own;
  private final ReplicatedLog log;
  private final BooleanSupplier vouches;

  Origins(Node node, Origin own, ReplicatedLog log, BooleanSupplier vouches) {
    this.node = node;
    this.own = own;
    this.log = log;
    this.vouches = vouches;
  }

  void start() {
    node.rpc().handle(METHOD, (_, _) -> Json.write(answer()));
    node.repeat("origin", LOOK, this::look);
  }

  /** A copy that the log may have gone on from. It waits for voters, though not for long. */
  Optional<Origin.Copy> unvouchedCopy() {
    List<Origin.Standing> heard = new CopyOnWriteArrayList<>();
    CompletableFuture<Boolean> harmless = new CompletableFuture<>();
    List<Member> voters = node.config().voters();
    CompletableFuture<?>[] calls =
        voters.stream()
            .map(voter ->
                ask(voter.name())
                    .thenAccept(answer -> {
                      heard.add(answer.standing);
                      if (heard.stream().filter(Origin.Standing::vouched).count()
                          > voters.size() / 2) {
                        harmless.complete(true);
                      }
                    }))
            .toArray(CompletableFuture[]::new);
    var _ = CompletableFuture.allOf(calls).whenComplete((_, _) -> harmless.complete(false));
    return harmless.join()
        ? Optional.empty()
        : heard.stream().map(Origin.Standing::copy).filter(Objects::nonNull).findFirst();
  }

  private Answer answer() {
    return new Answer(own.standing(), vouches.getAsBoolean());
  }

  private CompletableFuture<Answer> ask(String voter) {
    return voter.equals(node.config().name())
        ? CompletableFuture.completedFuture(answer())
        : node.rpc()
            .call(voter, METHOD, new byte[0], CALL_LIMIT)
            .thenApply(reply -> Json.read(reply, Answer.class));
  }

  private void look() {
    if (!own.standing().vouched() && log.caughtUp()) {
      log.leader()
          .filter(leader -> ask(leader).handle((said, _) -> said != null && said.vouches).join())
          .ifPresent(_ -> own.vouch());
    }
  }
}
