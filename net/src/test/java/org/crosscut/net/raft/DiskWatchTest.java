package org.crosscut.net.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskWatchTest {
  @Test
  void syncsThatStayJustShortOfAHangAreATrouble(@TempDir Path folder) {
    DiskWatch watch =
        new DiskWatch(
            LogConfig.of(folder, "a", VoterSet.first(List.of("a")))
                .withFreeBytes(() -> Long.MAX_VALUE));
    for (int probe = 0; probe < 4; probe++) {
      assertEquals(Optional.empty(), watch.trouble());
      watch.probe(() -> {
        for (int look = 0; look < 9; look++) watch.look(OptionalLong.empty());
      });
    }
    assertTrue(watch.trouble().orElseThrow().contains("is slow"));
    watch.probe(() -> watch.look(OptionalLong.empty()));
    assertEquals(Optional.empty(), watch.trouble());
  }
}
