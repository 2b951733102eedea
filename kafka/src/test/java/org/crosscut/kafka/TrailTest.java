package org.crosscut.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.Stream;
import org.crosscut.ledger.rows.Profile;
import org.junit.jupiter.api.Test;

class TrailTest {
  private static Position saved(Position from, long next, Rules rules) {
    return Position.parse(new Position(next, null, 0, 0, from.eraBy(rules)).note("t"));
  }

  @Test
  void theBatchesOfAKilledConsumerKeepTheirMembers() {
    Rules two = new Rules(Profile.NONE, "m", "a", List.of("a", "b"));
    Rules three = new Rules(Profile.NONE, "m", "a", List.of("a", "b", "c"));
    Position first = saved(Position.START, 10, two);
    Trail committed = Trail.NONE.with(Position.START, first, -1, two);
    Position atKill = saved(saved(first, 20, three), 30, three);
    Trail trail = Trail.parse(committed.with(atKill, saved(atKill, 40, three), -1, three).text());
    assertEquals(List.of(2, 3, 3, 3), Stream.of(9, 10, 20, 30).map(trail::banksAt).toList());
  }
}
