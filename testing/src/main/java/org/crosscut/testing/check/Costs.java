package org.crosscut.testing.check;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * How long jobs took, and how many cores they are given. The seconds only order the queue.
 *
 * <pre>
 * Line = name SP cores SP seconds
 * </pre>
 */
record Costs(Map<String, Cost> byName) {
  record Cost(int cores, long seconds) {}

  /** A new class may start a cluster, and may be long, so it has a full lane and an early turn. */
  private static final Cost UNKNOWN = new Cost(4, 60);

  static Costs read(Path file) throws IOException {
    Map<String, Cost> byName = new TreeMap<>();
    for (String line : Files.readAllLines(file)) {
      String[] fields = line.split(" ", -1);
      byName.put(fields[0], new Cost(Integer.parseInt(fields[1]), Long.parseLong(fields[2])));
    }
    return new Costs(byName);
  }

  Cost of(Job job) {
    return byName.getOrDefault(job.name(), UNKNOWN);
  }

  void write(Path file) throws IOException {
    Files.writeString(
        file,
        new TreeMap<>(byName)
            .entrySet().stream()
                .map(e -> e.getKey() + " " + e.getValue().cores() + " " + e.getValue().seconds())
                .collect(Collectors.joining("\n", "", "\n")));
  }
}
