package org.crosscut.protocol.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.Traffic.Flow;
import org.junit.jupiter.api.Test;

class TrafficTest {
  /** Sums by site would give 110 at both ends, and so miss 90. */
  @Test
  void deathsAtOppositeEndsOfALinkHideNothing() {
    Traffic atSender = new Traffic(List.of(Flow.at(0, 1, 1, 10, 0), Flow.at(0, 1, 2, 100, 0)));
    Traffic atReceiver = new Traffic(List.of(Flow.at(1, 0, 1, 0, 100), Flow.at(1, 0, 2, 0, 10)));
    assertEquals(200, atSender.with(atReceiver).with(atSender).sentBy(0));
  }

  @Test
  void countsLoggedByTenureStillCount() {
    String logged =
        """
        {"readings": [{"site": 0, "tenure": 5, "counts": {"sent": [0, 30], "received": [0, 4]}},
                      {"site": 1, "tenure": 6, "counts": {"sent": [4, 0], "received": [30, 0]}}]}
        """;
    Traffic traffic = Json.readStored(logged.getBytes(UTF_8), Traffic.class);
    assertEquals(30, traffic.sentBy(0));
    assertEquals(34, traffic.total());
    assertEquals(traffic, Json.readStored(Json.write(traffic), Traffic.class));
  }
}
