package org.crosscut.client.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFileTest {
  @Test
  void aSiteMayBeListedWithoutTokens(@TempDir Path folder) throws IOException {
    Files.writeString(
        folder.resolve(ClusterFile.NAME),
        "{\"sites\": {\"north\": {\"ca\": \"north.pem\", \"nodes\": []}}}");
    assertEquals(
        new ClusterFile.Site("north.pem", "", Map.of(), List.of(), List.of()),
        ClusterFile.read(folder).site("north"));
  }
}
