package org.crosscut.site.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.crosscut.base.files.Disk;
import org.crosscut.net.tls.Revoked;
import org.crosscut.protocol.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HearsayTest {
  private static final List<Revoked> HEARD = List.of(new Revoked("key", "a-1"));

  @Test
  void aFileOfRelease05IsReadAndThenNoFlippedBitIsBelieved(@TempDir Path folder)
      throws IOException {
    Hearsay<Revoked> file =
        new Hearsay<>(Files.write(folder.resolve("revoked"), Json.write(HEARD)));
    assertEquals(HEARD, file.read(Revoked[].class));
    assertTrue(file.save(HEARD));
    assertFalse(file.save(HEARD));
    for (Path stored : Disk.list(folder)) {
      byte[] sound = Files.readAllBytes(stored);
      for (int at = 0; at < sound.length; at++) {
        byte[] damaged = sound.clone();
        damaged[at] ^= 2;
        Files.write(stored, damaged);
        assertEquals(List.of(), file.read(Revoked[].class));
      }
      Files.write(stored, sound);
    }
    assertEquals(HEARD, file.read(Revoked[].class));
    assertFalse(file.save(HEARD));
  }
}
