package org.crosscut.testing.check;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the jobs in a built checkout. Test classes are found by their sources, so that a stale
 * class is not run, and one that the launcher cannot see fails.
 *
 * @param logs the folder for the jobs' output
 * @param options further options of the tests' JVMs
 */
record Project(Path root, Path logs, List<String> options) {
  private static final Pattern HAS_TESTS =
      Pattern.compile(
          "(?m)^\\s*@(Test|ParameterizedTest|RepeatedTest|TestFactory|Property|Example)\\b");
  private static final Pattern ABSTRACT =
      Pattern.compile("(?m)^(public )?(abstract class|interface) ");

  /**
   * @param names of modules, of classes with or without their packages, or {@code lint}. With none,
   *     all jobs are chosen.
   * @throws IllegalArgumentException if a name matches nothing
   */
  List<Job> jobs(List<String> names) throws IOException {
    List<Job> all = new ArrayList<>(List.of(lint()));
    for (String module : inPom("module")) {
      all.addAll(testsOf(root.resolve(module)));
    }
    if (names.isEmpty()) {
      return all;
    }
    Set<Job> chosen = new LinkedHashSet<>();
    for (String name : names) {
      List<Job> named =
          all.stream()
              .filter(job ->
                  ("." + job.name()).endsWith("." + name)
                      || job.folder().equals(root.resolve(name)))
              .toList();
      if (named.isEmpty()) {
        throw new IllegalArgumentException(name + " is neither a module nor a test class.");
      }
      chosen.addAll(named);
    }
    return List.copyOf(chosen);
  }

  private Job lint() {
    return new Job("lint", root, List.of("bin/lint"), logs.resolve("lint.log"), null);
  }

  private List<Job> testsOf(Path module) throws IOException {
    Path sources = module.resolve("src/test/java");
    List<Job> jobs = new ArrayList<>();
    if (!Files.isDirectory(sources)) {
      return jobs;
    }
    try (Stream<Path> files = Files.walk(sources)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".java")).sorted().toList()) {
        String name = sources.relativize(file).toString().replaceAll("\\.java$", "");
        String source = Files.readString(file);
        if ((name.endsWith("Test") || HAS_TESTS.matcher(source).find())
            && !ABSTRACT.matcher(source).find()) {
          jobs.add(test(module, name.replace(File.separatorChar, '.')));
        }
      }
    }
    return jobs;
  }

  private Job test(Path module, String name) throws IOException {
    Path target = module.resolve("target");
    String classPath =
        String.join(
            File.pathSeparator,
            target.resolve("test-classes").toString(),
            target.resolve("classes").toString(),
            Files.readString(target.resolve("test.classpath")),
            root.resolve("testing/target/classes").toString());
    Path outcome = logs.resolve(name + ".outcome");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of(inPom("test.jvm").getFirst().strip().split("\\s+", -1)));
    command.addAll(options);
    command.addAll(List.of("-cp", classPath, OneClass.class.getName(), name, outcome.toString()));
    return new Job(name, module, command, logs.resolve(name + ".log"), outcome);
  }

  private List<String> inPom(String tag) throws IOException {
    return Pattern.compile("<" + tag + ">([^<]*)</")
        .matcher(Files.readString(root.resolve("pom.xml")))
        .results()
        .map(match -> match.group(1))
        .toList();
  }
}
