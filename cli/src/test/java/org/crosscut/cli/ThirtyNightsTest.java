package org.crosscut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.cli.Commands.awaitSuccess;
import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.client.Folders;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.TemporaryCluster;
import org.crosscut.lab.faults.host.MadeUpRelease;
import org.crosscut.lab.generate.DatasetFiles;
import org.crosscut.lab.generate.Payments;
import org.crosscut.protocol.Manifest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * A consortium's life: under load, two banks join and one leaves, a site goes from one voter to
 * three, every site is upgraded, and the hub's site is destroyed. No night's round may be refused.
 *
 * <p>It runs only with {@code -Dnights=true}, since it takes three minutes and each change has a
 * test of its own. Run it before a release (journal/levels.md).
 */
@EnabledIfSystemProperty(named = "nights", matches = "true")
class ThirtyNightsTest {
  private static final int NIGHTS = 30;
  private static final int K = 4;
  private static final String HEADER =
      "from_bank,from_account,to_bank,to_account,amount,transaction_id\n";
  private static final MadeUpRelease NEXT = new MadeUpRelease(1);

  @TempDir Path scratch;
  private final TemporaryCluster temporary =
      new TemporaryCluster("-XX:TieredStopAtLevel=1", MadeUpRelease.JVM_OPTION);
  private final LocalCluster cluster = temporary.cluster().repeatable();
  private final Path dir = cluster.folder().path();
  private final List<String> members = new ArrayList<>(List.of("bank0", "bank1", "bank2"));

  /** By payer's bank: all that it has paid so far, as a member or not. */
  private final Map<String, List<String>> paid = new TreeMap<>();

  /** The rows that were sent while both of their banks were members. */
  private final Set<String> edges = new HashSet<>();

  @AfterEach
  void stop() {
    temporary.close();
  }

  @Test
  void everyNightIsPublishedWithExactCountsAndRingsKeepTheirIds() throws IOException {
    cluster.up(ClusterSpec.of(members, 1).forSmallGraphs().withStandby(), Reporter.SILENT);
    List<String> rows = ordinaryRows();
    Map<String, Set<String>> idsOfRings = new TreeMap<>();
    try (SteadyLoad load = new SteadyLoad(dir, "bank0")) {
      for (int night = 1, booked = 0; night <= NIGHTS; night++) {
        // The first night has half of them.
        int end = rows.size() * (NIGHTS + night) / (2 * NIGHTS);
        book(night, Stream.concat(rows.subList(booked, end).stream(), ringRows(night)).toList());
        booked = end;
        change(night);

        int before = load.acknowledged();
        Manifest made = cluster.client().round(RoundRequest.of(K), Reporter.SILENT);

        assertEquals(members, made.banks());
        for (String bank : members) {
          int fed =
              bank.equals("bank0") ? batchesUpTo(made.cutOf(bank).position(), load, before) : 0;
          assertEquals(
              edges.stream().filter(row -> row.startsWith(bank + ",")).count() + fed,
              made.cutOf(bank).transfers(),
              "night " + night);
        }
        assertEquals(accounts() + SteadyLoad.ACCOUNTS, made.vertices(), "night " + night);
        for (String ring : List.of("cycle", "web")) {
          idsOfRings.computeIfAbsent(ring, _ -> new TreeSet<>()).add(idOf(ring));
        }
        if (night == NIGHTS) assertEquals(NEXT.level(), made.level());
      }
    }
    assertEquals(
        List.of(1, 1), idsOfRings.values().stream().map(Set::size).toList(), idsOfRings::toString);
  }

  private void change(int night) throws IOException {
    switch (night) {
      case 3 -> admit("bank3");
      case 5, 6 -> succeed("add-voter", dir, "bank0");
      case 8, 9, 10 -> upgrade("bank0-" + (night - 7));
      case 12 -> upgrade("hub-1");
      case 13 -> upgrade("bank2-1");
      case 15 -> admit("bank4");
      case 17 -> upgrade("standby-1", "bank1-1");
      case 20 -> {
        succeed("leave", dir, "bank2");
        members.remove("bank2");
      }
      case 22 -> upgrade("bank3-1", "bank4-1");
      case 25 -> {
        cluster.kill("hub-1");
        Folders.delete(cluster.data("hub-1"));
        succeed("promote", dir);
      }
      default -> {}
    }
  }

