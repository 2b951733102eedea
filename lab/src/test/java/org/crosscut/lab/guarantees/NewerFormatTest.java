package org.crosscut.lab.guarantees;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.crosscut.base.files.ContentName;
import org.crosscut.base.files.Disk;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Request;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.lab.guarantees.NewerFormats.Found;
import org.junit.jupiter.api.Test;

/** A voter that meets a later release's data exits, says why, and leaves its disk as it was. */
class NewerFormatTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final List<String> NODES = List.of("bank0-1", "hub-1");

  @Test
  void eachStoredFormatIsRefusedByName() throws IOException {
    ClusterSpec spec = ClusterSpec.of(Scene.BANKS.subList(0, 2), 1);
    try (Scene scene = new Scene(spec)) {
      scene.ingest(Scene.payments(2000, 2), 1);
      scene.round();
      Path checkpoints = scene.cluster().data("bank0-1").resolve("log/checkpoints");
      assertTrue(Tasks.await(PATIENCE, () -> hasCheckpoint(checkpoints)));
      scene.ingest(Scene.payments(100, 2), 2);
      long last = scene.round().id();
      scene.cluster().kill(NODES.toArray(String[]::new));
      Set<String> formats = new HashSet<>();
      Tasks.map(NODES, node -> raiseEach(scene, node)).forEach(formats::addAll);
      Set<String> expected =
          Set.of("banks", "log-owner", "commit-mark", "checkpoint", "rounds", "round event");
      assertTrue(formats.containsAll(expected) && formats.size() > 12, formats.toString());

      scene.cluster().up(spec.forSmallGraphs(), Reporter.SILENT);
      assertEquals(last + 1, scene.round().id());
      assertRefusedWhenRead(scene, "bank0", "outcome", "clusters");
      assertRefusedWhenRead(scene, "bank1", "labels", "labels");
    }
  }

  /** A file of the first clustering, which the checkpoint names by its content. */
  private static void assertRefusedWhenRead(Scene scene, String bank, String kind, String path)
      throws IOException {
    String node = bank + "-1";
    Path checkpoints = scene.cluster().data(node).resolve("log/checkpoints");
    assertTrue(Tasks.await(PATIENCE, () -> hasCheckpoint(checkpoints)));
    scene.cluster().kill(node);
    Path rounds =
        Scene.files(checkpoints).stream()
            .filter(file -> file.endsWith("rounds") && !file.toString().contains("draft"))
            .max(Path::compareTo)
            .orElseThrow();
    byte[] state = Files.readAllBytes(rounds);
    Matcher name =
        Pattern.compile('"' + kind + "\":\"(\\w{64})").matcher(new String(state, ISO_8859_1));
    assertTrue(name.find(), kind);
    Path files = scene.cluster().data(node).resolve("files");
    byte[] bytes = Files.readAllBytes(files.resolve(name.group(1)));
    byte[] raised = NewerFormats.raised(bytes, NewerFormats.envelopesIn(bytes).getLast());
    Path file = Files.write(files.resolve(ContentName.of(raised)), raised);
    replace(rounds, NewerFormats.replacing(state, name.group(1), ContentName.of(raised)));

    scene.cluster().launch(node);
    Request read = Request.get("/v1/clusterings/1/" + path).withTimeout(Duration.ofSeconds(2));
    assertTrue(Tasks.await(PATIENCE, () -> endsOn(scene, bank, read)), kind);
    String said = lastWords(scene.log(node));
    assertTrue(said.startsWith(file + " is in a newer format"), said);
    assertArrayEquals(raised, Files.readAllBytes(file));
  }

  /** An engine that was just starting, as for pending groups, shares the node's log. */
  private static String lastWords(String log) {
    return log.lines()
        .filter(line -> !line.equals("WARNING: Using incubator modules: jdk.incubator.vector"))
        .toList()
        .getLast();
  }

  private static boolean endsOn(Scene scene, String bank, Request read) {
    try {
      var _ = scene.client().site(bank).ask(bank + "-1", read);
      return false;
    } catch (IOException notYetOrNoLonger) {
      return !scene.cluster().isRunning(bank + "-1");
    }
  }

  /** A kill may leave a checkpoint beside the next, and only the newest is ever read. */
  private static boolean isSuperseded(Path file) throws IOException {
    for (Path folder = file; folder.getParent() != null; folder = Disk.parent(folder)) {
      if (Disk.parent(folder).endsWith("checkpoints")) {
        Path own = folder;
        return Disk.list(Disk.parent(folder)).stream()
            .anyMatch(other -> other.compareTo(own) > 0 && !other.endsWith("draft"));
      }
    }
    return false;
  }

  private static boolean hasCheckpoint(Path checkpoints) {
    String[] names = checkpoints.toFile().list((_, name) -> name.matches("\\d+"));
    return names != null && names.length > 0;
  }

  private static Set<String> raiseEach(Scene scene, String node) {
    Set<String> formats = new HashSet<>();
    try {
      for (Path file : stored(scene.cluster().data(node)).keySet()) {
        // Clusterings' files are named by their content, and read only when they are asked for.
        if (file.startsWith(scene.cluster().data(node).resolve("files"))) continue;
        if (isSuperseded(file)) continue;
        for (Found envelope : NewerFormats.envelopesIn(Files.readAllBytes(file)).reversed()) {
          if (formats.add(envelope.format())) assertRefused(scene, node, file, envelope);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return formats;
  }

  private static void assertRefused(Scene scene, String node, Path file, Found envelope)
      throws IOException {
    Map<Path, byte[]> originals = raise(file, envelope);
    Map<Path, String> before = stored(scene.cluster().data(node));
    int logged = scene.log(node).length();
    scene.cluster().launch(node);
    assertTrue(Tasks.await(PATIENCE, () -> !scene.cluster().isRunning(node)), file + " was taken");
    String said = lastWords(scene.log(node).substring(logged));
    // These are written in an older version until the level rises.
    int newest =
        Map.of("crosscut.transfers", 8, "crosscut.ledger", 11)
            .getOrDefault(envelope.format(), envelope.version());
    String versions =
        "%s is in a newer format: \"%s\" has version %d, and this release reads up to version %d"
            .formatted(file.getFileName(), envelope.format(), NewerFormats.VERSION, newest);
    assertTrue(said.contains(versions), said);
    assertEquals(before, stored(scene.cluster().data(node)), file.toString());
    for (var original : originals.entrySet()) Files.write(original.getKey(), original.getValue());
  }

  private static Map<Path, byte[]> raise(Path file, Found envelope) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    byte[] raised = NewerFormats.raised(bytes, envelope);
    if (String.valueOf(file.getFileName()).startsWith("log_")) NewerFormats.sealEntries(raised);
    return replace(file, raised);
  }

  /** Also in a checkpoint's manifest. Returns what the changed files held. */
  private static Map<Path, byte[]> replace(Path file, byte[] raised) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, raised);
    Map<Path, byte[]> originals = new HashMap<>(Map.of(file, bytes));
    Path manifest = file.resolveSibling("../manifest");
    if (Files.exists(manifest)) {
      byte[] parts = Files.readAllBytes(manifest);
      originals.put(manifest, parts);
      Files.write(
          manifest, NewerFormats.replacing(parts, ContentName.of(bytes), ContentName.of(raised)));
    }
    return originals;
  }

  /** Each file's hash, but for those that no start reads. */
  private static Map<Path, String> stored(Path data) throws IOException {
    Map<Path, String> hashes = new TreeMap<>();
    for (Path file : Scene.files(data)) {
      if (!data.relativize(file)
          .toString()
          .matches("(groups|ledger|messages|rehearsal|sent|timelines)/.*|.*(probe|draft).*")) {
        hashes.put(file, ContentName.of(file));
      }
    }
    return hashes;
  }
}
