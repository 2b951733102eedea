package org.crosscut.cli;

import static org.crosscut.cli.Commands.assertContains;
import static org.crosscut.cli.Commands.awaitSuccess;
import static org.crosscut.cli.Commands.refuse;
import static org.crosscut.cli.Commands.succeed;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApplicantsTest {
  private static final String QUICK = "-XX:TieredStopAtLevel=1";
  private static final String FIRST = "north localhost\nhub localhost\njoined:\n";

  @TempDir Path scratch;

  @Test
  void theSecondJoinsByTheAdviceOnceTheFirstIsTurnedDown() throws IOException {
    try (SeparateSites sites = new SeparateSites(scratch)) {
      Path dir = sites.folder("hub");
      Path list = Files.writeString(scratch.resolve("hosts.txt"), FIRST);
      succeed("hosts", dir, list, "--port", sites.firstPort());
      for (String bank : List.of("north", "east"))
        Files.createSymbolicLink(sites.folder(bank), dir);
      sites.start("hub-1", QUICK);
      sites.start("north-1", QUICK);
      awaitSuccess("status", dir, "--check");
      Object[] admitEast = {"admit", dir, "east", "--hosts", list, "--port", sites.firstPort()};

      Files.writeString(list, FIRST + "west localhost\n");
      succeed("admit", dir, "west", "--hosts", list, "--port", sites.firstPort());
      Files.writeString(list, FIRST + "west localhost\neast localhost\n");
      succeed(admitEast);
      refuse("has west before east", admitEast);

      succeed("leave", dir, "west");
      Files.writeString(list, FIRST + "east localhost\n");
      refuse("make east anew", admitEast);
      refuse("has west before east", "admit", dir, "east");

      succeed("leave", dir, "east");
      succeed(admitEast);
      sites.start("east-1", QUICK);
      assertContains(succeed(admitEast), "east is a member");
      awaitSuccess("status", dir, "--check");
    }
  }
}
