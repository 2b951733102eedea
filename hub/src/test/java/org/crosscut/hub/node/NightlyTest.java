package org.crosscut.hub.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.crosscut.protocol.control.AttemptId;
import org.crosscut.protocol.control.Ended;
import org.crosscut.protocol.control.HubEvent;
import org.crosscut.protocol.control.HubState;
import org.crosscut.site.NodeConfig.Schedule;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NightlyTest {
  private static final Nightly NIGHTLY =
      Nightly.of(new Schedule("02:30", "Europe/Amsterdam", 10, "PT10M"));
  private static final Instant NEW_YEAR_NOON = Instant.parse("2026-01-01T12:00:00Z");

  @Test
  void aRetryThatIsRefusedTooIsATroubleUntilAnyRoundIsPublished() {
    List<Ended> ended = new ArrayList<>();
    BiConsumer<String, @Nullable String> end =
        (by, refusal) ->
            ended.add(new Ended(ended.size(), Instant.EPOCH, by, Instant.EPOCH, refusal));
    end.accept("schedule", "k is too high");
    end.accept("ann", "cancelled by ann");
    assertEquals(Optional.empty(), Scheduler.failing(ended));
    end.accept("schedule", "k is still too high");
    assertEquals(
        Optional.of("scheduled rounds keep being refused: k is still too high"),
        Scheduler.failing(ended));
    end.accept("ann", null);
    assertEquals(Optional.empty(), Scheduler.failing(ended));
  }

  @Test
  void aYearWithBothClockChangesHasOneRoundANight() {
    List<Ended> ended = new ArrayList<>();
    Instant end = NEW_YEAR_NOON.plus(Duration.ofDays(365));
    for (Instant now = NEW_YEAR_NOON; now.isBefore(end); now = now.plusSeconds(600)) {
      if (NIGHTLY.due(now, NEW_YEAR_NOON, ended)) {
        ended.add(round(now, null));
      }
    }
    assertEquals(365, ended.size());
    assertEquals(Instant.parse("2026-01-02T01:30:00Z"), ended.getFirst().requestedAt());
    assertEquals(Instant.parse("2026-07-01T00:30:00Z"), ended.get(180).requestedAt());
  }

  @Test
  void everyZoneHasOneRoundANightAroundEachChangeOfClocks() {
    for (String zone : ZoneId.getAvailableZoneIds()) {
      Instant after = Instant.parse("2010-01-01T00:00:00Z");
      for (int changes = 0; changes < 34; changes++) {
        ZoneOffsetTransition change = ZoneId.of(zone).getRules().nextTransition(after);
        if (change == null) break;
        after = change.getInstant();
        for (String at : List.of("23:30", "00:00", "00:30", "02:30")) {
          assertOneRoundANight(Nightly.of(new Schedule(at, zone, 10, "PT10M")), after);
        }
      }
    }
  }

  private static void assertOneRoundANight(Nightly nightly, Instant change) {
    Instant before = Instant.MIN;
    for (int minutes = -90; minutes <= 90; minutes += 15) {
      Instant now = change.plus(Duration.ofMinutes(minutes));
      Instant slot = nightly.lastSlot(now);
      assertFalse(slot.isAfter(now) || slot.isBefore(before), () -> nightly + " at " + now);
      before = slot;
    }
  }

  @Test
  void aFirstNightThatIsMissedIsMadeUp(@TempDir Path folder) {
    Instant morning = Instant.parse("2026-01-02T08:00:00Z");
    Path file = folder.resolve("since");
    assertFalse(NIGHTLY.due(NEW_YEAR_NOON, Scheduler.firstStart(file, NEW_YEAR_NOON), List.of()));
    assertTrue(NIGHTLY.due(morning, Scheduler.firstStart(file, morning), List.of()));
  }

  @Test
  void aRefusedRoundIsTriedAgainAfterThePause() {
    Instant slot = Instant.parse("2026-01-02T01:30:00Z");
    List<Ended> refused = List.of(round(slot, "cannot reach bank3"));
    assertFalse(NIGHTLY.due(slot.plusSeconds(600), NEW_YEAR_NOON, refused));
    assertTrue(NIGHTLY.due(slot.plusSeconds(660), NEW_YEAR_NOON, refused));
  }

  @Test
  void aNightMissedWhileTheHubWasDownIsMadeUp() {
    Instant morning = Instant.parse("2026-01-02T08:00:00Z");
    assertTrue(NIGHTLY.due(morning, morning, List.of(round(NEW_YEAR_NOON, null))));
  }

  @Test
  void aRoundThatARestoredHubOnlyHeardOfCountsForNoNight() {
    Instant morning = Instant.parse("2026-01-02T08:00:00Z");
    HubState restored =
        HubState.EMPTY.apply(new HubEvent.CaughtUp(0, 9, new AttemptId(2, 1), morning, true));
    assertTrue(NIGHTLY.due(morning.plusSeconds(1), NEW_YEAR_NOON, restored.ended()));
  }

  @Test
  void aRoundUnderAWrongClockStopsNoNight() {
    for (long wrongByDays : new long[] {-365, 2, 200}) {
      List<Ended> ended =
          new ArrayList<>(List.of(round(NEW_YEAR_NOON.plus(Duration.ofDays(wrongByDays)), null)));
      Instant end = NEW_YEAR_NOON.plus(Duration.ofDays(365));
      for (Instant now = NEW_YEAR_NOON; now.isBefore(end); now = now.plusSeconds(600)) {
        if (NIGHTLY.due(now, NEW_YEAR_NOON, ended)) {
          ended.add(round(now, null));
        }
      }
      // The wrong one, one to make up for it, and one each night.
      assertEquals(2 + 365, ended.size());
    }
  }

  @Test
  void aRefusalThatEndedUnderAWrongClockIsTriedAgain() {
    Instant slot = Instant.parse("2026-01-02T01:30:00Z");
    Ended refused = new Ended(1, slot, "schedule", slot.plus(Duration.ofDays(365)), "no quorum");
    assertTrue(NIGHTLY.due(slot.plusSeconds(660), NEW_YEAR_NOON, List.of(refused)));
  }

  private static Ended round(Instant at, @Nullable String refusal) {
    return new Ended(1, at, "schedule", at.plusSeconds(60), refusal);
  }
}
