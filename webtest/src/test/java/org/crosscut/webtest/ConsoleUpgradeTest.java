package org.crosscut.webtest;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosscut.base.Weighting;
import org.crosscut.client.Folders;
import org.crosscut.client.Reporter;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.site.NodeConfig.Policy;
import org.crosscut.testing.Trees;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The console on the data of release 0.2, whose window has let two loads expire. */
class ConsoleUpgradeTest {
  private static final Path ARCHIVE = Path.of("../lab/src/test/resources/released/dc584d3.zip");
  private static final List<String> BANKS = List.of("bank0", "bank1", "bank2");

  @Test
  void anOldRingHasWeightsAndTheNextOneTheAmountsOfTheWindow() throws IOException {
    ClusterSpec small = ClusterSpec.of(BANKS, 1);
    Policy window = new Policy(3, Weighting.AMOUNT, "P36500D", null);
    ClusterSpec spec =
        new ClusterSpec(BANKS, small.bank(), small.hub(), 0, true, false, window, true, Set.of());
    try (FileSystem zip = FileSystems.newFileSystem(ARCHIVE);
        Consortium consortium = new Consortium(spec)) {
      consortium.cluster().down();
      for (String node : consortium.cluster().nodes()) {
        Folders.delete(consortium.cluster().data(node));
        Trees.copy(zip.getPath("data", node), consortium.cluster().data(node));
      }
      consortium.cluster().up(spec.forSmallGraphs(), Reporter.SILENT);
      try (Chromium browser = new Chromium(consortium.entry("bank0"))) {
        browser.open("#token=" + consortium.entry("bank0").token(), "Clustering 3");
        browser.open("#/clusters", "Clusters");
        browser.open("#/candidates", "Ring candidates");
        browser.link("Candidate 1").click();
        assertThat(browser.card("Members")).containsText("50 of its 256 accounts are at bank0");
        assertThat(browser.card("Members")).containsText("with weights and no amounts");

        long next = consortium.round(5).id();
        browser.open("#/candidates/1?in=" + next, "Candidate 1");
        assertThat(browser.card("Members")).containsText("Amounts are exact");
      }
      JsonNode ring = consortium.at("bank0").json(Published.LATEST + "/candidates/1/members");
      assertAreInTheWindow(ring.path("payments"), zip.getPath("all", "bank0.csv"));
    }
  }

  /** In release 0.4 the button would have asked for groups again. */
  @Test
  void afterAClusteringWithGroupsTheButtonSaysThatThereAreNone() throws IOException {
    ClusterSpec spec = ClusterSpec.of(BANKS.subList(0, 2), 1);
    try (FileSystem zip = FileSystems.newFileSystem(ARCHIVE.resolveSibling("0.4.0-groups.zip"));
        Consortium consortium = new Consortium(spec)) {
      consortium.cluster().down();
      Folders.delete(consortium.cluster().data("hub-1"));
      Trees.copy(zip.getPath("data", "hub-1"), consortium.cluster().data("hub-1"));
      consortium.cluster().start("hub-1", Reporter.SILENT);
      try (Chromium browser = new Chromium(consortium.entry("hub"))) {
        browser.open("#token=" + consortium.entry("hub").token(), "Clustering 1");
        browser.open("#/rounds", "Rounds");
        assertThat(browser.page().locator("form button")).hasText("Run a round without groups");
        assertThat(browser.page().locator(".caution")).containsText("sample of real pairs");
      }
    }
  }

  private static void assertAreInTheWindow(JsonNode payments, Path window) throws IOException {
    Map<String, BigDecimal> sums = new HashMap<>();
    for (String line : Files.readAllLines(window).stream().skip(1).toList()) {
      String[] cells = line.replace(" ", "").split(",", -1);
      if (cells[0].equals("bank0")) {
        BigDecimal amount = new BigDecimal(cells[4]);
        String payee = cells[2].equals("bank0") ? cells[3] : "";
        sums.merge(String.join(",", cells[1], cells[2], payee), amount, BigDecimal::add);
      }
    }
    List<JsonNode> paid = payments.valueStream().filter(each -> each.has("from_account")).toList();
    assertTrue(paid.size() > 10, paid.toString());
    for (JsonNode each : paid) {
      String pair =
          String.join(
              ",",
              each.path("from_account").asString(),
              each.path("to_bank").asString(),
              each.path("to_account").asString(""));
      assertEquals(
          sums.getOrDefault(pair, BigDecimal.ZERO).doubleValue(),
          each.path("amount").asDouble(),
          1e-6,
          pair);
    }
  }
}
