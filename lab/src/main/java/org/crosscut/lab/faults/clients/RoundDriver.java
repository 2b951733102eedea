package org.crosscut.lab.faults.clients;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.export.Export;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.lab.faults.history.Call;
import org.crosscut.lab.faults.history.History;
import org.crosscut.lab.faults.history.HistoryWriter;
import org.crosscut.lab.faults.history.Plan;

/** An operator who asks for one round after another, and exports each that is published. */
final class RoundDriver {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration GAP = Duration.ofMillis(500);

  /** Sites keep only a few clusterings, so rounds must not outrun their export. */
  private static final int MOST_UNEXPORTED = 2;

  private final ClusterClient cluster;
  private final Plan plan;
  private final HistoryWriter history;
  private final LinkCount link;
  private final Reporter reporter;
  private final Queue<Integer> unexported = new ConcurrentLinkedQueue<>();
  private volatile boolean closing;
  private volatile boolean abandoned;
  private volatile boolean asking = true;
  private volatile int ended;
  private final List<Integer> published = new CopyOnWriteArrayList<>();

  RoundDriver(ClusterClient cluster, Plan plan, HistoryWriter history, Reporter reporter) {
    this.cluster = cluster;
    this.plan = plan;
    this.history = history;
    link = new LinkCount(cluster, history);
    this.reporter = reporter;
  }

  int published() {
    return published.size();
  }

  /** The published round that came {@code back} before the newest, or 0 if there is none. */
  int recent(int back) {
    int index = published.size() - 1 - back;
    return index < 0 ? 0 : published.get(index);
  }

  /** The newest round that was seen published or refused, or 0. */
  int ended() {
    return ended;
  }

  /** Ends with the first published round that is asked for from now on. */
  void close() {
    closing = true;
  }

  void abandon() {
    abandoned = true;
  }

  /**
   * Follows rounds by number, since one may begin although its request got no reply. A number is
   * passed over only if the hub denies it after having given out a later one.
   */
  void drive(Supplier<Caller> publisher) {
    int round = 1;
    long last = Long.MAX_VALUE;
    long accepted = 0;
    int newest = 0;
    while (!abandoned && newest < last) {
      Caller hub = publisher.get();
      long sentMillis = history.nowMillis();
      Reply reply =
          hub.call(Call.Kind.POLL_ROUND, round, Request.get("/v1/rounds/" + round)).orElse(null);
      String state = reply == null ? "" : reply.json().path("state").asString("unknown");
      if (state.equals("unknown") && accepted > round) {
        round++;
      } else if (state.equals("unknown") && unexported.size() <= MOST_UNEXPORTED) {
        boolean isLast = closing;
        long id = ask(hub, round);
        accepted = id == Long.MAX_VALUE ? accepted : id;
        last = isLast ? Math.min(last, id) : last;
      } else if (reply != null && state.equals("published")) {
        link.ended(round, reply.json());
        ended = round;
        newest = round++;
        published.add(newest);
        unexported.add(newest);
        Tasks.sleep(GAP);
      } else if (reply != null && state.equals("refused")) {
        link.ended(round, reply.json());
        ended = round++;
      } else {
        if (state.equals("running")) link.running(round, sentMillis);
        Tasks.sleep(POLL);
      }
    }
    asking = false;
  }

  /** The new round's id, or the largest number if the hub named none. */
  private long ask(Caller hub, int round) {
    RoundRequest request = new RoundRequest(plan.k(), null, plan.seed() + round, null);
    Optional<Reply> reply =
        hub.call(Call.Kind.ASK_ROUND, 0, Request.postJson("/v1/rounds", request))
            .filter(Reply::succeeded);
    if (reply.isEmpty()) {
      Tasks.sleep(GAP);
    }
    return reply.map(accepted -> accepted.json().path("id").asLong()).orElse(Long.MAX_VALUE);
  }

  void export() {
    while (!abandoned && (asking || !unexported.isEmpty())) {
      Integer id = unexported.peek();
      if (id == null) {
        Tasks.sleep(POLL);
        continue;
      }
      try {
        Export.write(
            cluster,
            link::observed,
            id,
            History.export(history.folder(), id),
            Set.of(Export.Extra.AUDIT),
            Reporter.SILENT);
        unexported.remove();
      } catch (Failure e) {
        reporter.note("Clustering %d is not yet exported: %s".formatted(id, e.getMessage()));
        if (isForgotten(id)) unexported.remove();
        Tasks.sleep(GAP);
      }
    }
  }

  /**
   * A hub that has lost its data will never have its sparsifier. The checker asks whether this one
   * had.
   */
  private boolean isForgotten(int id) {
    try {
      return cluster.hubs().withSparsifier(id).isEmpty();
    } catch (Failure silent) {
      return false;
    }
  }
}
