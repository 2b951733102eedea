package org.crosscut.testing.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One process of the check.
 *
 * @param name a test class's full name, or that of a lint
 * @param outcome where a test class writes its outcome. A lint has only its exit code.
 */
record Job(String name, Path folder, List<String> command, Path log, @Nullable Path outcome) {
  private static final int TAIL_LINES = 40;
  private static final Duration DUMP_TIME = Duration.ofSeconds(2);

  /**
   * @param pinning leads the command
   * @param limit after which it counts as hung
   */
  Outcome run(List<String> pinning, Duration limit) throws IOException, InterruptedException {
    List<String> line = new ArrayList<>(pinning);
    line.addAll(command);
    Process process =
        new ProcessBuilder(line)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    process.getOutputStream().close();
    if (!process.waitFor(limit.toMillis(), TimeUnit.MILLISECONDS)) {
      // A JVM answers this signal by writing its threads' stacks to the log.
      new ProcessBuilder("sh", "-c", "kill -QUIT " + process.pid()).start().waitFor();
      process.waitFor(DUMP_TIME.toMillis(), TimeUnit.MILLISECONDS);
      killWithDescendants(process.toHandle());
      return failure("It hung, and was killed after " + limit.toSeconds() + " s.");
    }
    if (process.exitValue() != 0) {
      return failure("It ended with code " + process.exitValue() + ".");
    }
    if (outcome == null) {
      return Outcome.NONE;
    }
    return Files.exists(outcome) ? Outcome.read(outcome) : failure("It ended before its tests.");
  }

  static void killWithDescendants(ProcessHandle process) {
    List<ProcessHandle> descendants = process.descendants().toList();
    process.destroyForcibly();
    descendants.forEach(ProcessHandle::destroyForcibly);
  }

  private Outcome failure(String reason) throws IOException {
    List<String> lines = new String(Files.readAllBytes(log), UTF_8).lines().toList();
    List<String> tail = lines.subList(Math.max(0, lines.size() - TAIL_LINES), lines.size());
    return Outcome.failure(reason + " Its output ends:\n" + String.join("\n", tail));
  }
}
