package org.crosscut.testing.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.crosscut.testing.check.Costs.Cost;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Disabled;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nothing that goes wrong in a job may pass for success. */
class CheckTest {
  private static final Duration AMPLE = Duration.ofMinutes(5);

  @TempDir Path folder;
  private final ByteArrayOutputStream printed = new ByteArrayOutputStream();

  static class Mixed {
    @Test
    void passes() {}

    @Test
    void fails() {
      fail("planted");
    }

    @Test
    @Disabled
    void isSkipped() {}
  }

  static class BrokenSetUp {
    @BeforeAll
    static void setUp() {
      fail("planted");
    }

    @Test
    void neverRuns() {}
  }

  static class Quits {
    @Test
    void quits() {
      Runtime.getRuntime().halt(0);
    }
  }

  static class Empty {}

  @Test
  void aFailureIsShownAndTheLastLineCountsAllTests() throws InterruptedException {
    List<String> lines = run(AMPLE, Map.of(), test(Mixed.class.getName()));

    assertEquals("1 passed, 1 failed, 1 skipped", lines.getLast());
    assertTrue(lines.stream().anyMatch(line -> line.endsWith("planted")), lines::toString);
  }

  @Test
  void aClassFailsIfItsTestsDoNotRunAndALintByItsExitCode() throws InterruptedException {
    List<String> lines =
        run(
            AMPLE,
            Map.of(),
            test(BrokenSetUp.class.getName()),
            test(Quits.class.getName()),
            test(Empty.class.getName()),
            test("NoSuchClass"),
            program("lint", "false"),
            program("absent", "./no-such-program"));

    assertEquals("0 passed, 6 failed, 0 skipped", lines.getLast());
  }

  @Test
  void aJobThatHangsFails() throws InterruptedException {
    List<String> lines = run(Duration.ofMillis(1), Map.of(), program("hangs", "sleep", "600"));

    assertEquals("0 passed, 1 failed, 0 skipped", lines.getLast());
  }

  @Test
  void theLongestJobGoesFirstAndOneWithNoRecordRuns() throws InterruptedException {
    List<String> lines =
        run(
            AMPLE,
            Map.of("short", new Cost(4, 1), "long", new Cost(4, 500)),
            program("short", "true"),
            program("new", "true"),
            program("long", "true"));

    assertEquals(
        List.of("long", "new", "short"),
        lines.subList(1, 4).stream().map(line -> line.replaceAll(".* ", "")).toList());
  }

  @Test
  void lanesShareNoCore() throws InterruptedException {
    Cores cores = new Cores(Cores.parse("\t2-4,8,10-11").toList(), true);

    assertEquals(List.of("setsid", "taskset", "-c", "2,3,4,8"), cores.pinning(cores.take(4)));
    assertEquals(List.of(10, 11), cores.take(2));
  }

  @Test
  void classesAreFoundByTheirNamesOrTheirTests() throws IOException {
    Files.writeString(folder.resolve("pom.xml"), "<module>m</module><test.jvm>-ea</test.jvm>");
    Files.writeString(
        Files.createDirectories(folder.resolve("m/target")).resolve("test.classpath"), "");
    Path sources = Files.createDirectories(folder.resolve("m/src/test/java/p"));
    Files.writeString(sources.resolve("EmptyTest.java"), "class EmptyTest {}");
    Files.writeString(sources.resolve("Misnamed.java"), "class Misnamed {\n  @Test\n}");
    Files.writeString(sources.resolve("Helper.java"), "class Helper {}");
    Project project = new Project(folder, folder, List.of());

    assertEquals(List.of("lint", "p.EmptyTest", "p.Misnamed"), names(project));
    assertEquals(List.of("p.EmptyTest", "p.Misnamed"), names(project, "m", "Misnamed"));
    assertThrows(IllegalArgumentException.class, () -> names(project, "Test"));
  }

  private static List<String> names(Project project, String... asked) throws IOException {
    return project.jobs(List.of(asked)).stream().map(Job::name).toList();
  }

  private List<String> run(Duration limit, Map<String, Cost> costs, Job... jobs)
      throws InterruptedException {
    Cores cores = new Cores(List.of(0, 1), false);
    new Check(cores, new Costs(costs), limit, new PrintStream(printed, true, UTF_8))
        .run(List.of(jobs));
    return printed.toString(UTF_8).lines().toList();
  }

  private Job program(String name, String... command) {
    return new Job(name, folder, List.of(command), folder.resolve(name + ".log"), null);
  }

  private Job test(String name) {
    Path outcome = folder.resolve(name + ".outcome");
    List<String> command =
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            OneClass.class.getName(),
            name,
            outcome.toString());
    return new Job(name, folder, command, folder.resolve(name + ".log"), outcome);
  }
}
