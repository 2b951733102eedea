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
import java.util.stream.IntStream;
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

  /** Both tables begin with a row's number, accounts, banks, volume, cut and conductance. */
  private static final int PLAIN_COLUMNS = 6;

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
    List<String> members = Files.readAllLines(export.resolve("members.csv"));
    List<String> table = Files.readAllLines(export.resolve("clusters.csv"));
    List<String> candidates = Files.readAllLines(export.resolve("candidates.csv"));
    checkRings(manifest.id(), candidates, members);
    Map<String, String> clusterOf = new HashMap<>();
    labels.forEach(line ->
        clusterOf.put(
            line.substring(0, line.lastIndexOf(',')), line.substring(line.lastIndexOf(',') + 1)));
    for (Call read : reads) {
      boolean agrees =
          switch (read.kind()) {
            case READ_ACCOUNT ->
                isAccount(read, clusterOf.get(read.site() + "," + workload.name(read.subject())));
            case READ_LABELS -> isOwnPart(read, labels);
            case READ_MEMBERS -> isOwnPart(read, members);
            case READ_CLUSTERS -> isPage(read, "clusters", table);
            case READ_CANDIDATES -> isPage(read, "candidates", candidates);
            default -> read.succeeded() && isManifest(read, manifest);
          };
      findings.expect(Promise.ONE_SNAPSHOT, agrees, "a read differs from the export: %s", read);
    }
  }

  /** The hub counts a candidate's accounts, and the banks name them. */
  private void checkRings(long id, List<String> candidates, List<String> members) {
    Map<String, Long> counted =
        candidates.stream()
            .skip(1)
            .map(line -> line.split(",", -1))
            .collect(Collectors.toMap(fields -> fields[0], fields -> Long.parseLong(fields[1])));
    Map<String, Long> named =
        members.stream()
            .skip(1)
            .collect(
                Collectors.groupingBy(
                    line -> line.substring(line.lastIndexOf(',') + 1), Collectors.counting()));
    findings.expect(
        Promise.ONE_SNAPSHOT,
        counted.equals(named),
        "the candidates of clustering %d have %s accounts, but the banks name %s",
        id,
        counted,
        named);
  }

  private boolean isAccount(Call read, @Nullable String cluster) {
    if (cluster == null || !read.succeeded()) {
      return cluster == null && read.status() == 404;
    }
    JsonNode reply = history.json(read);
    return matchesHeaders(read, reply, "clustering")
        && reply.path("cluster").asString().equals(cluster);
  }

  private boolean isOwnPart(Call read, List<String> table) {
    List<String> own = table.stream().filter(line -> line.startsWith(read.site() + ",")).toList();
    return read.succeeded() && history.text(read).lines().skip(1).toList().equals(own);
  }

  private boolean isPage(Call read, String name, List<String> table) {
    JsonNode page = history.json(read);
    JsonNode rows = page.path(name);
    List<String> columns = Stream.of(table.getFirst().split(",", -1)).limit(PLAIN_COLUMNS).toList();
    return read.succeeded()
        && matchesHeaders(read, page, "clustering")
        && page.path("total").asInt() == table.size() - 1
        && rows.size() == Math.min(table.size() - 1, PAGE_ROWS)
        && IntStream.range(0, rows.size())
            .allMatch(row ->
                table
                    .get(row + 1)
                    .startsWith(
                        columns.stream()
                            .map(column -> rows.path(row).path(column).asString())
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
