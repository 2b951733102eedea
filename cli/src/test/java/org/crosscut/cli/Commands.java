package org.crosscut.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.crosscut.client.Tasks;

/** Runs commands as a user types them. The command runs in this JVM; nodes get their own. */
final class Commands {
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  private record Result(int code, String out, String err) {}

  private Commands() {}

  /** Returns standard output. */
  static String succeed(Object... words) {
    Result result = run(words);
    assertEquals(0, result.code, () -> Arrays.toString(words) + "\n" + result.out + result.err);
    return result.out;
  }

  /** Returns what a command that succeeds says on standard error. */
  static String notesOf(Object... words) {
    Result result = run(words);
    assertEquals(0, result.code, result.err);
    return result.err;
  }

  /** Demands a failure whose message holds {@code cause}, and no stack trace. */
  static void refuse(String cause, Object... words) {
    Result result = run(words);
    assertNotEquals(0, result.code, result.out);
    assertContains(result.err, cause);
    assertFalse(result.err.contains("Exception") || result.err.contains("\tat "), result.err);
  }

  /** Waits until the command, which may be run many times, fails and says {@code cause}. */
  static void awaitRefusal(String cause, Object... words) {
    await(result -> result.code != 0 && (result.out + result.err).contains(cause), words);
  }

  /** Waits until the command succeeds, and returns its standard output. */
  static String awaitSuccess(Object... words) {
    return await(result -> result.code == 0, words).out;
  }

  /** The command line of a JVM of its own that runs a command. */
  static List<String> inOwnJvm(List<String> jvmOptions, Object... words) {
    List<String> line = new ArrayList<>();
    line.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    line.addAll(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xmx512m"));
    line.addAll(jvmOptions);
    line.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    Arrays.stream(words).map(String::valueOf).forEach(line::add);
    return line;
  }

  private static Result await(Predicate<Result> wanted, Object... words) {
    List<Result> results = new ArrayList<>();
    assertTrue(
        Tasks.await(PATIENCE, () -> results.add(run(words)) && wanted.test(results.getLast())),
        () -> Arrays.toString(words) + "\n" + results.getLast().out + results.getLast().err);
    return results.getLast();
  }

  static void assertContains(String text, String part) {
    assertTrue(text.contains(part), () -> "no \"" + part + "\" in:\n" + text);
  }

  private static Result run(Object... words) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int code =
        Main.commandLine()
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(err, true))
            .execute(Arrays.stream(words).map(String::valueOf).toArray(String[]::new));
    return new Result(code, out.toString(), err.toString());
  }
}
