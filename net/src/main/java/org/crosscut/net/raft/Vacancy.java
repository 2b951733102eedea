package org.crosscut.net.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds out why a site has no leader. An empty {@code raft.obstacle} call replies with what keeps
 * the callee from helping to elect one, as text, or with nothing.
 */
final class Vacancy {
  static final Duration ASK_EVERY = Duration.ofMillis(500);

  private static final String METHOD = "raft.obstacle";

  private final LogConfig config;
  private final Peers peers;
  private final Voter voter;
  private volatile List<String> obstacles = List.of();

  Vacancy(LogConfig config, Peers peers, Voter voter) {
    this.config = config;
    this.peers = peers;
    this.voter = voter;
    peers.serve(METHOD, (_, _) -> obstacle().orElse("").getBytes(UTF_8));
  }

  /** Asks every voter, unless there is a leader. */
  void ask() {
    obstacles =
        leader().isPresent()
            ? List.of()
            : config.voters().stream().map(this::ask).toList().stream()
                .map(CompletableFuture::join)
                .filter(answer -> !answer.isEmpty())
                .toList();
  }

  /** The state, followed by each voter's obstacle as last heard. */
  String explain(String state) {
    return Stream.concat(Stream.of(state), obstacles.stream()).collect(Collectors.joining("; "));
  }

  private CompletableFuture<String> ask(String other) {
    return peers
        .call(other, METHOD, Peers.EMPTY, config.electionTimeout())
        .thenApply(reply -> new String(reply, UTF_8))
        .exceptionally(_ -> other + " does not answer");
  }

  private Optional<String> leader() {
    return Optional.ofNullable(voter.replica()).flatMap(Replica::leader);
  }

  private Optional<String> obstacle() {
    return voter.disk().trouble().or(() -> state().map(state -> config.self() + ": " + state));
  }

  private Optional<String> state() {
    Replica replica = voter.replica();
    if (replica == null) return Optional.of(voter.waitingFor());
    return replica.whole()
        ? replica.leader().map(name -> "its leader is " + name)
        : Optional.of("it lacks entries that another voter has, so only that one can lead");
  }
}
