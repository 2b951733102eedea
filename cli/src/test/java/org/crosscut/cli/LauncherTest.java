package org.crosscut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.crosscut.node.ProcessMain;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code bin/crosscut}, laid out as in a release, with this build's classes. */
class LauncherTest {
  @TempDir Path folder;

  @Test
  void aNameWithAnAccentWorksWhereNoLocaleIsSet() throws IOException, InterruptedException {
    Files.writeString(folder.resolve("hosts"), "hub localhost\nsociété localhost\n");
    assertEquals(
        "hub-1\nsociété-1\n",
        outputOf("bin/crosscut hosts made hosts >&2; ls made/nodes; rm -rf made"));
  }

  @ParameterizedTest
  @CsvSource({"retire", "promote", "declare"})
  void anOperatorsCommandPrintsNoWarningOfTheJvm(String command)
      throws IOException, InterruptedException {
    assertEquals("", outputOf("bin/crosscut %s --help 2>&1 >/dev/null".formatted(command)));
  }

  @ParameterizedTest
  @CsvSource({"node, -Xmx300m", "node, -Xmx2g -XX:MaxHeapSize=204800K", "ingest, -Xmx128m"})
  void aSmallHeapNeedsNoOtherOption(String command, String options)
      throws IOException, InterruptedException {
    String help = outputOf("CROSSCUT_OPTS='%s' bin/crosscut %s --help".formatted(options, command));
    assertTrue(help.contains("crosscut " + command), help);
  }

  /** Runs a shell with no locale. */
  private String outputOf(String script) throws IOException, InterruptedException {
    Path bin = Files.createDirectories(folder.resolve("bin"));
    Files.copy(
        Path.of("../bin/crosscut"), bin.resolve("crosscut"), StandardCopyOption.COPY_ATTRIBUTES);
    ProcessBuilder shell =
        new ProcessBuilder("sh", "-c", script)
            .directory(folder.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    Map<String, String> environment = shell.environment();
    environment.keySet().removeIf(name -> name.startsWith("LC_") || name.startsWith("LANG"));
    environment.put("JAVA_HOME", System.getProperty("java.home"));
    Manifest classes = new Manifest();
    classes.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    classes
        .getMainAttributes()
        .put(
            Attributes.Name.CLASS_PATH,
            Pattern.compile(File.pathSeparator)
                .splitAsStream(System.getProperty("java.class.path"))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(Collectors.joining(" ")));
    Path jar = Files.createDirectories(folder.resolve("lib")).resolve("classes.jar");
    try (InputStream options = ProcessMain.class.getResourceAsStream("node.options")) {
      Files.copy(options, jar.resolveSibling("node.options"));
    }
    new JarOutputStream(Files.newOutputStream(jar), classes).close();

    Process run = shell.start();
    String output = new String(run.getInputStream().readAllBytes(), UTF_8);
    assertEquals(0, run.waitFor());
    return output;
  }
}
