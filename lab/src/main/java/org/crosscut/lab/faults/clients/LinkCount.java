package org.crosscut.lab.faults.clients;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.crosscut.client.Failure;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.cluster.Link;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.LocalCluster.Lifetime;
import org.crosscut.lab.faults.history.Call;
import org.crosscut.lab.faults.history.HistoryWriter;
import org.crosscut.protocol.Manifest;
import tools.jackson.databind.JsonNode;

/**
 * Asks a local cluster's link process what each round sent. The hub's times say when a round ran,
 * unless its clock was wrong. Then the count covers only the time that the round was seen to run.
 */
final class LinkCount {
  /** No clock jumps by less than an hour. */
  private static final long TRUE_WITHIN_MILLIS = 30 * 60_000;

  private record Span(long fromMillis, long untilMillis) {}

  private final ClusterClient cluster;
  private final HistoryWriter history;
  private final Map<Integer, Span> seenRunning = new ConcurrentHashMap<>();

  LinkCount(ClusterClient cluster, HistoryWriter history) {
    this.cluster = cluster;
    this.history = history;
  }

  /** A poll that was sent at that time has just found the round running. */
  void running(int round, long sentMillis) {
    long now = history.nowMillis();
    seenRunning.merge(
        round, new Span(now, now), (first, _) -> new Span(first.fromMillis, sentMillis));
  }

  /** Records the bytes of a round that has ended, published or not. */
  void ended(int round, JsonNode standing) {
    Span seen = seenRunning.remove(round);
    // A hub that has only heard of the round has no times, which then count as wrong ones.
    String never = Instant.EPOCH.toString();
    Instant from = Instant.parse(standing.path("requested_at").asString(never));
    Instant until = Instant.parse(standing.path("ended_at").asString(never));
    Span span =
        isTrue(from) && isTrue(until) ? new Span(from.toEpochMilli(), until.toEpochMilli()) : seen;
    if (span == null || cluster.file().link() == null) {
      return;
    }
    try (LocalCluster local = LocalCluster.at(cluster.folder(), Lifetime.DETACHED)) {
      long bytes =
          local
              .link()
              .control()
              .bytesBetween(
                  Instant.ofEpochMilli(span.fromMillis), Instant.ofEpochMilli(span.untilMillis));
      history.add(
          new Call(
              Call.Kind.COUNT_BYTES,
              Link.NAME,
              Link.NAME,
              round,
              span.fromMillis,
              span.untilMillis,
              200,
              0,
              false,
              null,
              Long.toString(bytes)));
    } catch (IOException e) {
      throw new Failure("the link process does not answer: " + e.getMessage(), e);
    }
  }

  /** For a clustering's export. */
  OptionalLong observed(Path folder, Manifest round) {
    Instant end = round.finishedAt();
    return end != null && isTrue(round.requestedAt()) && isTrue(end)
        ? Link.observedBytes(folder, round)
        : OptionalLong.empty();
  }

  private boolean isTrue(Instant time) {
    return Math.abs(time.toEpochMilli() - history.nowMillis()) < TRUE_WITHIN_MILLIS;
  }
}
