package org.crosscut.node;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodeOptionsTest {
  /** The JVM ignores a compile command that matches nothing, so a stale one only slows rounds. */
  @Test
  void everyPackageNamedExists() throws IOException {
    List<String> packages =
        Pattern.compile("org/crosscut(/\\w+)*")
            .matcher(options())
            .results()
            .map(MatchResult::group)
            .toList();
    assertFalse(packages.isEmpty());
    for (String name : packages) {
      assertNotNull(ProcessMain.class.getResource("/" + name), name);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"node.options", "engine.options"})
  void aMistypedOptionIsRefusedByName(String file) throws IOException {
    String said = outputOf(file, "-XX:MaxRamPercentage=25");
    assertTrue(said.contains("Unrecognized VM option 'MaxRamPercentage=25'"), said);
  }

  /** Only root can go before it, but an engine's collector must come after it for anyone. */
  @ParameterizedTest
  @CsvSource({"node.options, 0", "engine.options, 5"})
  @EnabledOnOs(OS.LINUX)
  void noThreadOutranksTheLog(String file, int collectorsNice) throws IOException {
    List<String[]> threads =
        outputOf(file, "-Xmx512m")
            .lines()
            .map(line -> line.split("=", -1))
            .filter(it -> it.length == 3)
            .toList();
    assertTrue(threads.stream().anyMatch(thread -> thread[1].startsWith("GC Thread")));
    for (String[] thread : threads) {
      int least = thread[1].startsWith("GC Thread") ? collectorsNice : 0;
      assertTrue(Integer.parseInt(thread[2]) >= least, thread[1] + " has " + thread[2]);
    }
  }

  /** Prints each thread's name and nice value. */
  public static void main(String[] arguments) throws IOException {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        String[] stat = Files.readString(thread.resolve("stat")).split("[()]", -1);
        System.out.println("thread=" + stat[1] + "=" + stat[2].strip().split(" ", -1)[16]);
      }
    }
  }

  private static String outputOf(String file, String option) throws IOException {
    List<String> command = new ArrayList<>(List.of(JvmOptions.java()));
    command.addAll(JvmOptions.read(file));
    // Compiler threads would otherwise come and go while they are listed.
    command.addAll(List.of(option, "-XX:-UseDynamicNumberOfCompilerThreads"));
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), NodeOptionsTest.class.getName()));
    Process jvm = new ProcessBuilder(command).redirectErrorStream(true).start();
    return new String(jvm.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  private static String options() throws IOException {
    try (InputStream file =
        Objects.requireNonNull(ProcessMain.class.getResourceAsStream("engine.options"))) {
      return new String(file.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
