package org.crosscut.client.export;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.crosscut.base.files.Disk;
import org.crosscut.client.Failure;
import org.crosscut.protocol.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DraftTest {
  @TempDir Path out;

  @ParameterizedTest
  @ValueSource(strings = {"payments.csv", "clustering.json"})
  void theUsersOwnFileIsNotReplaced(String name) throws IOException {
    Path own = Files.writeString(out.resolve(name), "mine");
    assertThrows(Failure.class, () -> export("labels.csv", "payments.csv"));
    assertEquals("mine", Files.readString(own));
    assertHolds(name);
  }

  @Test
  void onlyWhatAnExportWroteIsDeleted() throws IOException {
    Files.writeString(out.resolve("cases.csv"), "mine");
    export("labels.csv", "labels.parquet");
    export("labels.csv");
    assertHolds("cases.csv", "clustering.json", "labels.csv");
  }

  @Test
  void anExportThatListsNoFilesIsReplacedWhole() throws IOException {
    Files.writeString(out.resolve("clustering.json"), "{\"cuts\": {}}");
    Files.writeString(out.resolve("flows.csv"), "old");
    export("labels.csv");
    assertHolds("clustering.json", "labels.csv");
  }

  @Test
  void soIsOneThatWasKilledAsItMovedIn() throws IOException {
    export("labels.csv");
    EarlierExport.in(out).removeFor(List.of("clustering.json", "labels.csv", "flows.csv"));
    Files.writeString(out.resolve("flows.csv"), "half");
    export("labels.csv");
    assertHolds("clustering.json", "labels.csv");
  }

  @Test
  void aRunDoesNotReplaceItsInput() throws IOException {
    export("payments.csv");
    assertThrows(Failure.class, () -> Export.prepare(out, out.resolve("./payments.csv")));
    Export.prepare(out, Files.writeString(out.resolve("transfers.csv"), "mine"));
  }

  private void export(String... names) throws IOException {
    try (Draft draft = new Draft(out)) {
      for (String name : names) {
        Files.writeString(draft.folder().resolve(name), "exported");
      }
      Files.write(
          draft.folder().resolve(Export.MANIFEST),
          Json.write(Map.of("cuts", Map.of(), EarlierExport.FILES, names)));
      draft.moveIn();
    }
  }

  private void assertHolds(String... names) throws IOException {
    assertEquals(
        List.of(names),
        Disk.list(out).stream().map(file -> file.getFileName().toString()).toList());
  }
}
