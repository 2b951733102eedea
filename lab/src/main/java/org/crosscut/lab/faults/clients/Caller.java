package org.crosscut.lab.faults.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.http.HttpHeaders;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.lab.faults.history.Call;
import org.crosscut.lab.faults.history.HistoryWriter;

/** One thread's calls to a site, each of which goes into the history. */
final class Caller {
  /** Without wandering, all callers would end up at the node that failed least recently. */
  private static final double WANDER_SHARE = 0.02;

  /** The hub waits 3 s for a silent bank before it names it, and that reply must be seen. */
  private static final Duration ASK_TIMEOUT = Duration.ofSeconds(5);

  private final Wire wire;
  private final HistoryWriter history;
  private final String site;
  private final Supplier<List<String>> nodes;
  private final SplittableRandom random;
  private int current;
  private volatile long newestUnmarked;

  Caller(
      Wire wire,
      HistoryWriter history,
      String site,
      Supplier<List<String>> nodes,
      SplittableRandom random) {
    this.wire = wire;
    this.history = history;
    this.site = site;
    this.nodes = nodes;
    this.random = random;
    current = random.nextInt(nodes.get().size());
  }

  SplittableRandom random() {
    return random;
  }

  /** The newest clustering that was served to it without the stale mark, or 0. */
  long newestUnmarked() {
    return newestUnmarked;
  }

  /** Asks one node once, and returns its reply if that succeeded or was 404. */
  Optional<Reply> call(Call.Kind kind, int subject, Request request) {
    List<String> listed = nodes.get();
    String node = listed.get(current % listed.size());
    long sent = history.nowMillis();
    Reply reply;
    try {
      reply =
          wire.ask(
              site,
              node,
              request.withTimeout(kind == Call.Kind.ASK_ROUND ? ASK_TIMEOUT : Call.TIMEOUT));
    } catch (IOException e) {
      reply =
          new Reply(
              node,
              Call.NO_REPLY,
              HttpHeaders.of(Map.of(), (_, _) -> true),
              e.toString().getBytes(UTF_8));
    }
    Call call =
        new Call(
            kind,
            site,
            node,
            subject,
            sent,
            history.nowMillis(),
            reply.status(),
            reply.headers().firstValueAsLong("Crosscut-Clustering").orElse(0),
            isSet(reply, "Crosscut-Stale"),
            kind == Call.Kind.TRANSFERS ? isSet(reply, "Idempotent-Replayed") : null,
            history.keep(reply.body()));
    history.add(call);
    if (call.readsLatest() && !call.stale()) {
      newestUnmarked = Math.max(newestUnmarked, call.clustering());
    }
    if (call.undecided() || random.nextDouble() < WANDER_SHARE) {
      current = (current + 1) % listed.size();
    }
    return Optional.of(reply).filter(answer -> answer.succeeded() || answer.status() == 404);
  }

  private static boolean isSet(Reply reply, String header) {
    return Boolean.parseBoolean(reply.headers().firstValue(header).orElse(""));
  }
}
