package org.crosscut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.cli.TracedBanks.await;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.crosscut.client.Reporter;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.TemporaryCluster;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Groups on real processes, in several lots and at divided banks. */
class GroupsTest {
  private static final List<String> BANKS = List.of("north", "south");
  private static final int TOWNS = 4;
  private static final int FAMILIES = 40;
  private static final int SIZE = 5;
  private static final int ACCOUNTS = FAMILIES * SIZE;

  @Test
  void everyAccountGetsItsGroupThoughBothLeadersDieAtPublicationAndNoPseudonymStays() {
    try (var temporary =
        new TemporaryCluster(
            "-XX:TieredStopAtLevel=1",
            "-Dcrosscut.dividedPairs=1",
            "-Dcrosscut.engineOption=-Dcrosscut.accountsALot=64")) {
      LocalCluster cluster = temporary.cluster();
      cluster.up(ClusterSpec.of(BANKS, 3).forSmallGraphs(), Reporter.SILENT);
      ClusterClient client = cluster.client();
      BANKS.forEach(
          bank -> client.site(bank).send(Request.transfers("all", paidBy(bank))).orFail());
      String[] leaders =
          Stream.of("hub", "north")
              .map(site -> client.site(site).findLeader().orElseThrow())
              .toArray(String[]::new);
      client.round(RoundRequest.of(TOWNS), Reporter.SILENT);
      cluster.kill(leaders);

      for (String site : List.of("hub", "north", "south")) {
        await("ready", () -> read(client, site, "").path("groups").path("state").asString());
        assertEquals(FAMILIES, read(client, site, "").path("groups").path("count").asInt());
      }
      Set<String> ids = new HashSet<>();
      for (int first = 0; first < ACCOUNTS; first += SIZE) {
        String id = groupOf(client, first);
        assertTrue(id.startsWith("G1-") && ids.add(id), id);
        for (int account = first + 1; account < first + SIZE; account++) {
          assertEquals(id, groupOf(client, account));
        }
      }
      for (String node : cluster.nodes()) {
        if (cluster.isRunning(node)) await(List.of(), () -> stripesAt(cluster.data(node)));
      }
    }
  }

  /** A voter that is a moment behind knows of no groups yet. */
  private static String groupOf(ClusterClient client, int account) {
    Supplier<String> id =
        () -> read(client, bankOf(account), "/accounts/a" + account).path("group").asString("");
    await(false, () -> id.get().isEmpty());
    return id.get();
  }

  private static JsonNode read(ClusterClient client, String site, String path) {
    return client.site(site).send(Request.get("/v1/clusterings/latest" + path)).orFail().json();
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
  private static byte[] paidBy(String bank) {
    SplittableRandom random = new SplittableRandom(1);
    StringBuilder csv = new StringBuilder("from_bank,from_account,to_bank,to_account,amount\n");
    int town = ACCOUNTS / TOWNS;
    for (int payer = 0; payer < ACCOUNTS; payer++) {
      Map<Integer, Integer> amounts = new TreeMap<>(Map.of((payer + town) % ACCOUNTS, 1));
      for (int i = 0; i < 3; i++) amounts.put(payer / town * town + random.nextInt(town), 10);
      for (int payee = payer / SIZE * SIZE; payee < payer; payee++) amounts.put(payee, 200);
      if (!bankOf(payer).equals(bank)) continue;
      for (var paid : amounts.entrySet()) {
        csv.append(
            "%s,a%d,%s,a%d,%d\n"
                .formatted(bank, payer, bankOf(paid.getKey()), paid.getKey(), paid.getValue()));
      }
    }
    return csv.toString().getBytes(UTF_8);
  }
}
