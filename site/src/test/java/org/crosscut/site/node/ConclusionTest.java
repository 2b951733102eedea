package org.crosscut.site.node;

import static org.crosscut.site.node.Conclusion.GIVE_WAY_MILLIS;
import static org.crosscut.site.team.Stillness.HOPELESS_MILLIS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class ConclusionTest {
  private final List<String> gaveWay = new ArrayList<>();
  private final List<String> refused = new ArrayList<>();
  private final Conclusion conclusion = new Conclusion("hub-1", 0, gaveWay::add, refused::add);

  @Test
  void aLeaderThatGetsNowhereOffersToGiveWayAndInTheEndRefuses() {
    conclusion.look(OptionalLong.of(1), 0);
    conclusion.look(OptionalLong.of(1), GIVE_WAY_MILLIS - 1);
    assertEquals(List.of(), gaveWay);
    conclusion.look(OptionalLong.of(1), HOPELESS_MILLIS - 1);
    assertEquals(1, gaveWay.size());
    assertEquals(List.of(), refused);
    conclusion.look(OptionalLong.of(1), HOPELESS_MILLIS);
    assertEquals(
        List.of("hub-1 has been unable to store the result on its disk for 180 s"), refused);
  }

  @Test
  void aSlowOneMayTakeAsLongAsItsFilesKeepComing() {
    for (long file = 0; file < 100; file++) {
      conclusion.look(OptionalLong.of(file), file * GIVE_WAY_MILLIS);
      conclusion.look(OptionalLong.of(file), (file + 1) * GIVE_WAY_MILLIS - 1);
    }
    assertEquals(List.of(), gaveWay);
    assertEquals(List.of(), refused);
  }
}
