package org.crosscut.client.export;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.crosscut.base.files.Disk;
import org.crosscut.client.Failure;
import org.crosscut.protocol.Json;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * The files that an export has left in a folder. Only those may be replaced: the user's own may
 * have the same names.
 *
 * @param files the manifest first
 */
record EarlierExport(Path out, List<String> files) {
  /** The manifest's field that lists the other files. */
  static final String FILES = "files";

  /** Lists the old files and the new while there is no manifest, in case the export is killed. */
  private static final String CHANGING = ".crosscut-export.json";

  static EarlierExport in(Path out) throws IOException {
    boolean wasKilled = Files.exists(out.resolve(CHANGING));
    JsonNode record = read(out.resolve(wasKilled ? CHANGING : Export.MANIFEST));
    if (!wasKilled && !record.has("cuts")) return new EarlierExport(out, List.of());
    List<String> listed = record.path(FILES).valueStream().map(JsonNode::asString).toList();
    // Up to 0.5 an export listed nothing, but left no other file under any of its names.
    return new EarlierExport(
        out,
        Export.filesIn(out).stream()
            .filter(
                name -> listed.isEmpty() || listed.contains(name) || name.equals(Export.MANIFEST))
            .toList());
  }

  private static JsonNode read(Path file) throws IOException {
    if (!Files.isRegularFile(file)) return MissingNode.getInstance();
    try {
      return Json.MAPPER.readTree(Files.readAllBytes(file));
    } catch (StreamReadException noManifest) {
      return MissingNode.getInstance();
    }
  }

  void requireRoomFor(List<String> names) {
    List<String> taken =
        Export.filesIn(out).stream()
            .filter(name -> names.contains(name) && !files.contains(name))
            .toList();
    if (!taken.isEmpty()) {
      throw new Failure(
          "%s holds %s, which no export wrote and this one would replace. Choose another --out."
              .formatted(out, String.join(", ", taken)));
    }
  }

  /** Makes way for files of these names, or refuses and changes nothing. */
  void removeFor(List<String> names) throws IOException {
    requireRoomFor(names);
    List<String> both = Stream.concat(files.stream(), names.stream()).toList();
    Disk.write(out.resolve(CHANGING), Json.write(Map.of(FILES, both)));
    for (String name : files) {
      Files.delete(out.resolve(name));
    }
  }

  /** The new manifest is in place. */
  void replaced() throws IOException {
    Files.delete(out.resolve(CHANGING));
  }
}
