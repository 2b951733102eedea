package org.crosscut.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Collectors;

/** The commands of one section of the runbook, for a test to type in their order. */
final class Runbook {
  private final Queue<String> lines;
  private final Map<String, ?> words;

  /** {@code words} take the place of the runbook's examples. */
  Runbook(String heading, Map<String, ?> words) throws IOException {
    this.words = words;
    lines =
        Files.readAllLines(Path.of("../docs/runbook.md")).stream()
            .dropWhile(line -> !line.endsWith("# " + heading))
            .skip(1)
            .takeWhile(line -> !line.startsWith("##"))
            .map(line -> line.replaceFirst(" #.*", "").strip())
            .filter(line -> line.startsWith("crosscut "))
            .collect(Collectors.toCollection(ArrayDeque::new));
  }

  /** The arguments of the next line, which must be that command. */
  Object[] next(String command) {
    List<String> line = List.of(lines.remove().split(" +", -1));
    assertEquals(command, line.get(1));
    return line.stream()
        .skip(1)
        .map(word -> words.containsKey(word) ? words.get(word) : word)
        .toArray();
  }

  void assertDone() {
    assertEquals(List.of(), List.copyOf(lines));
  }
}
