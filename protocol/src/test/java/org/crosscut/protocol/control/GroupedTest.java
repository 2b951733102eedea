package org.crosscut.protocol.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.Manifest;
import org.junit.jupiter.api.Test;

/** However its groups end, a bank's log stops naming the map of its pseudonyms. */
class GroupedTest {
  private static final Grouped PENDING = Grouped.pending(Instant.EPOCH, null, List.of("map"));
  private static final Grouped READY = PENDING.ready(List.of("list"), 1, 1, 1, Instant.EPOCH);
  private static final List<Clustering> FIRST = List.of(clustering(1));

  @Test
  void groupsAreSettledOnceAndOnlyInTheirOwnRound() {
    assertEquals(FIRST, Clustering.settling(FIRST, 2, READY));
    List<Clustering> ready = Clustering.settling(FIRST, 1, READY);
    assertEquals(List.of("labels", "list"), ready.getFirst().files().names().toList());
    assertEquals(ready, Clustering.settling(ready, 1, PENDING.failed("a deposed leader says so")));
    assertEquals(ready.getFirst(), clustering(2).appendedTo(ready, 7).getFirst());
  }

  @Test
  void aNewerClusteringOrTheDeadlineEndsTheWait() {
    Clustering overtaken = clustering(2).appendedTo(FIRST, 7).getFirst();
    assertTrue(overtaken.groups(Grouped.State.FAILED).isPresent());
    assertEquals(List.of("labels"), overtaken.files().names().toList());
    assertFalse(PENDING.hasLapsed(Instant.EPOCH.plus(Duration.ofMinutes(27))));
    assertTrue(PENDING.hasLapsed(Instant.EPOCH.plus(Duration.ofMinutes(29))));
  }

  @Test
  void groupsThatWouldPassTheirRoundsTrafficBoundFail() {
    Grouped made = PENDING.ready(List.of("list"), 1, 1, 10_000, Instant.EPOCH);
    assertEquals(made, made.within(new Manifest.Bytes(89_000, null, 100_000, Map.of(), null)));
    Grouped over = made.within(new Manifest.Bytes(90_000, null, 100_000, Map.of(), null));
    assertEquals(Grouped.State.FAILED, over.state());
    assertEquals(List.of(), over.files());
  }

  private static Clustering clustering(int round) {
    Manifest manifest = Json.read("{\"id\": %d}".formatted(round).getBytes(UTF_8), Manifest.class);
    return new Clustering(manifest, new Stored(null, "labels", null).withGroups(PENDING));
  }
}
