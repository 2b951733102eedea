package org.crosscut.site.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BodyRoomTest {
  private final List<String> evicted = new ArrayList<>();
  private long nowNanos;
  private final BodyRoom room = new BodyRoom(100, () -> nowNanos);

  @Test
  void theLongestUnfinishedBodyGivesWayButNoWholeOrYoungOne() {
    BodyRoom.Share whole = open("whole", 30);
    whole.settle();
    BodyRoom.Share oldest = open("oldest", 30);
    open("older", 30);
    assertFalse(open("early", 0).resize(30));

    nowNanos += Duration.ofSeconds(3).toNanos();
    assertFalse(oldest.resize(60));
    open("late", 30);
    assertEquals(List.of("oldest"), evicted);
    assertFalse(oldest.resize(1));

    oldest.release();
    whole.release();
    open("next", 40);
    assertEquals(List.of("oldest"), evicted);
  }

  private BodyRoom.Share open(String name, long bytes) {
    BodyRoom.Share share = room.open(() -> evicted.add(name));
    assertTrue(share.resize(bytes));
    return share;
  }
}
