package org.crosscut.hub.node;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.protocol.control.HubState.Ended;
import org.crosscut.site.NodeConfig;

/**
 * When the scheduled round is due. It follows from the hub's log and the clock alone, so a new
 * leader neither repeats a night nor skips one. A round that is dated in the future ran under a
 * wrong clock, and counts for no night, nor do those before it. Nor does one that a hub which had
 * lost its data only heard of: it may be of any night, and the hub lacks its clustering.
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
            .filter(round -> !isHearsay(round))
            .takeWhile(round ->
                !round.requestedAt().isBefore(slot) && round.requestedAt().isBefore(future))
            .toList();
    if (tonight.stream().anyMatch(round -> round.refusal() == null)) {
      return false;
    }
    return tonight.isEmpty()
        || tonight.getFirst().endedAt().isAfter(future)
        || !now.isBefore(tonight.getFirst().endedAt().plus(retryAfter));
  }

  /** Such a round bears the moment at which the hub heard of it as both of its times. */
  private static boolean isHearsay(Ended round) {
    return round.refusal() == null && round.requestedAt().equals(round.endedAt());
  }
}
