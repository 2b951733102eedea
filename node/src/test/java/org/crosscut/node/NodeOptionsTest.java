package org.crosscut.node;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class NodeOptionsTest {
  /** The JVM ignores a compile command that matches nothing, so a stale one only slows rounds. */
  @Test
  void everyPackageNamedExists() throws IOException {
    List<String> packages =
        Pattern.compile("org/crosscut(/\\w+)*")
            .matcher(options())
            .results()
            .map(MatchResult::group)
            .toList();
    assertFalse(packages.isEmpty());
    for (String name : packages) {
      assertNotNull(ProcessMain.class.getResource("/" + name), name);
    }
  }

  private static String options() throws IOException {
    try (InputStream file =
        Objects.requireNonNull(ProcessMain.class.getResourceAsStream("engine.options"))) {
      return new String(file.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
