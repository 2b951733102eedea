package org.crosscut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.cli.TracedBanks.await;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.client.Reporter;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.TemporaryCluster;
import org.crosscut.protocol.Json;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Groups on real processes, at divided banks. */
class GroupsTest {
  private static final List<String> BANKS = List.of("north", "south");
  private static final int TOWN = 50;
  private static final int SIZE = 5;

  /** The first sample is stored within its round. The second is stored after it, in three lots. */
  private static final int[] ACCOUNTS = {200, 5000};

  @Test
  void everyAccountGetsItsGroupThoughBothLeadersDieAtPublication() throws IOException {
    try (var temporary =
        new TemporaryCluster(
            "-XX:TieredStopAtLevel=1",
            "-Dcrosscut.dividedPairs=1",
            "-Dcrosscut.engineOption=-Dcrosscut.accountsALot=2048")) {
      LocalCluster cluster = temporary.cluster();
      cluster.up(ClusterSpec.of(BANKS, 3).forSmallGraphs(), Reporter.SILENT);
      ClusterClient client = cluster.client();
      pay(client, 0, ACCOUNTS[0]);
      String[] leaders =
          Stream.of("hub", "north")
              .map(site -> client.site(site).findLeader().orElseThrow())
              .toArray(String[]::new);
      client.round(RoundRequest.of(4), Reporter.SILENT);
      cluster.kill(leaders);
      assertFamilies(cluster, temporary.scratch("first"), ACCOUNTS[0]);

      pay(client, ACCOUNTS[0], ACCOUNTS[1]);
      Commands.awaitSuccess("round", cluster.folder().path(), "--k", 20);
      assertFamilies(cluster, temporary.scratch("second"), ACCOUNTS[1]);
      for (String node : cluster.nodes()) {
        if (cluster.isRunning(node)) await(List.of(), () -> stripesAt(cluster.data(node)));
      }
    }
  }

  private static void assertFamilies(LocalCluster cluster, Path out, int accounts)
      throws IOException {
    Request manifest = Request.get("/v1/clusterings/latest");
    for (String site : List.of("hub", "north", "south")) {
      await(
          accounts / SIZE,
          () ->
              cluster
                  .client()
                  .site(site)
                  .send(manifest)
                  .json()
                  .path("groups")
                  .path("count")
                  .asInt(0));
    }
    Commands.awaitSuccess("export", cluster.folder().path(), "--out", out);
    JsonNode exported = Json.MAPPER.readTree(out.resolve("clustering.json")).path("groups");
    JsonNode sent = cluster.client().hub().send(manifest).json().path("groups");
    for (String field : List.of("state", "count", "listed", "bytes")) {
      assertEquals(sent.path(field), exported.path(field), field);
    }
    Map<String, Set<Integer>> found = new HashMap<>();
    Files.readAllLines(out.resolve("group_members.csv")).stream()
        .skip(1)
        .map(line -> line.split(",", -1))
        .forEach(row ->
            found
                .computeIfAbsent(row[2], _ -> new HashSet<>())
                .add(Integer.valueOf(row[1].substring(1))));
    Map<Integer, Set<Integer>> families =
        IntStream.range(0, accounts)
            .boxed()
            .collect(Collectors.groupingBy(account -> account / SIZE, Collectors.toSet()));
    assertEquals(Set.copyOf(families.values()), Set.copyOf(found.values()));
  }

  private static List<String> stripesAt(Path data) {
    return Stream.ofNullable(data.resolve("groups").toFile().listFiles())
        .flatMap(Arrays::stream)
        .flatMap(sample -> Stream.ofNullable(sample.list()).flatMap(Arrays::stream))
        .filter(name -> name.startsWith("rows-"))
        .toList();
  }

  private static String bankOf(int account) {
    return BANKS.get(account % BANKS.size());
  }

  /** Families whose members all pay each other, and a little to others in their town. */
  private static void pay(ClusterClient client, int from, int to) {
    SplittableRandom random = new SplittableRandom(1);
    Map<String, StringBuilder> csv = new TreeMap<>();
    for (int payer = from; payer < to; payer++) {
      Map<Integer, Integer> amounts = new TreeMap<>(Map.of((payer + TOWN) % to, 1));
      for (int i = 0; i < 3; i++) amounts.put(payer / TOWN * TOWN + random.nextInt(TOWN), 10);
      for (int payee = payer / SIZE * SIZE; payee < payer; payee++) amounts.put(payee, 200);
      StringBuilder rows =
          csv.computeIfAbsent(
              bankOf(payer),
              _ -> new StringBuilder("from_bank,from_account,to_bank,to_account,amount\n"));
      for (var paid : amounts.entrySet()) {
        rows.append(
            "%s,a%d,%s,a%d,%d\n"
                .formatted(
                    bankOf(payer), payer, bankOf(paid.getKey()), paid.getKey(), paid.getValue()));
      }
    }
    csv.forEach((bank, rows) ->
        client
            .site(bank)
            .send(Request.transfers("from-" + from, rows.toString().getBytes(UTF_8)))
            .orFail());
  }
}