  /** All then send their history again, in which payments to the newcomer become edges. */
  private void admit(String bank) {
    succeed("admit", dir, bank);
    members.add(bank);
    cluster.client().reread();
    members.forEach(member -> send(member, "history-" + bank, paidBy(member)));
  }

  private void upgrade(String... nodes) {
    for (String node : nodes) {
      cluster.stop(node);
      NEXT.install(cluster, node);
      cluster.launch(node);
    }
    awaitSuccess("status", dir, "--check");
  }

  private void book(int night, List<String> rows) {
    IntStream.range(0, rows.size())
        .mapToObj(row -> rows.get(row) + "," + night + "-" + row)
        .collect(Collectors.groupingBy(row -> row.substring(0, row.indexOf(','))))
        .forEach((bank, own) -> {
          paidBy(bank).addAll(own);
          if (members.contains(bank)) send(bank, "night-" + night, own);
        });
  }

  private void send(String bank, String key, List<String> rows) {
    Request batch =
        Request.transfers(key, (HEADER + String.join("\n", rows) + "\n").getBytes(UTF_8));
    cluster.client().site(bank).send(batch.withHeader("Outsiders", "true")).orFail();
    rows.stream().filter(row -> members.contains(row.split(",", -1)[2])).forEach(edges::add);
  }

  /** A batch that is sent again tells its position. */
  private int batchesUpTo(long cut, SteadyLoad load, int least) {
    for (int batch = least; ; batch++) {
      int number = batch;
      assertTrue(Tasks.await(Duration.ofMinutes(1), () -> load.acknowledged() > number));
      Reply again = cluster.client().site("bank0").send(load.batch(batch)).orFail();
      if (again.json().path("position").asLong() > cut) return batch;
    }
  }

  private long accounts() {
    return members.stream()
        .flatMap(bank -> paidBy(bank).stream())
        .map(row -> row.split(",", -1))
        .filter(row -> members.contains(row[2]))
        .map(row -> Set.copyOf(List.of(row[0] + "/" + row[1], row[2] + "/" + row[3])))
        .filter(ends -> ends.size() == 2)
        .flatMap(Set::stream)
        .distinct()
        .count();
  }

  private String idOf(String ring) {
    List<List<String>> table =
        cluster
            .client()
            .site("bank0")
            .send(Request.get("/v1/clusterings/latest/members"))
            .orFail()
            .text()
            .lines()
            .map(line -> List.of(line.split(",", -1)))
            .toList();
    String rank =
        table.stream()
            .filter(row -> row.contains(ring + 0))
            .findAny()
            .orElseThrow(() -> new AssertionError("the " + ring + " is no candidate"))
            .get(table.getFirst().indexOf("candidate"));
    Request candidate = Request.get("/v1/clusterings/latest/candidates/" + rank);
    return cluster.client().site("bank0").send(candidate).orFail().json().required("id").asString();
  }

  private List<String> paidBy(String bank) {
    return paid.computeIfAbsent(bank, _ -> new ArrayList<>());
  }

  private List<String> ordinaryRows() throws IOException {
    Path folder = scratch.resolve("input");
    DatasetFiles.write(new Payments(2_000, 30_000, K, 1).banks(5).build(), folder, true);
    List<String> rows = new ArrayList<>();
    for (int bank = 0; bank < 5; bank++) {
      String name = "bank" + bank;
      Files.readAllLines(folder.resolve(name + ".csv")).stream()
          .filter(row -> row.startsWith(name + ","))
          .forEach(row -> rows.add(String.join(",", List.of(row.split(",", -1)).subList(0, 5))));
    }
    Collections.shuffle(rows, new SplittableRandom(1));
    return rows;
  }

  /** Two rings at the banks that stay throughout, which trade every night. */
  private static Stream<String> ringRows(int night) {
    IntFunction<String> cycle = n -> "bank%d,cycle%d".formatted(n % 2, n % 8);
    IntFunction<String> web = n -> "bank%d,web%d".formatted(n % 2, n % 12);
    return Stream.concat(
            IntStream.range(0, 8).mapToObj(n -> cycle.apply(n) + "," + cycle.apply(n + 1)),
            IntStream.range(0, 36).mapToObj(n -> web.apply(n) + "," + web.apply(n + 1 + n / 12)))
        .map(pair -> pair + "," + (9000 + night));
  }
}
