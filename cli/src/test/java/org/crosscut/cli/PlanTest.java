package org.crosscut.cli;

import static org.crosscut.cli.Commands.assertContains;
import static org.crosscut.cli.Commands.refuse;
import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertFalse;

import org.junit.jupiter.api.Test;

class PlanTest {
  @Test
  void aSmallConsortiumNeedsOnlyVotersAndALargeHubGetsWorkers() {
    String small = succeed("plan", "--accounts=1000000", "--rate=15", "--window-days=30");
    assertContains(small, "the bank's voters");
    assertFalse(small.contains("workers") || small.contains("too small"), small);

    String large = succeed("plan", "--accounts=1000000000", "--rate=15000", "--window-days=30");
    assertContains(large, "the hub's workers");
    assertContains(large, "Machines of 16 GiB are too small");
  }

  @Test
  void impossibleFiguresAreRefused() {
    refuse("must be positive", "plan", "--accounts=0", "--rate=1", "--window-days=1");
    refuse("the rate", "plan", "--accounts=9", "--rate=NaN", "--window-days=1");
    refuse(
        "share of the accounts",
        "plan",
        "--accounts=9",
        "--rate=1",
        "--window-days=1",
        "--share=2");
    refuse("voters", "plan", "--accounts=9", "--rate=1", "--window-days=1", "--voters=0");
  }
}
