package org.crosscut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.cli.Commands.assertContains;
import static org.crosscut.cli.Commands.awaitRefusal;
import static org.crosscut.cli.Commands.awaitSuccess;
import static org.crosscut.cli.Commands.refuse;
import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosscut.client.Folders;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.lab.faults.nemesis.Testbed;
import org.crosscut.lab.generate.DatasetFiles;
import org.crosscut.lab.generate.Payments;
import org.crosscut.protocol.Manifest;
import org.crosscut.site.http.MemberList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class ChangingMembersTest {
  private static final int K = 4;
  private static final String QUICK = "-XX:TieredStopAtLevel=1";
  private static final String HEADER =
      "from_bank,from_account,to_bank,to_account,amount,transaction_id\n";

  @TempDir Path scratch;

  @Test
  void aBankJoinsWithItsHistoryAndAnotherLeavesALocalCluster() throws IOException {
    Path all = scratch.resolve("all");
    DatasetFiles.write(new Payments(3_000, 45_000, K, 1).banks(3).rings(6).build(), all, true);
    Path early = Files.createDirectory(scratch.resolve("early"));
    for (String file : List.of("bank0.csv", "bank1.csv"))
      Files.copy(all.resolve(file), early.resolve(file));
    try (Testbed bed = Testbed.at(scratch, QUICK)) {
      LocalCluster cluster = bed.cluster();
      cluster.up(
          ClusterSpec.of(List.of("bank0", "bank1"), 1).forSmallGraphs().withStandby(),
          Reporter.SILENT);
      Path dir = cluster.folder().path();
      succeed("ingest", dir, early, "--outsiders");
      succeed("round", dir, "--k", K);
      long pid = cluster.process("bank1-1").orElseThrow().pid();

      refuse("cannot name a bank", "admit", dir, "hub");
      assertContains(succeed("admit", dir, "bank2"), "bank2 is a member");
      assertContains(succeed("admit", dir, "bank2"), "bank2 is a member");
      assertEquals(Set.of("bank0", "bank1"), column(export(dir, "first"), "labels", "bank"));
      succeed("ingest", dir, all);
      succeed("ingest", dir, all);
      Manifest whole = cluster.client().round(RoundRequest.of(K), Reporter.SILENT);
      for (String bank : List.of("bank0", "bank1", "bank2")) {
        assertEquals(
            rows(all, bank).filter(row -> row[0].equals(bank)).count(),
            whole.cutOf(bank).transfers());
      }
      assertEquals(accounts(all, "bank0", "bank1", "bank2"), whole.vertices());
      Path before = export(dir, "before");
      Request table = Request.get("/v1/clusterings/2/clusters");
      JsonNode clusters =
          cluster.client().site("bank1").send(table).orFail().json().path("clusters");

      assertContains(succeed("leave", dir, "bank0"), "bank0 is no member");
      refuse("needs a new name", "admit", dir, "bank0");
      assertEquals(Set.of("bank1", "bank2"), column(export(dir, "old"), "labels", "bank"));
      succeed("promote", dir);
      succeed("round", dir, "--k", K);
      Path after = export(dir, "after");
      Manifest rest = Folders.readJson(after.resolve("clustering.json"), Manifest.class);
      assertEquals(List.of("bank1", "bank2"), rest.banks());
      assertEquals(accounts(all, "bank1", "bank2"), rest.vertices());
      assertFalse(
          Collections.disjoint(
              column(before, "candidates", "id"), column(after, "candidates", "id")));
      assertEquals(Set.of("bank1", "bank2"), column(after, "payments", "to_bank"));
      assertEquals(
          clusters, cluster.client().site("bank1").send(table).orFail().json().path("clusters"));
      assertEquals(pid, cluster.process("bank1-1").orElseThrow().pid());

      succeed("down", dir);
      cluster.up(cluster.spec().orElseThrow(), Reporter.SILENT);
      assertEquals(
          rest.vertices(), cluster.client().round(RoundRequest.of(K), Reporter.SILENT).vertices());
      awaitSuccess("status", dir, "--check");
    }
  }

  @Test
  void separateSitesFollowTheRunbook() throws IOException {
    List<String> first = List.of("north", "south", "hub", "standby");
    Path list =
        Files.write(
            scratch.resolve("hosts.txt"), first.stream().map(site -> site + " localhost").toList());
    Queue<List<String>> steps = runbookSteps();
    try (SeparateSites sites = new SeparateSites(scratch)) {
      for (String site : first)
        succeed("hosts", sites.folder(site), list, "--site", site, "--port", sites.firstPort());
      for (String site : first) {
        for (String other : first) succeed("trust", sites.folder(site), sites.certificate(other));
        sites.start(site + "-1", QUICK);
      }
      awaitSuccess("status", sites.folder("hub"), "--check");
      String paid = "north,1,north,2,9,a\nnorth,1,south,1,9,b\nnorth,2,west,1,9,c\n";
      post(sites, "north", batch("first", paid).withHeader("Outsiders", "true")).orFail();
      assertEquals(3, round(sites, "north", "south").vertices());

      Files.write(
          list,
          steps.remove().stream().map(line -> line.replace("west1.example", "localhost")).toList(),
          StandardOpenOption.APPEND);
      steps.remove().forEach(line -> type(sites, line));
      sites.start("west-1", QUICK);
      List<String> admissions = steps.remove();
      assertContains(type(sites, admissions.getFirst()), "west joins once");
      round(sites, "north", "south");
      assertContains(type(sites, admissions.getLast()), "west is a member");
      awaitSuccess("status", sites.folder("west"), "--check");
      awaitSuccess("status", sites.folder("standby"), "--check");
      post(sites, "west", batch("history", "west,1,west,2,9,a\n")).orFail();
      post(sites, "north", batch("second", paid)).orFail();
      post(sites, "north", batch("third", paid)).orFail();
      Manifest joined = round(sites, "north", "south", "west");
      assertEquals(List.of(5L, 3L), List.of(joined.vertices(), joined.cutOf("north").transfers()));

      steps.remove().forEach(line -> assertContains(type(sites, line), "south is no member"));
      assertTrue(steps.isEmpty());
      assertEquals(
          3,
          post(sites, "north", batch("fourth", paid + "north,1,south,2,9,d\n"))
              .orFail()
              .json()
              .path("repeated")
              .asInt());
      assertEquals(4, round(sites, "north", "west").vertices());
      awaitRefusal("has left", "status", sites.folder("south"), "--check");
      assertEquals(400, post(sites, "south", batch("late", "south,1,south,2,9,a\n")).status());
      Manifest kept =
          post(sites, "south", Request.get("/v1/clusterings/latest")).orFail().as(Manifest.class);
      assertTrue(kept.id() == joined.id() && kept.stale());
    }
  }

  @Test
  void aRemovedBankLearnsOfItAndTellsARebuiltHub() throws IOException {
    List<String> first = List.of("north", "south", "hub");
    Path list =
        Files.write(
            scratch.resolve("hosts.txt"), first.stream().map(site -> site + " localhost").toList());
    try (SeparateSites sites = new SeparateSites(scratch)) {
      for (String site : first) type(sites, "hosts %s/ hosts.txt --site %1$s".formatted(site));
      for (String site : first) {
        for (String other : first) succeed("trust", sites.folder(site), sites.certificate(other));
        sites.start(site + "-1", QUICK);
      }
      awaitSuccess("status", sites.folder("hub"), "--check");
      post(sites, "north", batch("first", "north,1,north,2,9,a\n")).orFail();
      round(sites, "north", "south");
      sites.process("south-1").destroyForcibly().onExit().join();
      type(sites, "leave north/ south");
      type(sites, "leave hub/ south");
      assertEquals("south\n", Files.readString(sites.keys("hub-1").resolve("left")));
      sites.start("south-1", QUICK);

      Files.writeString(
          list, "joined:\nwest localhost\neast localhost\n", StandardOpenOption.APPEND);
      type(sites, "hosts east/ hosts.txt --site east");
      Map<String, Object> outOfTurn =
          Map.of(
              "bank", "east",
              "certificate", Files.readString(sites.certificate("east")),
              "gateways", List.of(Map.of("host", "localhost", "port", sites.firstPort() + 14)));
      Reply refusal = post(sites, "north", Request.postJson("/v1/members/admit", outOfTurn));
      assertContains(refusal.json().path("detail").asString(), "east would be bank number 2");

      type(sites, "hosts west/ hosts.txt --site west");
      assertContains(
          type(sites, "trust west/ received/north.pem received/east.pem received/hub.pem"),
          "--left");
      assertContains(type(sites, "trust west/ --left south"), "are complete");
      sites.start("west-1", QUICK);
      awaitRefusal("has left", "status", sites.folder("south"), "--check");
      sites.process("south-1").destroyForcibly().onExit().join();
      type(sites, "admit north/ west --hosts hosts.txt --certificate received/west.pem");
      type(sites, "leave north/ north");
      awaitRefusal("has left", "status", sites.folder("north"), "--check");

      sites.process("hub-1").destroyForcibly().onExit().join();
      Folders.delete(sites.config("hub-1").resolveSibling("data"));
      sites.start("hub-1", QUICK);
      try (ClusterClient hub = ClusterClient.open(sites.folder("hub"))) {
        Request members = Request.get("/v1/members");
        assertTrue(
            Tasks.await(
                Duration.ofMinutes(2),
                () ->
                    hub.site("hub")
                        .send(members, SiteClient.PATIENCE)
                        .orFail()
                        .as(MemberList.class)
                        .present()
                        .equals(List.of("west"))));
      }
    }
  }

  /** The blocks of its section on members, in order. */
  private static Queue<List<String>> runbookSteps() throws IOException {
    String runbook = Files.readString(Path.of("../docs/runbook.md"));
    int start = runbook.indexOf("\n## Members");
    return Pattern.compile("```\\w+\\n(.*?)```", Pattern.DOTALL)
        .matcher(runbook.substring(start, runbook.indexOf("\n## ", start + 1)))
        .results()
        .map(block -> block.group(1).strip().lines().map(String::strip).toList())
        .collect(Collectors.toCollection(ArrayDeque::new));
  }

  private String type(SeparateSites sites, String line) {
    List<Object> words = new ArrayList<>();
    for (String word : line.replaceFirst("crosscut ", "").split(" ", -1)) {
      if (word.equals("hosts.txt")) {
        words.addAll(List.of(scratch.resolve(word), "--port", sites.firstPort()));
      } else if (word.startsWith("received/")) {
        words.add(sites.certificate(word.replaceAll("received/|\\.pem", "")));
      } else {
        words.add(word.endsWith("/") ? sites.folder(word.replace("/", "")) : word);
      }
    }
    return succeed(words.toArray());
  }

  private static Request batch(String key, String rows) {
    return Request.transfers(key, (HEADER + rows).getBytes(UTF_8));
  }

  private static Reply post(SeparateSites sites, String bank, Request request) {
    try (ClusterClient client = ClusterClient.open(sites.folder(bank))) {
      return client.site(bank).send(request);
    }
  }

  private static Manifest round(SeparateSites sites, String... banks) {
    try (ClusterClient client = ClusterClient.open(sites.folder("hub"))) {
      Manifest made = client.round(RoundRequest.of(1), Reporter.SILENT);
      assertEquals(List.of(banks), made.banks());
      return made;
    }
  }

  private Path export(Path dir, String name) {
    succeed("export", dir, "--out", scratch.resolve(name));
    return scratch.resolve(name);
  }

  private static Stream<String[]> rows(Path folder, String table) throws IOException {
    return Files.readAllLines(folder.resolve(table + ".csv")).stream()
        .map(row -> row.split(",", -1));
  }

  private static Set<String> column(Path folder, String table, String name) throws IOException {
    int at = List.of(rows(folder, table).findFirst().orElseThrow()).indexOf(name);
    return rows(folder, table).skip(1).map(row -> row[at]).collect(Collectors.toSet());
  }

  /** How many have a payment with another, among these banks. */
  private static long accounts(Path input, String... banks) throws IOException {
    Set<String> ends = new HashSet<>();
    for (String bank : banks) {
      rows(input, bank)
          .filter(row -> row[0].equals(bank) && List.of(banks).contains(row[2]))
          .map(row -> List.of(row[0] + "/" + row[1], row[2] + "/" + row[3]))
          .filter(pair -> !pair.getFirst().equals(pair.getLast()))
          .forEach(ends::addAll);
    }
    return ends.size();
  }
}
