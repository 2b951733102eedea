package org.crosscut.site.level;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.SplittableRandom;
import org.crosscut.base.Levels;
import org.crosscut.base.codec.UnsupportedFormat;
import org.crosscut.net.raft.Machine;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SiteLevelTest {
  @TempDir Path folder;

  private static final class Echo implements Machine {
    @Override
    public byte[] apply(long index, byte[] entry) {
      return entry;
    }

    @Override
    public void checkpoint(Path emptyFolder) {}

    @Override
    public void restore(@Nullable Path checkpoint) {}
  }

  @Test
  void itNeverFallsAndNeverRisesWhileHeldThroughAnyCheckpoints() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    SiteLevel level = offering(1, 100);
    int expected = 1;
    boolean held = false;
    for (int index = 0; index < 200; index++) {
      switch (random.nextInt(4)) {
        case 0 -> {
          held = random.nextBoolean();
          level.apply(index, level.holding(held));
        }
        case 1 -> {
          level.checkpoint(folder);
          level = offering(1, 100);
          level.restore(folder);
        }
        default -> {
          int to = expected + random.nextInt(-1, 2);
          level.apply(index, SiteLevel.raising(to));
          if (!held) expected = Math.max(expected, to);
        }
      }
      assertEquals(held, level.isHeld());
      assertTrue(level.allows(expected) && !level.allows(expected + 1));
    }
    assertArrayEquals(new byte[] {7}, level.apply(200, new byte[] {7}));
  }

  @Test
  void aBackupFromBelowTheLevelsOnOfferIsHeldAtTheOldestOfThem() {
    SiteLevel level = offering(3, 4);
    level.apply(1, SiteLevel.raising(2));
    assertTrue(level.trouble().isPresent());
    level.apply(2, level.holdingRestored());
    assertEquals(3, level.current());
    assertTrue(level.isHeld() && level.trouble().isEmpty());
  }

  @Test
  void anEarlierReleaseRefusesTheRiseInTheLogAndInACheckpoint() throws IOException {
    SiteLevel later = offering(1, 2);
    SiteLevel earlier = offering(1, 1);
    earlier.checkFormat(later.holding(true));
    later.apply(1, SiteLevel.raising(2));
    later.checkpoint(folder);

    assertThrows(UnsupportedFormat.class, () -> earlier.checkFormat(SiteLevel.raising(2)));
    assertThrows(UnsupportedFormat.class, () -> earlier.apply(1, SiteLevel.raising(2)));
    assertThrows(UnsupportedFormat.class, () -> earlier.restore(folder));
  }

  @Test
  void aReleaseThatSkipsOneServesOnlyOnceTheLevelHasRisen() {
    SiteLevel level = offering(3, 4);
    level.apply(1, SiteLevel.raising(2));
    assertTrue(level.unreadable().isPresent());

    level.apply(2, SiteLevel.raising(3));

    assertEquals(Optional.empty(), level.unreadable());
  }

  private SiteLevel offering(int oldest, int newest) {
    return new SiteLevel(new Echo(), new Levels(oldest, newest));
  }
}
