package org.crosscut.site.node;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.crosscut.base.Aborted;
import org.crosscut.base.Background;
import org.crosscut.base.Refusal;
import org.crosscut.bsp.Team;
import org.crosscut.net.mesh.MeshTeam;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.RoundSpec;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's share of its site's computation. It holds only what can be computed again.
 *
 * @param <T> the computation of one round, which keeps finished stages between attempts
 */
public final class Worker<T> {
  static final String ASSIST = "site.assist";
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

  /** The leader's call to take a rank in a team. */
  record Assignment(long term, String team, List<String> nodes, RoundSpec spec) {}

  private final Node node;
  private final Function<RoundSpec, T> begin;
  private final BiConsumer<T, Team> assist;
  private long round;
  private @Nullable T computation;
  private CompletableFuture<String> calledOff = new CompletableFuture<>();
  private long term;
  private @Nullable Bulletin bulletin;
  private long bulletinMillis;

  public Worker(Node node, Function<RoundSpec, T> begin, BiConsumer<T, Team> assist) {
    this.node = node;
    this.begin = begin;
    this.assist = assist;
    node.rpc().handle(ASSIST, (_, body) -> accept(Json.read(body, Assignment.class)));
    if (!node.config().self().voter()) {
      node.rpc().handle(Bulletin.METHOD, (_, body) -> hear(body));
    }
  }

  /** The round's computation, begun if this is its first attempt here. */
  public synchronized T computation(RoundSpec spec) {
    if (computation == null || round != spec.round()) {
      node.enterRound();
      round = spec.round();
      computation = begin.apply(spec);
    }
    return computation;
  }

  private byte[] hear(byte[] body) {
    hear(Json.read(body, Bulletin.class));
    return new byte[0];
  }

  synchronized void hear(Bulletin heard) {
    if (heard.term() < term) {
      return;
    }
    if (heard.term() > term) {
      leaveTeam("the site has a new leader");
    }
    if (bulletin == null || !bulletin.down().equals(heard.down())) {
      node.failCallsTo(heard.down());
      node.mesh().warm(heard.up(node.config()));
    }
    term = heard.term();
    bulletin = heard;
    bulletinMillis = Node.monotonicMillis();
    if (computation != null && heard.over() >= round) {
      leaveTeam("the round is over");
      computation = null;
      node.leaveRound();
    }
  }

  /** The leader's newest bulletin, unless it is older than this. */
  synchronized Optional<Bulletin> bulletin(long mostAgeMillis) {
    return Optional.ofNullable(bulletin)
        .filter(_ -> Node.monotonicMillis() - bulletinMillis <= mostAgeMillis);
  }

  private byte[] accept(Assignment assignment) {
    // Joining may have to connect, which must not hold up the answers to bulletins.
    MeshTeam joined = node.mesh().join(assignment.team, assignment.nodes);
    synchronized (this) {
      CompletableFuture<String> ended = engage(assignment);
      ended.thenAccept(joined::abort);
      if (!ended.isDone()) {
        T work = computation(assignment.spec);
        Background.start("assist", () -> run(work, joined));
      }
    }
    return new byte[0];
  }

  /** Leaves any earlier team for this one. The result gives the reason to leave that in turn. */
  synchronized CompletableFuture<String> engage(Assignment assignment) {
    if (assignment.term < term) {
      return CompletableFuture.completedFuture("the assignment is from a deposed leader");
    }
    term = assignment.term;
    leaveTeam("a newer attempt has begun");
    computation(assignment.spec);
    calledOff = new CompletableFuture<>();
    return calledOff;
  }

  private void run(T work, MeshTeam joined) {
    try {
      assist.accept(work, joined);
    } catch (Aborted | Refusal e) {
      // Rank 0 meets a refusal too, and reports it.
      LOG.info("left the team: {}", e.getMessage());
      if (e instanceof Aborted) {
        joined.abort(node.config().name() + " stopped");
      }
    } catch (RuntimeException | Error e) {
      LOG.error("the computation failed", e);
      joined.abort(node.config().name() + " failed with " + e.getClass().getSimpleName());
    } finally {
      joined.close();
    }
  }

  private void leaveTeam(String reason) {
    calledOff.complete(reason);
  }
}
