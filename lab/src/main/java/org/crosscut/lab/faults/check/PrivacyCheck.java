package org.crosscut.lab.faults.check;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.crosscut.lab.faults.history.Call;
import org.crosscut.lab.faults.history.History;
import org.crosscut.lab.faults.history.Workload;

/**
 * Looks for account ids in all that the hub answered, and in its nodes' logs and disks if the
 * history's folder has them. Faults take the paths of errors, whose messages may quote data.
 */
record PrivacyCheck(History history, Findings findings) {
  void run() throws IOException {
    history.calls().stream()
        .filter(call -> history.isHub(call.site()) && call.status() != Call.NO_REPLY)
        .forEach(call -> check(history.text(call), call));
    for (Path file : hubFiles()) {
      check(Files.readString(file, StandardCharsets.ISO_8859_1), file);
    }
  }

  private void check(String text, Object source) {
    findings.expect(
        Promise.RAW_EDGES_STAY_HOME,
        !Workload.ANY_NAME.matcher(text).find(),
        "an account id reached the hub: %s",
        source);
  }

  /** Those that are named after one of its nodes, or lie in a folder that is. */
  private List<Path> hubFiles() throws IOException {
    try (Stream<Path> paths = Files.walk(history.folder())) {
      return paths
          .filter(Files::isRegularFile)
          .filter(path ->
              StreamSupport.stream(history.folder().relativize(path).spliterator(), false)
                  .anyMatch(name -> name.toString().matches("(hub|standby)-\\d+(\\.log)?")))
          .toList();
    }
  }
}
