package org.crosscut.cli;

import static org.crosscut.cli.Commands.assertContains;
import static org.crosscut.cli.Commands.refuse;
import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.crosscut.cli.TracedBanks.Row;
import org.crosscut.client.Folders;
import org.crosscut.client.Reporter;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.protocol.Json;
import org.crosscut.site.http.NodeStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Each alert comes once, whatever happens to the processes and their links. */
class TraceFaultsTest {
  private static final List<String> BANKS = List.of("north", "south");
  private static final Row FIRST = new Row("t1", "north,victim", "south,first", "5000", 0);
  private static final Row SECOND = new Row("t2", "south,first", "north,second", "4900", 10);
  private static final Row THIRD = new Row("t3", "north,second", "south,third", "4800", 20);

  @TempDir Path scratch;

  @Test
  void aTraceNeedsNoHubAndOutlivesACutLinkAndTheDeathOfBothLeaders() {
    ClusterSpec three = ClusterSpec.of(BANKS, 3);
    try (var banks = new TracedBanks(three.withSizes(three.bank(), new ClusterSpec.Size(1, 0)))) {
      banks.pay(FIRST, SECOND);
      banks.cluster().kill("hub-1");
      succeed("link", banks.dir(), "south", "--cut");
      String trace = banks.trace("north", "--transaction", "t1");
      banks.awaitOmitted("north", trace, "undelivered victim south");
      banks.cluster().kill(banks.at("north").findLeader().orElseThrow());
      succeed("link", banks.dir(), "south", "--heal");
      banks.awaitAlerts("north", trace, "second 2 south 4900");

      banks.cluster().kill(banks.at("south").findLeader().orElseThrow());
      banks.pay(THIRD);
      banks.awaitAlerts("south", trace, "first 1 north 5000", "third 3 north 4800");
      banks.awaitOmitted("north", trace);
      assertEquals(List.of("second 2 south 4900"), banks.alerts("north", trace));
    }
  }

  @Test
  void aBankThatOptsInOrIsRestoredGetsItsNoticesAndCausesNoSecondAlert() throws IOException {
    try (var banks = new TracedBanks(ClusterSpec.of(BANKS, 1))) {
      Path dir = banks.dir();
      banks.pay(FIRST);
      succeed("backup", dir, "south", "--out", scratch.resolve("early"));
      banks.pay(SECOND);
      restartWith(banks, false, 1);
      refuse(
          "takes no part", "trace", dir, "--bank", "south", "--account", "first", "--reason", "x");
      String trace = banks.trace("north", "--transaction", "t1");
      banks.awaitOmitted("north", trace, "declined victim south");
      assertEquals(List.of(), banks.feed("south", 0));
      String status = succeed("status", dir);
      assertContains(status, "Traces are off at south.");
      assertContains(status, "at north: 1 undelivered, and 0 with no mirror.");

      restartWith(banks, true, 0);
      refuse(
          "its 0 traces", "trace", dir, "--bank", "south", "--account", "first", "--reason", "x");
      banks.awaitAlerts("north", trace, "second 2 south 4900");
      JsonNode lost = banks.feed("south", 0).getFirst();

      banks.cluster().kill("south-1");
      Folders.delete(banks.cluster().data("south-1"));
      succeed("restore", scratch.resolve("early"), dir);
      succeed("overrule", dir, "south", "--accept-loss");
      banks.cluster().launch("south-1");
      TracedBanks.await(
          true, () -> banks.at("south").status("south-1").filter(NodeStatus::ready).isPresent());
      banks.awaitAlerts("south", trace, "first 1 north 5000");
      banks.pay(SECOND, THIRD, new Row("t4", "south,third", "north,fourth", "4700", 30));
      banks.awaitAlerts("south", trace, "first 1 north 5000", "third 3 north 4800");
      List<JsonNode> polled = banks.feed("south", lost.path("number").asLong());
      assertEquals(2, polled.size());
      assertEquals(lost.path("id"), polled.getFirst().path("id"));
      banks.awaitAlerts("north", trace, "second 2 south 4900", "fourth 4 south 4700");

      List<JsonNode> before = banks.feed("north", 0);
      succeed("backup", dir, "north", "--out", scratch.resolve("late"));
      banks.cluster().kill("north-1", "south-1");
      Folders.delete(banks.cluster().data("north-1"));
      succeed("restore", scratch.resolve("late"), dir);
      succeed("overrule", dir, "north", "--accept-loss");
      banks.cluster().launch("north-1");
      assertEquals(before, banks.feed("north", 0));
    }
  }

  @Test
  void startsAreRefusedBeforeTheirBytesCouldCostARound() {
    try (var banks = new TracedBanks(ClusterSpec.of(BANKS, 1))) {
      banks.pay(new Row("t", "north,victim", "south," + "long".repeat(32), "5000", 0));
      Request start = Request.postJson("/v1/traces", Map.of("transaction_id", "t", "reason", "x"));
      int started = 0;
      Reply reply = banks.at("north").send(start);
      for (; reply.status() == 202; reply = banks.at("north").send(start)) started++;
      assertEquals(429, reply.status());
      assertContains(reply.json().path("detail").asString(), "bytes");

      banks.cluster().client().round(RoundRequest.of(1), Reporter.SILENT);
      TracedBanks.await(202, () -> banks.at("north").send(start).status());
      TracedBanks.await(started + 1, () -> banks.read("south", "/v1/alerts").path("last").asInt());
    }
  }

  private static void restartWith(TracedBanks banks, boolean traces, int quota) throws IOException {
    banks.cluster().stop("south-1");
    Path file = banks.cluster().folder().config("south-1");
    ObjectNode config = (ObjectNode) Json.MAPPER.readTree(Files.readAllBytes(file));
    config.withObjectProperty("policy").put("traces", traces).put("traces_per_day", quota);
    Files.write(file, Json.write(config));
    banks.cluster().start("south-1", Reporter.SILENT);
  }
}
