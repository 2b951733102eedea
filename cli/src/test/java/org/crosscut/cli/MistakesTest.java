package org.crosscut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.crosscut.cli.Commands.assertContains;
import static org.crosscut.cli.Commands.refuse;
import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Mistakes are named before any process starts or any file is touched. */
class MistakesTest {
  @TempDir Path scratch;

  @Test
  void everyCommandHasHelpWithAnExampleOfItself() {
    for (String command : Main.commandLine().getSubcommands().keySet()) {
      if (!command.equals("help")) {
        String examples = succeed(command, "--help").replaceFirst("(?s).*Examples:", "");
        assertContains(examples, "crosscut " + command);
      }
    }
  }

  @Test
  void upRefusesWhatIsNoCluster() {
    Path folder = scratch.resolve("cluster");
    refuse("--banks", "up", folder);
    refuse("cannot name a bank", "up", folder, "--banks", "a,hub");
    refuse("named twice", "up", folder, "--banks", "a,a");
    refuse("voting nodes", "up", folder, "--banks", "a", "--hub-nodes", 0);
    refuse("--schedule-k", "up", folder, "--banks", "a", "--schedule", "2:30");
    refuse("time zone", "up", folder, "--banks", "a", "--zone", "Mars/Olympus");
    refuse("above zero", "up", folder, "--banks", "a", "--wan-mbps", 0);
    assertFalse(Files.exists(folder));
  }

  @Test
  void upSaysWhenItsLinksWouldRunOutOfFiles() throws IOException, InterruptedException {
    Path folder = scratch.resolve("cluster");
    String banks = IntStream.range(0, 64).mapToObj(bank -> "b" + bank).collect(joining(","));
    List<String> line = new ArrayList<>(List.of("sh", "-c", "ulimit -n 1024; exec \"$@\"", "sh"));
    line.addAll(Commands.inOwnJvm(List.of(), "up", folder, "--banks", banks));

    Process up = new ProcessBuilder(line).redirectErrorStream(true).start();

    assertContains(up.inputReader(UTF_8).readAllAsString(), "the limit is 1024. Raise it");
    assertEquals(1, up.waitFor());
    assertFalse(Files.exists(folder));
  }

  @Test
  void upLeavesOtherFilesAlone() throws IOException {
    Path file = Files.writeString(scratch.resolve("thesis.txt"), "years of work");
    refuse("not empty", "up", scratch, "--banks", "a");
    refuse("no cluster.json", "down", scratch);
    refuse("no cluster.json", "status", scratch);
    try (var entries = Files.list(scratch)) {
      assertEquals(List.of(file), entries.toList());
    }
  }

  @Test
  void runChecksItsOptionsAndInputFirst() throws IOException {
    Path out = scratch.resolve("out");
    Path input = scratch.resolve("all.csv");
    refuse("does not exist", "run", input, "--k", 2, "--out", out);
    Files.writeString(
        input, "from_bank,from_account,to_bank,to_account,amount\na,1,b,2,\"1,234\"\n");
    refuse("k must be", "run", input, "--k", 0, "--out", out);
    refuse("epsilon must be", "run", input, "--k", 2, "--epsilon", 1, "--out", out);
    refuse("groups were removed", "run", input, "--k", 2, "--group-size", 4, "--out", out);
    refuse("line 2", "run", input, "--k", 2, "--out", out, "--all-banks");
    refuse(
        "without --bank",
        "run",
        input,
        "--k",
        2,
        "--out",
        out,
        "--all-banks",
        "--bank",
        "a",
        "--decimal",
        "point");
    refuse("line 2", "run", input, "--k", 2, "--out", out);
    assertFalse(Files.exists(out));
    assertContains(succeed("inspect", input, "--decimal", "comma"), "1.234");
    assertContains(succeed("inspect", input, "--decimal", "point"), "1234");
  }
}
