package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What holds however long a small round has been waiting for a hub that computes. */
abstract class WaitingRound {
  final Simulation world;

  WaitingRound(int banks, int waitedMillis) {
    world = Simulation.calm(each -> each.banks.size() == banks && each.vertices == 100);
    world.hub.computesOn = true;
    world.hub.request();
    world.time.runFor(waitedMillis);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 700, 1400, 2100, 2800})
  void aSiteThatIsCutOffIsNoticedAsSoonAsEver(int phaseMillis) {
    assertEquals(
        "cannot reach bank0",
        refusalAfter(phaseMillis, () -> world.cutSince[0] = world.time.now()));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 700, 1400, 2100, 2800})
  void soIsOneThatHearsNothing(int phaseMillis) {
    assertEquals("cannot reach bank0", refusalAfter(phaseMillis, () -> world.deaf = 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 700, 1400, 2100, 2800})
  void andOneThatIsNotHeard(int phaseMillis) {
    assertEquals("cannot reach bank0", refusalAfter(phaseMillis, () -> world.muted = 0));
  }

  final String refusalAfter(int phaseMillis, Runnable fault) {
    world.time.runFor(phaseMillis);
    fault.run();
    world.time.runFor(7_500);
    assertTrue(IntStream.range(0, world.sites()).allMatch(site -> world.site(site).stale()));
    world.time.runFor(7_500);
    return refusal();
  }

  final String refusal() {
    assertEquals(1, world.hub.state.ended().size());
    return String.valueOf(world.hub.state.ended().getLast().refusal());
  }
}
