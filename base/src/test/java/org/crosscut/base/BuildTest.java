package org.crosscut.base;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BuildTest {
  @TempDir Path folder;

  @Test
  void onlyTheClassesTellBuildsApart() throws IOException {
    String build = buildOf("code", 0);

    assertEquals(build, buildOf("code", 1L << 40));
    assertNotEquals(build, buildOf("other code", 0));
    assertNotEquals(build, Build.of(List.of(folder.resolve("gone.jar").toFile())));
  }

  private String buildOf(String code, long builtMillis) throws IOException {
    Path jar = folder.resolve("crosscut-test.jar");
    try (ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(jar))) {
      ZipEntry entry = new ZipEntry("A.class");
      entry.setTime(builtMillis);
      out.putNextEntry(entry);
      out.write(code.getBytes(UTF_8));
      out.putNextEntry(new ZipEntry("pom.properties"));
      out.write(Long.toString(builtMillis).getBytes(UTF_8));
    }
    return Build.of(List.of(jar.toFile()));
  }
}
