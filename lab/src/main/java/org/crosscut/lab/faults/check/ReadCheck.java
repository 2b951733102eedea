package org.crosscut.lab.faults.check;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosscut.lab.faults.history.Call;
import org.crosscut.lab.faults.history.History;
import org.crosscut.lab.faults.history.Workload;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.Manifest;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Holds every read, at whichever node, against the export of the clustering that it names. */
record ReadCheck(History history, Workload workload, Rounds rounds, Findings findings) {
  private static final double ROUNDING = 0.004;
  private static final int PAGE_ROWS = 1000;

  void run() throws IOException {
    Map<Long, List<Call>> reads =
        history.calls().stream()
            .filter(call -> call.clustering() > 0 && !call.undecided())
            .collect(Collectors.groupingBy(Call::clustering, TreeMap::new, Collectors.toList()));
    for (var group : reads.entrySet()) {
      Optional<Rounds.Round> round = rounds.find(group.getKey()).filter(Rounds.Round::published);
      findings.expect(
          Promise.STALE_NEVER_PARTIAL,
          round.isPresent()
              || rounds.find(group.getKey()).filter(Rounds.Round::forgotten).isPresent(),
          "an unpublished clustering was served: %s",
          group.getValue().getFirst());
      Manifest manifest = round.map(Rounds.Round::manifest).orElse(null);
      if (manifest != null) {
        check(manifest, group.getValue());
      }
    }
  }

  private void check(Manifest manifest, List<Call> reads) throws IOException {
    Path export = History.export(history.folder(), manifest.id());
    List<String> labels = Files.readAllLines(export.resolve("labels.csv"));
    List<String> table = Files.readAllLines(export.resolve("clusters.csv"));
    Map<String, String> clusterOf = new HashMap<>();
    labels.forEach(line ->
        clusterOf.put(
            line.substring(0, line.lastIndexOf(',')), line.substring(line.lastIndexOf(',') + 1)));
    for (Call read : reads) {
      boolean agrees =
          switch (read.kind()) {
            case READ_ACCOUNT ->
                isAccount(read, clusterOf.get(read.site() + "," + workload.name(read.subject())));
            case READ_LABELS ->
                history
                    .text(read)
                    .lines()
                    .skip(1)
                    .toList()
                    .equals(
                        labels.stream()
                            .filter(line -> line.startsWith(read.site() + ","))
                            .toList());
            case READ_CLUSTERS -> read.succeeded() && isPage(read, table.subList(1, table.size()));
            default -> read.succeeded() && isManifest(read, manifest);
          };
      findings.expect(Promise.ONE_SNAPSHOT, agrees, "a read differs from the export: %s", read);
    }
  }

  private boolean isAccount(Call read, @Nullable String cluster) {
    if (cluster == null || !read.succeeded()) {
      return cluster == null && read.status() == 404;
    }
    JsonNode reply = history.json(read);
    return matchesHeaders(read, reply, "clustering")
        && reply.path("cluster").asString().equals(cluster);
  }

  private boolean isPage(Call read, List<String> table) {
    JsonNode page = history.json(read);
    return matchesHeaders(read, page, "clustering")
        && page.path("total").asInt() == table.size()
        && page.path("clusters").size() == Math.min(table.size(), PAGE_ROWS)
        && page.path("clusters")
            .valueStream()
            .allMatch(row ->
                table
                    .get(row.path("cluster").asInt())
                    .startsWith(
                        Stream.of("cluster", "accounts", "banks", "volume", "cut", "conductance")
                            .map(column -> row.path(column).asString())
                            .collect(Collectors.joining(","))));
  }

  private boolean isManifest(Call read, Manifest exported) {
    JsonNode reply = history.json(read);
    Manifest served = Json.MAPPER.treeToValue(reply, Manifest.class);
    return matchesHeaders(read, reply, "id")
        && served.vertices() == exported.vertices()
        && served.seed() == exported.seed()
        && served.attempts() == exported.attempts()
        && served.cuts().keySet().equals(exported.cuts().keySet())
        && served.cuts().keySet().stream()
            .allMatch(
                bank -> isCut(served.cutOf(bank), exported.cutOf(bank), bank.equals(read.site())));
  }

  private static boolean isCut(Manifest.Cut served, Manifest.Cut exact, boolean atOwner) {
    double error = served.amount().subtract(exact.amount()).abs().doubleValue();
    return served.position() == exact.position()
        && served.transfers() == exact.transfers()
        && error <= (atOwner ? 0 : ROUNDING * exact.amount().abs().doubleValue());
  }

  private static boolean matchesHeaders(Call read, JsonNode reply, String idField) {
    return reply.path(idField).asLong() == read.clustering()
        && reply.path("stale").asBoolean() == read.stale();
  }
}
