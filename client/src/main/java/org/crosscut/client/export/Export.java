package org.crosscut.client.export;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.crosscut.client.Folders;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.cluster.Link;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.Manifest;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes the files of one clustering, whatever is published meanwhile.
 *
 * <p>Files are gathered in a hidden folder first. Then any earlier export's files go, manifest
 * first, and the new ones move in, manifest last. So a folder with a manifest never mixes two.
 */
public final class Export {
  static final String MANIFEST = "clustering.json";
  static final String LABELS = "labels.csv";
  static final String CLUSTERS = "clusters.csv";
  static final String SPARSIFIER = "sparsifier.csv";

  private static final List<String> FILES =
      List.of(
          MANIFEST,
          LABELS,
          CLUSTERS,
          SPARSIFIER,
          Copies.SPREADSHEET_LABELS,
          Copies.PARQUET_LABELS,
          Copies.PARQUET_CLUSTERS);

  /** Files beyond the three that every export has. */
  public enum Extra {
    /** The merged sparsifier, with its accounts named. */
    AUDIT,
    /** The labels and the cluster table as Parquet. */
    PARQUET,
    /** The labels in a form whose ids a spreadsheet keeps as text. */
    SPREADSHEET
  }

  private final ClusterClient cluster;
  private final long id;
  private final Path draft;

  private Export(ClusterClient cluster, long id, Path draft) {
    this.cluster = cluster;
    this.id = id;
    this.draft = draft;
  }

  /** Writes clustering {@code id} into {@code out}, and returns the manifest that it wrote. */
  public static Manifest write(
      ClusterClient cluster, long id, Path out, Set<Extra> extras, Reporter reporter) {
    try {
      Path draft = Files.createTempDirectory(Files.createDirectories(out), ".export-");
      try {
        Manifest manifest = new Export(cluster, id, draft).gather(extras, reporter);
        moveIn(draft, out);
        return manifest;
      } finally {
        Folders.delete(draft);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Manifest gather(Set<Extra> extras, Reporter reporter) throws IOException {
    reporter.progress("Exporting clustering " + id);
    ObjectNode manifest = manifest(reporter);
    Files.writeString(draft.resolve(MANIFEST), Json.pretty(manifest));
    if (extras.contains(Extra.AUDIT)) {
      NamedSparsifier.write(cluster, id, draft, reporter);
    }
    writeLabels();
    ClusterTable.fetch(cluster.hub(), id).write(draft.resolve(CLUSTERS));
    if (extras.contains(Extra.PARQUET)) {
      reporter.progress("Writing Parquet");
      Copies.writeParquet(draft);
    }
    if (extras.contains(Extra.SPREADSHEET)) {
      Copies.writeForSpreadsheets(draft);
    }
    return Json.MAPPER.treeToValue(manifest, Manifest.class);
  }

  /** The hub's manifest, with each bank's exact cut and the link process's count. */
  private ObjectNode manifest(Reporter reporter) {
    Manifest hub = cluster.finishedManifest(id);
    ObjectNode manifest = Json.MAPPER.valueToTree(hub);
    List<String> banks = cluster.banks();
    List<Manifest> own = Tasks.map(banks, bank -> cluster.manifest(bank, id));
    for (int bank = 0; bank < banks.size(); bank++) {
      String name = banks.get(bank);
      manifest
          .withObjectProperty("cuts")
          .set(name, Json.MAPPER.valueToTree(own.get(bank).cuts().get(name)));
    }
    if (cluster.file().link() != null) {
      OptionalLong observed = Link.observedBytes(cluster.folder(), hub);
      observed.ifPresentOrElse(
          bytes -> manifest.withObjectProperty("bytes").put("observed", bytes),
          () -> reporter.note("The link process has no count for this round."));
    }
    return manifest;
  }

  private void writeLabels() throws IOException {
    List<Path> parts =
        Tasks.map(
            cluster.banks(),
            bank -> {
              Path part = draft.resolve("labels of " + bank);
              cluster.site(bank).download("/v1/clusterings/" + id + "/labels", part).orFail();
              return part;
            });
    try (OutputStream all = Files.newOutputStream(draft.resolve(LABELS))) {
      all.write("bank,account,cluster\n".getBytes(StandardCharsets.UTF_8));
      for (Path part : parts) {
        try (InputStream rows = new BufferedInputStream(Files.newInputStream(part))) {
          skipLine(rows);
          rows.transferTo(all);
        }
        Files.delete(part);
      }
    }
  }

  private static void skipLine(InputStream text) throws IOException {
    int next;
    do {
      next = text.read();
    } while (next >= 0 && next != '\n');
  }

  private static void moveIn(Path draft, Path out) throws IOException {
    for (String name : FILES) {
      Files.deleteIfExists(out.resolve(name));
    }
    for (String name : FILES.reversed()) {
      if (Files.exists(draft.resolve(name))) {
        Files.move(draft.resolve(name), out.resolve(name), StandardCopyOption.ATOMIC_MOVE);
      }
    }
  }
}
