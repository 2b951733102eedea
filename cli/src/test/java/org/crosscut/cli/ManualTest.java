package org.crosscut.cli;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The command lines that the README and the manual print. */
class ManualTest {
  private static final Pattern EXAMPLE =
      Pattern.compile("(?m)^ *(?:\\w+=\\S+ )?(?:bin/)?crosscut ([^#>&\\n]+)");

  @Test
  void everyExampleHasKnownOptionsAndAllRequiredOnes() throws IOException {
    List<String> examples = new ArrayList<>();
    for (Path page : pages()) {
      EXAMPLE.matcher(Files.readString(page)).results().forEach(it -> examples.add(it.group(1)));
    }
    assertTrue(examples.size() > 50, examples.size() + " examples");
    for (String example : examples) {
      String[] words = example.strip().split(" +", -1);
      assertDoesNotThrow(() -> Main.commandLine().parseArgs(words), example);
    }
  }

  private static List<Path> pages() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../docs"))) {
      return Stream.concat(Stream.of(Path.of("../README.md")), files)
          .filter(file -> file.toString().endsWith(".md"))
          .toList();
    }
  }
}
