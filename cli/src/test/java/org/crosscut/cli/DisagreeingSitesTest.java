package org.crosscut.cli;

import static org.crosscut.cli.Commands.assertContains;
import static org.crosscut.cli.Commands.awaitRefusal;
import static org.crosscut.cli.Commands.awaitSuccess;
import static org.crosscut.cli.Commands.refuse;
import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.crosscut.client.Folders;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Request;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.backup.MarkBook;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sites that made their folders apart, and not alike. */
class DisagreeingSitesTest {
  private static final List<String> SITES = List.of("north", "south", "west", "hub");

  @TempDir Path scratch;

  @Test
  void aSiteThatListsTheBanksInAnotherOrderIsTurnedAwayAndNamed() throws IOException {
    try (SeparateSites sites = new SeparateSites(scratch)) {
      makeFolders(sites, Map.of());
      Path config = sites.config("north-1");
      String right = Files.readString(config);
      Files.writeString(config, right.replace("\"south\", \"west\"", "\"west\", \"south\""));
      assertEquals(List.of("north", "west", "south"), NodeConfig.read(config).banks());
      for (String site : SITES) sites.start(site + "-1");

      awaitRefusal("north lists other banks", "status", sites.folder("hub"), "--check");
      awaitRefusal("hub lists other banks", "status", sites.folder("north"), "--check");
      refuse("north lists other banks", "round", sites.folder("hub"), "--k", 2);

      Path file =
          Files.writeString(
              scratch.resolve("north.csv"), "from_account,to_account,amount\n1,2,9\n2,3,1\n");
      succeed("ingest", sites.folder("north"), file);
      Path book = sites.config("hub-1").resolveSibling("data/watermarks");
      assertTrue(
          Tasks.await(Duration.ofSeconds(60), () -> !new MarkBook(book, 3).kept(0).isEmpty()));

      Files.writeString(config, right);
      sites.start("north-1").onExit().join();
      assertContains(sites.output("north-1"), "numbers the banks as [north, west, south]");
      assertContains(sites.output("north-1"), "load again, and run accept-loss");

      Folders.delete(Path.of(NodeConfig.read(config).data()));
      sites.start("north-1");
      awaitRefusal("lost_data", "status", sites.folder("hub"), "--check");
      succeed("ingest", sites.folder("north"), file);
      succeed("accept-loss", sites.folder("north"), "north");
      awaitSuccess("status", sites.folder("hub"), "--check");
      succeed("round", sites.folder("hub"), "--k", 1);
    }
  }

  @Test
  void aSiteWithNewKeysThatTheHubDoesNotYetTrustSaysSo() throws IOException {
    try (SeparateSites sites = new SeparateSites(scratch)) {
      makeFolders(sites, Map.of());
      Path north = sites.folder("north");
      Folders.delete(north);
      succeed(
          "hosts",
          north,
          scratch.resolve("hosts.txt"),
          "--site",
          "north",
          "--port",
          sites.firstPort(),
          "--voters=1");
      for (String other : SITES) succeed("trust", north, sites.certificate(other));
      sites.start("north-1");
      sites.start("hub-1");

      awaitRefusal(
          "hub and this site do not accept each other's certificates", "status", north, "--check");
    }
  }

  @Test
  void aBankKeepsItsDataAndItsPseudonymsToItselfWhateverTheHubAsks() throws IOException {
    try (SeparateSites sites = new SeparateSites(scratch)) {
      makeFolders(sites, Map.of("hub", "--audit", "south", "--audit"));
      Path data = Path.of(NodeConfig.read(sites.config("north-1")).data());
      Files.setPosixFilePermissions(
          Files.createDirectories(data), PosixFilePermissions.fromString("rwxr-xr-x"));
      for (String site : SITES) sites.start(site + "-1");
      awaitSuccess("status", sites.folder("hub"), "--check");
      Path file =
          Files.writeString(
              scratch.resolve("north.csv"), "from_account,to_account,amount\n1,2,9\n2,3,1\n");
      succeed("ingest", sites.folder("north"), file);

      succeed("round", sites.folder("hub"), "--k", 1);

      assertEquals(404, pseudonymsStatus(sites, "north"));
      assertEquals(200, pseudonymsStatus(sites, "south"));
      assertTrue(isPrivate(data));
      Files.move(data, scratch.resolve("aside"));
      assertTrue(Tasks.await(Duration.ofSeconds(60), () -> isPrivate(data)));
    }
  }

  private static boolean isPrivate(Path folder) {
    try {
      return PosixFilePermissions.toString(Files.getPosixFilePermissions(folder))
          .endsWith("------");
    } catch (IOException _) {
      return false;
    }
  }

  private static int pseudonymsStatus(SeparateSites sites, String bank) {
    try (ClusterClient client = ClusterClient.open(sites.folder(bank))) {
      client.site(bank).send(Request.get("/v1/clusterings/1")).orFail();
      return client.site(bank).send(Request.get("/v1/clusterings/1/audit/pseudonyms")).status();
    }
  }

  private void makeFolders(SeparateSites sites, Map<String, String> options) throws IOException {
    Path list = scratch.resolve("hosts.txt");
    Files.write(list, SITES.stream().map(site -> site + " localhost").toList());
    for (String site : SITES) {
      String option = options.getOrDefault(site, "--voters=1");
      succeed(
          "hosts", sites.folder(site), list, "--site", site, "--port", sites.firstPort(), option);
    }
    for (String site : SITES) {
      for (String other : SITES) succeed("trust", sites.folder(site), sites.certificate(other));
    }
  }
}
