package org.crosscut.net.link;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosscut.base.codec.FormatException;
import org.junit.jupiter.api.Test;

class LinkTest {
  @Test
  void sendersShareTheRateAndIdleTimeIsNotSavedUp() {
    Link link = new Link(0, 1, 200);
    long start = System.nanoTime();
    assertEquals(start + 1_000_000, link.depart(25_000, start));
    assertEquals(start + 3_000_000, link.depart(50_000, start));
    assertEquals(start + 101_000_000, link.depart(25_000, start + 100_000_000));
  }

  @Test
  void nineBanksReachTheHubFromThreeContinents() {
    assertEquals(
        Set.of(80L, 160L, 250L),
        IntStream.range(0, 9)
            .mapToObj(bank -> new Link(bank, 9, 200).delay().plus(new Link(9, bank, 200).delay()))
            .map(roundTrip -> roundTrip.toMillis())
            .collect(Collectors.toSet()));
  }

  @Test
  void aRoundCanStillBeCountedAfterADayOfHeartbeats() {
    Timeline timeline = new Timeline();
    long now = 1_700_000_000_000L;
    for (int beat = 0; beat < 1000; beat++) timeline.add(now += 25, 60);
    long roundStart = now + 1;
    for (int slice = 0; slice < 3000; slice++) timeline.add(now += 2, 20_000);
    long roundEnd = now;
    int beats = 24 * 3600 * 40;
    for (int beat = 0; beat < beats; beat++) timeline.add(now += 25, 60);

    Timeline stored = Timeline.decode(timeline.encode());
    assertEquals(60_000_000, stored.between(roundStart, roundEnd), 60_000);
    assertEquals(60_000_000 + 60L * (beats + 1000), stored.between(0, now));
  }

  @Test
  void aTimelineThatIsCutShortIsRefused() {
    Timeline timeline = new Timeline();
    timeline.add(1000, 5000);
    byte[] whole = timeline.encode();
    for (int length = 0; length < whole.length; length++) {
      byte[] shortened = Arrays.copyOf(whole, length);
      assertThrows(FormatException.class, () -> Timeline.decode(shortened));
    }
  }
}
