package org.crosscut.cli;

import static org.crosscut.cli.Commands.assertContains;
import static org.crosscut.cli.Commands.notesOf;
import static org.crosscut.cli.Commands.refuse;
import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.crosscut.lab.generate.DatasetFiles;
import org.crosscut.lab.generate.Payments;
import org.crosscut.lab.generate.Towns;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code run}, with real processes. */
@Timeout(300)
class OneNodeASiteTest {
  private static final String NOISE = "These clusters may be noise";

  @TempDir Path scratch;

  @Test
  void nineBanksOverSlowLinksKeepEveryPromiseAndLeaveNoProcess() throws IOException {
    Path input = scratch.resolve("transfers");
    Path out = scratch.resolve("out");
    DatasetFiles.write(new Payments(5_000, 75_000, 20, 1).build(), input, true);
    List<ProcessHandle> before = ProcessHandle.current().children().toList();

    succeed("run", input, "--k", 20, "--out", out, "--wan", "--audit", "--parquet");

    assertContains(succeed("verify", input, out), "ok      epsilon");
    assertContains(Files.readString(out.resolve("clustering.json")), "\"observed\"");
    assertTrue(Files.exists(out.resolve("labels.parquet")));
    assertEquals(
        List.of(), ProcessHandle.current().children().filter(p -> !before.contains(p)).toList());
  }

  @Test
  void oneFileIsSplitAmongItsBanksAndIdsComeBackAsTheyWere() throws IOException {
    Path out = scratch.resolve("out");
    succeed("run", twoTriangles(), "--k", 2, "--method", "textbook", "--out", out);

    List<String> rows = Files.readAllLines(out.resolve("labels.csv"));
    List<List<String>> clusters = List.of(new ArrayList<>(), new ArrayList<>());
    rows.stream()
        .skip(1)
        .sorted()
        .forEach(
            row -> clusters.get(row.endsWith(",0") ? 0 : 1).add(row.replaceFirst(",\\d$", "")));
    assertEquals(
        Set.of(
            List.of("east,\"x,y\"", "north,007", "north,7"),
            List.of("east,007", "east,7", "north,ü")),
        Set.copyOf(clusters));
  }

  /** With no communities to find, any difference in the order of the vertices would show. */
  @Test
  void theSameInputAndSeedGiveTheSameLabels() throws IOException {
    Path input = scratch.resolve("transfers");
    DatasetFiles.write(new Payments(600, 6_000, 1, 1).banks(2).build(), input, true);
    List<List<String>> labels = new ArrayList<>();
    for (String out : List.of("first", "second")) {
      String notes = notesOf("run", input, "--k", 6, "--seed", 5, "--out", scratch.resolve(out));
      assertContains(notes, NOISE);
      assertContains(Files.readString(scratch.resolve(out).resolve("clustering.json")), NOISE);
      labels.add(Files.readAllLines(scratch.resolve(out).resolve("labels.csv")));
    }
    assertEquals(601, labels.getFirst().size());
    assertEquals(labels.getFirst(), labels.getLast());
  }

  @Test
  void centralWarnsOfNoiseAndNotOfCommunities() throws IOException {
    for (double leaving : new double[] {1, 0.1}) {
      Path input = scratch.resolve("towns" + leaving);
      DatasetFiles.write(new Towns(6, 100, 10, leaving, 1).build(1), input, false);
      String notes = notesOf("central", input, "--k", 6, "--out", scratch.resolve("central"));
      assertEquals(leaving == 1, notes.contains(NOISE), notes);
    }
  }

  @Test
  void verifyTakesItsBanksFromTheExportAndRefusesARunOfAnotherK() throws IOException {
    Path input = Files.writeString(twoTriangles(), "north;7;west;1;5\n", StandardOpenOption.APPEND);
    Path out = scratch.resolve("out");
    succeed("run", input, "--k", 2, "--banks", "north,east", "--skip", "outsiders", "--out", out);
    succeed("verify", input, out, "--skip", "outsiders");

    Path central = scratch.resolve("central");
    succeed("central", twoTriangles(), "--k", 3, "--out", central);
    refuse("another k", "verify", twoTriangles(), out, "--central", central);
  }

  @Test
  void anImpossibleRoundIsRefusedAndExportsNothing() throws IOException {
    Path out = scratch.resolve("out");
    refuse("refused", "run", twoTriangles(), "--k", 7, "--out", out);
    assertFalse(Files.exists(out.resolve("clustering.json")));
  }

  private Path twoTriangles() throws IOException {
    return Files.writeString(
        scratch.resolve("all.csv"),
        """
        From Bank;From Account;To Bank;To Account;Amount
        north;007;north;7;100,50
        north;7;east;x,y;100
        east;x,y;north;007;100
        east;007;east;7;100
        east;7;north;ü;100
        north;ü;east;007;100
        north;7;east;7;0,5
        """);
  }
}
