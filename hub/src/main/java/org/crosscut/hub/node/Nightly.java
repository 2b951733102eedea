package org.crosscut.hub.node;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.protocol.control.Ended;
import org.crosscut.site.NodeConfig;
import org.jspecify.annotations.Nullable;

/**
 * When the scheduled round is due. It follows from the hub's log and the clock alone, so a new
 * leader neither repeats a night nor skips one. A round that is dated in the future ran under a
 * wrong clock, and counts for no night, nor do those before it. Nor does one whose time the hub
 * does not know.
 */
record Nightly(LocalTime at, ZoneId zone, Duration retryAfter) {
  /** By which the clocks of two leaders may differ without a night being repeated. */
  private static final Duration SKEW = Duration.ofMinutes(10);

  static Nightly of(NodeConfig.Schedule schedule) {
    return new Nightly(
        LocalTime.parse(schedule.at()),
        ZoneId.of(schedule.zone()),
        Duration.parse(schedule.retryAfter()));
  }

  /**
   * A time that the clocks skip falls as much later, and one that they repeat counts once. Either
   * may be across midnight.
   */
  Instant lastSlot(Instant now) {
    LocalDate today = now.atZone(zone).toLocalDate();
    return Stream.iterate(today.plusDays(1), day -> day.minusDays(1))
        .map(day -> ZonedDateTime.of(day, at, zone).toInstant())
        .filter(slot -> !slot.isAfter(now))
        .findFirst()
        .orElseThrow();
  }

  /**
   * Whether to ask for a round, given that none is running.
   *
   * @param upSince when this node first ran with a schedule; a new hub waits for its first slot
   */
  boolean due(Instant now, Instant upSince, List<Ended> ended) {
    Instant slot = lastSlot(now);
    if (ended.isEmpty()) {
      return !slot.isBefore(upSince);
    }
    Instant future = now.plus(SKEW);
    List<Ended> tonight =
        ended.reversed().stream()
            .filter(round -> round.requestedAt() != null)
            .takeWhile(round -> isBetween(round.requestedAt(), slot, future))
            .toList();
    if (tonight.stream().anyMatch(round -> round.refusal() == null)) {
      return false;
    }
    Instant last = tonight.isEmpty() ? null : tonight.getFirst().endedAt();
    return last == null || last.isAfter(future) || !now.isBefore(last.plus(retryAfter));
  }

  private static boolean isBetween(@Nullable Instant time, Instant from, Instant before) {
    return time != null && !time.isBefore(from) && time.isBefore(before);
  }
}
