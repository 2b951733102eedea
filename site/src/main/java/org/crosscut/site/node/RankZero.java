package org.crosscut.site.node;

import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.crosscut.base.Aborted;
import org.crosscut.base.Background;
import org.crosscut.base.Progress;
import org.crosscut.base.Refusal;
import org.crosscut.base.Unavailable;
import org.crosscut.bsp.Team;
import org.crosscut.net.mesh.MeshTeam;
import org.crosscut.net.rpc.RpcException;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.Json;
import org.crosscut.site.node.Worker.Assignment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs rank 0 of an attempt, at the leader or at the follower that the {@link Lineup} puts in its
 * place. Every voter has what rank 0 needs, but for the gateway, which a {@link CourierRelay} lends
 * it.
 */
final class RankZero<R> {
  private static final Logger LOG = LoggerFactory.getLogger(RankZero.class);
  private static final String LEAD = "site.lead";

  /**
   * The leader's call to be rank 0.
   *
   * @param version of the leader's state, which has the round's cut and the previous clustering
   */
  record Orders(Assignment assignment, long version, long heapBytes) {}

  /** The captain's own node has failed it, as with a full disk. Another may do better. */
  static final class Unfit extends RuntimeException {
    private static final long serialVersionUID = 1;

    Unfit(String reason, Throwable cause) {
      super(reason, cause);
    }
  }

  private final Voter<?, ?, R> voter;
  private final Node node;
  private final Worker<?> worker;

  RankZero(Voter<?, ?, R> voter, Node node, Worker<?> worker) {
    this.voter = voter;
    this.node = node;
    this.worker = worker;
  }

  void listen() {
    node.rpc().handle(LEAD, (leader, body) -> standIn(leader, Json.read(body, Orders.class)));
  }

  /**
   * At the leader: has the orders carried out, and waits for the result.
   *
   * @throws Refusal if no attempt can succeed
   * @throws Unfit if this captain cannot
   * @throws Aborted on any other failure
   */
  R run(Orders orders, Courier courier, Progress progress, CompletableFuture<String> calledOff) {
    String first = orders.assignment.nodes().getFirst();
    return first.equals(node.config().name())
        ? lead(orders, courier, progress, calledOff)
        : delegate(first, orders, calledOff);
  }

  private R delegate(String follower, Orders orders, CompletableFuture<String> calledOff) {
    CompletableFuture<byte[]> call =
        node.rpc().call(follower, LEAD, Json.write(orders), CourierRelay.NO_LIMIT);
    calledOff.thenRun(() -> call.cancel(false));
    try {
      return Json.read(call.join(), voter.role().resultType());
    } catch (CancellationException e) {
      throw new Aborted(calledOff.join(), e);
    } catch (CompletionException e) {
      String reason = String.valueOf(Objects.requireNonNull(e.getCause()).getMessage());
      String type = e.getCause() instanceof RpcException thrown ? thrown.remoteType() : "";
      if (type.equals(Refusal.class.getSimpleName())) {
        throw new Refusal(reason);
      }
      throw type.equals(Unfit.class.getSimpleName())
          ? new Unfit(reason, e)
          : new Aborted(reason, e);
    }
  }

  private byte[] standIn(String leader, Orders orders)
      throws InterruptedException, ExecutionException {
    CompletableFuture<String> calledOff = worker.engage(orders.assignment);
    CourierRelay relay = new CourierRelay(node.rpc(), leader, orders.assignment.team(), calledOff);
    FutureTask<R> result = new FutureTask<>(() -> lead(orders, relay, relay, calledOff));
    Background.start("captain", result);
    return Json.write(result.get());
  }

  private R lead(
      Orders orders, Courier courier, Progress progress, CompletableFuture<String> calledOff) {
    Assignment assignment = orders.assignment;
    String name = node.config().name();
    Heap.reserve(orders.heapBytes);
    try {
      if (assignment.nodes().size() == 1) {
        return compute(orders, Team.SOLO, courier, progress);
      }
      try (MeshTeam team = node.mesh().join(assignment.team(), assignment.nodes())) {
        calledOff.thenAccept(team::abort);
        try {
          return compute(orders, team, courier, progress);
        } catch (RuntimeException | Error e) {
          team.abort("the attempt has ended");
          throw e;
        }
      }
    } catch (Aborted | Refusal e) {
      throw e;
    } catch (Unavailable e) {
      throw new Unfit(String.valueOf(e.getMessage()), e);
    } catch (OutOfMemoryError e) {
      LOG.error("team {} ran out of memory", assignment.team(), e);
      throw new Refusal(name + " ran out of memory; add memory or workers");
    } catch (RuntimeException | Error e) {
      // The message stays in this site's log: it might quote an account or an amount.
      LOG.error("team {} failed", assignment.team(), e);
      throw new Unfit(name + " failed with " + e.getClass().getSimpleName(), e);
    }
  }

  private R compute(Orders orders, Team team, Courier courier, Progress progress) {
    if (voter.state().version() < orders.version) {
      voter.log().awaitCurrent();
    }
    return voter.lead(orders.assignment.spec(), team, courier, progress);
  }
}
