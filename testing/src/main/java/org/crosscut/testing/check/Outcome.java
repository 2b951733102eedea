package org.crosscut.testing.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * How many tests ended in each way.
 *
 * @param failures what a person needs to know of those that failed
 */
record Outcome(long passed, long failed, long skipped, String failures) {
  static final Outcome NONE = new Outcome(0, 0, 0, "");

  static Outcome failure(String reason) {
    return new Outcome(0, 1, 0, reason);
  }

  static Outcome read(Path file) throws IOException {
    String[] parts = Files.readString(file).split(" ", 4);
    return new Outcome(
        Long.parseLong(parts[0]), Long.parseLong(parts[1]), Long.parseLong(parts[2]), parts[3]);
  }

  void write(Path file) throws IOException {
    // A message may hold half a surrogate pair, which getBytes replaces and writeString refuses.
    Files.write(file, (passed + " " + failed + " " + skipped + " " + failures).getBytes(UTF_8));
  }

  long tests() {
    return passed + failed + skipped;
  }

  Outcome plus(Outcome other) {
    return new Outcome(
        passed + other.passed,
        failed + other.failed,
        skipped + other.skipped,
        failures + other.failures);
  }

  String counts() {
    return passed + " passed, " + failed + " failed, " + skipped + " skipped";
  }
}
