package org.crosscut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** What {@code packaging/release} packs. */
class ReleaseTest {
  private static final Path ROOT = Path.of("..");
  private static final Pattern LINK = Pattern.compile("]\\((?!\\w+:)([^)#\\s]*)#?([^)\\s]*)\\)");

  @Test
  void theNewestEntryOfTheChangelogIsThisVersion() throws IOException {
    String newest =
        Files.readAllLines(ROOT.resolve("CHANGELOG.md")).stream()
            .filter(line -> line.startsWith("## "))
            .findFirst()
            .orElseThrow();
    assertEquals("crosscut " + newest.split(" ", -1)[1], Commands.succeed("--version").strip());
  }

  @Test
  void everyLinkInTheArchiveLeadsToAFileAndHeadingInIt() throws IOException, InterruptedException {
    Process script = new ProcessBuilder("../packaging/release", "--list").start();
    List<Path> packed = script.inputReader(UTF_8).lines().map(Path::of).toList();
    assertEquals(0, script.waitFor());
    List<String> dead = new ArrayList<>();
    int links = 0;
    for (Path page : packed.stream().filter(file -> file.toString().endsWith(".md")).toList()) {
      for (MatchResult link :
          LINK.matcher(prose(page).replaceAll("`[^`\n]*`", "")).results().toList()) {
        links++;
        Path target =
            link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1)).normalize();
        if (packed.stream().noneMatch(file -> file.startsWith(target))
            || !(link.group(2).isEmpty() || anchors(target).contains(link.group(2)))) {
          dead.add(page + ": " + link.group());
        }
      }
    }
    assertTrue(links > 50, links + " links");
    assertEquals(List.of(), dead);
  }

  private static Set<String> anchors(Path page) throws IOException {
    return prose(page)
        .lines()
        .filter(line -> line.startsWith("#"))
        .map(line -> line.replaceAll("[^\\p{L}\\p{N} _-]", "").strip().replace(' ', '-'))
        .map(anchor -> anchor.toLowerCase(Locale.ROOT))
        .collect(toSet());
  }

  private static String prose(Path page) throws IOException {
    return Files.readString(ROOT.resolve(page)).replaceAll("(?s)```.*?```", "");
  }
}
