package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bank's upload trickles in, and none of its signals pass: its link is full, or it is paused. */
class StarvedHeartbeatsTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void theRoundOutlastsTheSilenceThoughReadsAreStale(long seed) {
    Simulation world = uploadingInSilence(seed, 30_000);
    world.time.runFor(10_000);
    assertTrue(world.hub.stale());

    world.time.runFor(20_000);
    world.muted = -1;
    world.time.runFor(10_000);
    assertNull(world.hub.state.ended().getLast().refusal());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void theRoundIsRefusedOnceTheDataStopsToo(long seed) {
    Simulation world = uploadingInSilence(seed, 4_000);
    world.time.runFor(4_000 + 15_000);
    assertEquals("cannot reach bank0", world.hub.state.ended().getLast().refusal());
  }

  /** The gateway lets data come alone for 8 s at most. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void theRoundIsRefusedWithinFifteenSecondsOfAPause(long seed) {
    Simulation world = uploadingInSilence(seed, 10_000);
    world.time.runFor(15_000);
    assertNull(world.hub.state.current());
  }

  private static Simulation uploadingInSilence(long seed, int millis) {
    Simulation world = new Simulation(seed);
    world.runCalmly();
    world.hub.request();
    while (!world.site(0).leaders.getFirst().isAt("uploaded")) world.time.runFor(1);
    world.muted = 0;
    for (int at = 0; at <= millis; at += 500) {
      world.time.after(at, () -> world.hub.leaders.getFirst().receiveData(0));
    }
    return world;
  }
}
