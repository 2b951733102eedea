package org.crosscut.lab.faults.nemesis;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosscut.lab.faults.history.Fault.Kind;
import org.junit.jupiter.api.Test;

class ScheduleTest {
  private static final List<String> SITES = List.of("bank0", "bank1", "bank2", "bank3", "hub");

  /** The seeds in the journal must stay replayable. This one once left the hub with no leader. */
  @Test
  void anOldSeedHasItsScheduleWithoutTheLaterKinds() {
    Set<Kind> then = EnumSet.range(Kind.KILL_LEADER, Kind.PART_WORKERS);
    assertEquals(-56076684, Schedule.draw(32686, 90, then, SITES, SITES).toString().hashCode());
  }

  @Test
  void portersAreStruckOnlyWhereTheyDoNotCompute() {
    assertEquals(Set.of("hub"), portersStruck(SITES));
    assertEquals(Set.of(), portersStruck(List.of("bank0")));
  }

  private static Set<String> portersStruck(List<String> staffed) {
    return Schedule.draw(1, 200, EnumSet.allOf(Kind.class), SITES, staffed).bursts().stream()
        .flatMap(List::stream)
        .map(Schedule.Step::blow)
        .filter(blow -> blow.kind().hitsPorter())
        .map(Blow::site)
        .collect(Collectors.toSet());
  }
}
