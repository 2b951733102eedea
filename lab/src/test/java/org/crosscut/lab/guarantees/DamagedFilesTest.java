package org.crosscut.lab.guarantees;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.ClusterSpec;
import org.junit.jupiter.api.Test;

/** Label files that rot under a running voter, and keep their modification times. */
class DamagedFilesTest {
  private static final Request LABELS = Request.get("/v1/clusterings/latest/labels");

  @Test
  void aDamagedTableIsMappedAnewOnceMendedAndOtherwiseReportedAndDoneWithout() throws IOException {
    try (Scene scene = new Scene(ClusterSpec.of(List.of("bank0"), 1))) {
      scene.ingest(Scene.payments(1000, 1), 0);
      scene.round();
      SiteClient bank = scene.client().site("bank0");
      String sound = bank.send(LABELS).orFail().text();
      Path file = labelsFile(scene);
      byte[] content = Files.readAllBytes(file);

      rot(file);
      assertEquals(503, bank.ask("bank0-1", LABELS).status());
      await(() -> hasTrouble(scene));
      // As a voter's copy would come.
      Files.move(Files.write(file.resolveSibling("copy"), content), file, REPLACE_EXISTING);
      await(() -> !hasTrouble(scene));
      assertEquals(sound, bank.send(LABELS).orFail().text());
      Path maps =
          Path.of(
              "/proc/" + scene.client().file().site("bank0").nodes().getFirst().pid() + "/maps");
      await(() -> !Files.exists(maps) || !text(maps).contains(file.getFileName() + " (deleted)"));

      rot(file);
      scene.ingest(Scene.payments(1100, 1), 1);
      assertEquals(2, scene.round().id());
      await(() -> !hasTrouble(scene));
    }
  }

  private static boolean hasTrouble(Scene scene) {
    return scene.leaderOf("bank0").troubles().stream().anyMatch(t -> t.kind().equals("files"));
  }

  private static Path labelsFile(Scene scene) throws IOException {
    return Scene.files(scene.cluster().data("bank0-1").resolve("files")).stream()
        .filter(file -> text(file).contains("crosscut.labels.labels"))
        .findFirst()
        .orElseThrow();
  }

  private static void rot(Path file) throws IOException {
    FileTime before = Files.getLastModifiedTime(file);
    try (RandomAccessFile out = new RandomAccessFile(file.toFile(), "rw")) {
      int first = out.read();
      out.seek(0);
      out.write(first ^ 4);
    }
    Files.setLastModifiedTime(file, before);
  }

  private static String text(Path file) {
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void await(BooleanSupplier condition) {
    assertTrue(Tasks.await(Duration.ofSeconds(60), condition));
  }
}
