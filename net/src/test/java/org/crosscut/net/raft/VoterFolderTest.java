package org.crosscut.net.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VoterFolderTest {
  @Test
  void anOrderFromRootLeavesAnEmptyDataFolderToItsOwner(@TempDir Path home) throws IOException {
    assumeTrue(Files.getAttribute(home, "unix:uid").equals(0), "only root can act for another");
    Files.setAttribute(home, "unix:uid", 65534);
    VoterFolder.overrule(home.resolve("data/log"));
    assertEquals(Files.getOwner(home), Files.getOwner(home.resolve("data")));
    assertEquals(Files.getOwner(home), Files.getOwner(home.resolve("data/log")));
  }

  /** An order from the future was given under a wrong clock, and must not last until that date. */
  @ParameterizedTest
  @CsvSource({"0,true", "5,true", "-5,true", "11,false", "-11,false", "-525600,false"})
  void anOverrulingHoldsOnlyNearItsOwnTime(int minutesAgo, boolean holds, @TempDir Path folder)
      throws IOException {
    VoterFolder.overrule(folder);
    Instant ordered = Instant.now().minus(Duration.ofMinutes(minutesAgo));
    Files.setLastModifiedTime(folder.resolve("overrule"), FileTime.from(ordered));
    try (VoterFolder voter =
        new VoterFolder(LogConfig.of(folder, "a", VoterSet.first(List.of("a"))))) {
      assertEquals(holds, voter.overruled());
    }
  }
}
