package org.crosscut.client.input;

import static org.crosscut.client.input.Surroundings.nameOf;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.crosscut.client.Failure;
import org.crosscut.protocol.Json;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * What Databricks leaves in each folder that it writes: {@code _started_ID} as a write begins, and
 * {@code _committed_ID}, with the parts that it added and removed, once it has succeeded.
 */
final class CommitMarkers {
  private static final Pattern MARKER = Pattern.compile("_(started|committed)_(\\d+)");
  private static final Pattern WRITE = Pattern.compile("-tid-(\\d+)-");

  private final Path folder;
  private final Set<String> writes = new HashSet<>();
  private final Set<String> added = new TreeSet<>();
  private final Set<String> removed = new HashSet<>();

  CommitMarkers(Path folder) {
    this.folder = folder;
    for (Path file : Parts.list(folder)) {
      Matcher marker = MARKER.matcher(nameOf(file));
      if (marker.matches()) {
        writes.add(marker.group(2));
        if (marker.group(1).equals("committed")) read(file);
      }
    }
  }

  private void read(Path marker) {
    try {
      JsonNode commit = Json.MAPPER.readTree(marker);
      commit.required("added").forEach(part -> added.add(part.asString()));
      commit.path("removed").forEach(part -> removed.add(part.asString()));
    } catch (JacksonException _) {
      throw new Failure(
          marker + " cannot be read, and says which parts count. Copy the folder again.");
    }
  }

  /** Whether the part is replaced, or from a write that has not succeeded. */
  boolean exclude(Path part) {
    Matcher write = WRITE.matcher(nameOf(part));
    return removed.contains(nameOf(part))
        || (write.find() && writes.contains(write.group(1)) && !added.contains(nameOf(part)));
  }

  void requireAllParts() {
    for (String part : added) {
      if (!removed.contains(part) && !Files.exists(folder.resolve(part))) {
        throw new Failure(
            "%s lacks %s, which its _committed file lists. Copy the folder again."
                .formatted(folder, part));
      }
    }
  }
}
