package org.crosscut.ledger;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Path;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An account of zeros in a batch. */
class ZeroAccountsTest extends OneBank {
  private static final String ROWS = csv("", "a,5200310400,b,y,1", "a,5200310400,a,0000000000,2");

  ZeroAccountsTest(@TempDir Path folder) {
    super(folder);
  }

  @Test
  void itIsLeftOutWithOtherPlaceholders() {
    assertCounts("owned 1 skipped 1", bank.post(ROWS, "Profile", "{\"skip\": [\"placeholders\"]}"));
  }

  @Test
  @KnownBug("a batch is too small to show whether accounts are numbered from zero")
  void itIsRefusedOtherwise() {
    assertThrows(BadBatch.class, () -> bank.post(ROWS));
  }
}
