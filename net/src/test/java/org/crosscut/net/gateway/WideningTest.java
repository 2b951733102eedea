package org.crosscut.net.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A link is a rate, and loss a lower one for each lane. Rates are in Mbit/s. */
class WideningTest {
  private final Widening widening = new Widening();
  private long sent;
  private int mostLanes;

  @ParameterizedTest
  @CsvSource({"200, 0.57", "200, 1.8", "200, 3.6", "50, 0.57"})
  void aLossyLinkIsMoreThanHalfUsed(double link, double lane) {
    double rate = 800 * 8 / upload(800, link, lane, Widening.MOST_LANES);
    assertTrue(rate > 0.6 * link, rate + " Mbit/s");
    assertTrue(widening.lanes() * lane <= 4 * link, widening.lanes() + " lanes");
    assertEquals(link < 100, widening.pace().orElseThrow().isSlow());

    widening.tick(-1, sent, 0, Widening.MOST_LANES);
    assertEquals(0, widening.lanes());
    assertTrue(widening.pace().orElseThrow().extraLanes() > 0);
    widening.tick(0, sent, 0, Widening.MOST_LANES);
    assertEquals(Optional.empty(), widening.pace());
  }

  @ParameterizedTest
  @CsvSource({"800, 200, 100", "2, 200, 0.57"})
  void aCleanLinkAndASmallUploadOpenNoLane(int megabytes, double link, double lane) {
    upload(megabytes, link, lane, Widening.MOST_LANES);
    assertEquals(0, mostLanes);
  }

  @Test
  void aSlowCleanLinkIsTriedAndThenReported() {
    upload(100, 20, 100, Widening.MOST_LANES);
    assertEquals(Widening.TRIAL_LANES, mostLanes);
    assertEquals(Optional.of(new Pace(20_000_000, 0)), widening.pace());
  }

  @Test
  void noTrialFloodsAVerySlowLink() {
    upload(10, 1.7, 100, Widening.MOST_LANES);
    assertEquals(0, mostLanes);
    upload(40, 1.7, 100, Widening.MOST_LANES);
    assertEquals(3, mostLanes);
  }

  @Test
  void theLinkToAnEarlierReleaseIsOnlyMeasured() {
    upload(100, 200, 1, 0);
    assertEquals(0, mostLanes);
    assertEquals(Optional.of(new Pace(3_000_000, 0)), widening.pace());
  }

  /** Returns the seconds that it takes. */
  private double upload(int megabytes, double link, double lane, int allowedLanes) {
    int ticks = 0;
    for (long all = megabytes * 1_000_000L; sent < all; ticks++) {
      widening.tick(all - sent, sent, widening.lanes(), allowedLanes);
      mostLanes = Math.max(mostLanes, widening.lanes());
      double rate = Math.min(link, lane * (Connector.BULK_LANES_TO_HUB + widening.lanes()));
      sent += (long) (rate * 125 * Peer.TICK_MILLIS);
    }
    return ticks * Peer.TICK_MILLIS / 1000.0;
  }
}
