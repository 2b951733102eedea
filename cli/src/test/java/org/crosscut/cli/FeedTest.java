package org.crosscut.cli;

import static org.crosscut.cli.Commands.assertContains;
import static org.crosscut.cli.Commands.refuse;
import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code feed} and {@code score}, with real processes. */
@Timeout(300)
class FeedTest {
  @TempDir Path scratch;

  @Test
  void aFedGraphIsScoredBankByBankAndAStrayTransferIsNoticed() throws IOException {
    Path dir = scratch.resolve("cluster");
    succeed(
        "up", dir, "--banks", "bank0,bank1", "--nodes-per-bank", 1, "--hub-nodes", 1, "--small");
    try {
      succeed("feed", dir, "--accounts", 10_000, "--only", "bank1");
      succeed("feed", dir, "--accounts", 10_000);
      String live =
          succeed("feed", dir, "--accounts", 10_000, "--night", 1, "--rate", 2000, "--seconds", 1);
      assertContains(live, "p99");
      for (int run = 0; run < 2; run++) {
        succeed(
            "feed",
            dir,
            "--accounts",
            10_000,
            "--night",
            2,
            "--transfers",
            5000,
            "--day=2027-03-01",
            "--transaction-ids");
      }
      for (int run = 0; run < 2; run++) {
        succeed("feed", dir, "--accounts=10000", "--night=3", "--day=2027-03-04", "--days=3");
      }
      refuse("needs --day", "feed", dir, "--accounts", 10_000, "--days", 3);
      refuse("--month needs --day", "feed", dir, "--accounts", 10_000, "--month");
      refuse("another graph", "feed", dir, "--accounts", 20_000);
      succeed("round", dir, "--k", 10);

      assertContains(succeed("score", dir, "--only", "bank0"), "bank0.score-1.json");
      String score = succeed("score", dir);
      assertContains(score, "labels 10,008 accounts");
      assertContains(score, "Rings found: 1 of 1");
      assertTrue(score.matches("(?s).*Rand index: (0\\.9|1\\.0).*"), score);

      Path stray = Files.createDirectory(scratch.resolve("stray"));
      String id = "DE51370400003141592653";
      Files.writeString(
          stray.resolve("bank0.csv"),
          "from_bank,from_account,to_bank,to_account,amount\nbank0,%s,bank0,%s,5\n"
              .formatted(id, id));
      succeed("ingest", dir, stray, "--as-new");
      succeed("round", dir, "--k", 10);
      refuse("the cut of bank0 holds", "score", dir);
    } finally {
      succeed("down", dir);
    }
  }
}
