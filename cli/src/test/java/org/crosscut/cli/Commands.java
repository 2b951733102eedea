package org.crosscut.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;

/** Runs commands as a user types them. The command runs in this JVM; nodes get their own. */
final class Commands {
  private record Result(int code, String out, String err) {}

  private Commands() {}

  /** Returns standard output. */
  static String succeed(Object... words) {
    Result result = run(words);
    assertEquals(0, result.code, () -> Arrays.toString(words) + "\n" + result.out + result.err);
    return result.out;
  }

  /** Demands a failure whose message holds {@code cause}, and no stack trace. */
  static void refuse(String cause, Object... words) {
    Result result = run(words);
    assertNotEquals(0, result.code, result.out);
    assertContains(result.err, cause);
    assertFalse(result.err.contains("Exception") || result.err.contains("\tat "), result.err);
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
