package org.crosscut.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.crosscut.client.export.Export;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.Link;
import org.crosscut.lab.generate.AccountIds;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.groups.Marks;
import org.crosscut.lab.groups.Society;
import org.crosscut.protocol.Manifest;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Scores the exported groups of a {@link Society}. */
public final class GroupsBench {
  private static final int ACCOUNTS_A_CLUSTER = 10_000;

  private GroupsBench() {}

  public static void run(Rig rig, int accounts, boolean mostlyCrossing, long seed, int nodesPerSite)
      throws IOException {
    int k = Math.max(2, accounts / ACCOUNTS_A_CLUSTER);
    Society society = Society.of(accounts, k, mostlyCrossing, seed);
    Dataset dataset = society.dataset();
    Path input = rig.generate("input", dataset);
    rig.up(ClusterSpec.of(dataset.bankNames(), nodesPerSite));
    var _ = rig.ingest(input);
    Manifest manifest = rig.client().round(new RoundRequest(k, null, seed, null), rig.reporter());
    Path out = rig.scratch("out");
    Export.write(rig.client(), Link::observedBytes, manifest.id(), out, Set.of(), rig.reporter());
    JsonNode groups =
        rig.client()
            .hub()
            .send(Request.get("/v1/clusterings/latest"))
            .orFail()
            .json()
            .path("groups");
    rig.print(
        "%,d groups after %.1f s, for %.2f bytes an account",
        groups.path("count").asInt(),
        groups.path("seconds").asDouble(),
        groups.path("bytes").asDouble() / manifest.vertices());
    @Nullable String[] groupOf = new String[accounts];
    rows(out.resolve("group_members.csv"))
        .forEach(row -> groupOf[(int) AccountIds.NUMBERS.account(row[1])] = row[2]);
    List<String> list = rows(out.resolve("groups.csv")).map(row -> row[1]).toList();
    new Marks(society, groupOf, list).lines().forEach(line -> rig.print("%s", line));
  }

  /** No cell before the third has a comma. */
  private static Stream<String[]> rows(Path file) throws IOException {
    return Files.readAllLines(file).stream().skip(1).map(line -> line.split(",", -1));
  }
}
