package org.crosscut.net.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.crosscut.protocol.control.Traffic;
import org.junit.jupiter.api.Test;

class MeterTest {
  private long nowMillis = 1000;
  private final Meter meter = new Meter(1, 3, () -> nowMillis);

  @Test
  void aCountMayBeginInThePastAndOutlastsTheMetersMemory() {
    meter.add(0, 7, 1, 0);
    nowMillis = 2000;
    meter.add(0, 7, 10, 20);
    nowMillis = 5000;
    assertEquals(List.of(new Traffic.Flow(7, 0, 1, 20, 10)), meter.since(1500).flows());

    meter.add(2, 8, 100, 0);
    nowMillis += 2 * Meter.MEMORY_MILLIS;
    meter.tidy();
    assertEquals(130, meter.since(1500).total());

    meter.add(2, 8, 1000, 0);
    assertEquals(1000, meter.since(nowMillis).total());
    assertEquals(1111, meter.sent());
  }

  @Test
  void aFloodFromOutsideCountsNoMoreThanAFewApplicants() {
    for (int call = 0; call < 2000; call++, nowMillis++) meter.addOutside(2500);
    assertEquals(2 * Meter.MOST_OUTSIDE_BYTES_A_SECOND, meter.since(0).total());
    assertEquals(0, meter.sent());
  }
}
