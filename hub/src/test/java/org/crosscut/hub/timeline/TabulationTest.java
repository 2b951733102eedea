package org.crosscut.hub.timeline;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.HubSite;
import org.crosscut.protocol.control.Outlook;
import org.crosscut.protocol.control.Signal;
import org.crosscut.protocol.timeline.Sheet;
import org.crosscut.protocol.timeline.Spell;
import org.crosscut.protocol.timeline.Timeline;
import org.crosscut.protocol.timeline.Usage;
import org.crosscut.protocol.timeline.Use;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** From sheets and heartbeats to the table, and what asking for them may cost. */
class TabulationTest {
  private static final int HUB = HubSite.HUB.site();
  private static final Chronicle EMPTY = Chronicle.empty(7, Instant.EPOCH);

  @Test
  void theTailAndItsCauseAreToldApart() {
    Chronicle round = EMPTY;
    for (int bank = 0; bank < 9; bank++) {
      round = round.with(bank, sheet(bank, 0, 10_000 + 1000 * bank, 40_000, Use.COMPUTING));
    }
    Timeline.Phase phase = phase(round.with(9, sheet(9, 0, 30_000, 90_000, Use.COMPUTING)));
    assertEquals(
        Arrays.asList(14.0, 18.0, 30.0, "node9", "2.3 times the CPU", 450.0),
        Arrays.asList(
            phase.half(),
            phase.ninety(),
            phase.last(),
            phase.lastAt(),
            phase.why(),
            phase.cpuSeconds()));
    assertEquals("its disk", phase(round.with(9, sheet(9, 0, 30_000, 40_000, Use.DISK))).why());
    assertEquals(
        "began late", phase(round.with(9, sheet(9, 16_000, 30_000, 40_000, Use.COMPUTING))).why());
  }

  @Test
  void aBankWithNoSheetIsKnownByItsHeartbeats() {
    Watch watch = Watch.NONE.after(outlook("read", 0L), 1000).after(outlook("read", 0L), 1500);
    Chronicle round = EMPTY.with(watch).with(1, sheet(1, 0, 1200, 0, Use.COMPUTING));
    Timeline timeline = table(round, "cannot reach bank0");
    Timeline.Phase read = timeline.phases().getFirst();
    assertEquals(
        Arrays.asList(1.2, null, List.of("bank0")),
        Arrays.asList(read.half(), read.last(), read.unfinished()));
    Timeline.Site unheard = Objects.requireNonNull(timeline.sites().get("bank0"));
    assertFalse(unheard.measured());
    assertEquals(1.5, unheard.awaitedAloneSeconds());
    assertNull(timeline.limit());
    assertEquals(round, Json.readStored(Json.write(round), Chronicle.class));
  }

  @Test
  void workAfterARefusalIsLeftOut() {
    Chronicle round =
        EMPTY
            .with(0, sheet(0, 1000, 70_000, 0, Use.STOPPED))
            .with(1, sheet(1, 65_000, 66_000, 0, Use.COMPUTING));
    Timeline.Phase read = table(round, "cancelled").phases().getFirst();
    assertEquals(List.of(1, List.of("bank0")), List.of(read.machines(), read.unfinished()));
  }

  @Test
  void theLimitFollowsTheRoundsBytesLinksAndCores() {
    Map<Integer, Sheet.Upload> uploads =
        Map.of(0, new Sheet.Upload(750_000_000, 25_000_000), 1, new Sheet.Upload(9000, 0));
    Chronicle round =
        EMPTY
            .with(HUB, new Sheet(5, 20, Usage.NONE, List.of(), uploads, true))
            .with(0, sheet(0, 0, 1, 0, Use.COMPUTING))
            .withRoundTrips(Map.of(0, 80L, 1, 250L))
            .withTransfers(Map.of("bank0", 1_000_000_000L, "bank1", 1_000_000_000L));
    assertEquals(List.of(30.0, 2.1, 2.75, 2.0), terms(round));
    assertEquals(85.0, terms(round.withTransfers(Map.of("bank0", 4_000_000_000L))).getFirst());
  }

  @Test
  void allQuestionsTogetherAllowHalfOfTheSpareBytesAtMost() {
    for (long spare : List.of(0L, 3000L, 50_000L, 1L << 32)) {
      Watch committed =
          Watch.NONE.after(outlook("read", spare), 1000).after(outlook("done", null), 1100);
      Chronicle round = EMPTY.with(committed);
      long allowed = 0;
      for (long now = 0; now < 600_000; now += 100) {
        // Each look is a new leader's.
        Optional<Signal.AskTimes> ask = new Canvass().ask(0, round, now);
        if (ask.isPresent()) round = round.askedOnceMore(0);
        allowed += ask.map(Signal.AskTimes::mostBytes).orElse(0L);
      }
      assertTrue(2 * allowed <= spare / 2, allowed + " of " + spare);
      assertEquals(spare >= 50_000, allowed > 0);
    }
  }

  @Test
  void aSheetIsDatedByTheQuestionUnlessThatWasHeldUp() {
    Chronicle round = EMPTY.with(Watch.NONE.after(outlook("read", 1L << 20), 1000));
    Canvass canvass = new Canvass();
    long stamp = canvass.ask(0, round, 50_000).orElseThrow().stamp();
    Signal.Times answer = new Signal.Times(7, stamp, 30, 9000, null);
    assertEquals(OptionalLong.of(41_100), canvass.hear(0, answer, false, 50_230));
    assertEquals(OptionalLong.empty(), canvass.hear(0, answer, false, 58_000));
    assertEquals(Map.of(0, 200L), canvass.roundTripMillis());
  }

  private static List<Double> terms(Chronicle round) {
    return Optional.ofNullable(table(round, null).limit()).orElseThrow().terms().stream()
        .map(Timeline.Term::seconds)
        .toList();
  }

  private static Outlook outlook(String stage, @Nullable Long spareBytes) {
    SortedMap<Integer, Outlook.Site> sites = new TreeMap<>();
    sites.put(0, new Outlook.Site(stage, true, 0, 4));
    sites.put(HUB, new Outlook.Site("sparsify", false, 0, 4));
    return new Outlook(7, sites, spareBytes);
  }

  private static Sheet sheet(int bank, long from, long to, long cpuMillis, Use use) {
    Usage usage = Usage.of(each -> each == use ? 4 * (to - from) : 0);
    Sheet.Stage stage =
        new Sheet.Stage(
            "read",
            List.of(new Spell(from, to)),
            List.of(to),
            "node" + bank,
            true,
            1,
            0,
            cpuMillis,
            usage);
    return new Sheet(1, 4, usage, List.of(stage), Map.of(), true);
  }

  private static Timeline.Phase phase(Chronicle round) {
    return table(round, null).phases().getFirst();
  }

  private static Timeline table(Chronicle round, @Nullable String refusal) {
    return new Tabulation(round, site -> site == HUB ? "hub" : "bank" + site, 60_000, refusal)
        .timeline();
  }
}
