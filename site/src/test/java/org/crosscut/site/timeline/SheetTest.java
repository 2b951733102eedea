package org.crosscut.site.timeline;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.timeline.Sheet;
import org.crosscut.protocol.timeline.Spell;
import org.crosscut.protocol.timeline.Usage;
import org.crosscut.protocol.timeline.Use;
import org.junit.jupiter.api.Test;

/** From marks and readings to a site's sheet. */
class SheetTest {
  private static final int CORES = 4;

  @Test
  void overlappingStagesAnIdleVoterAndOtherClocksAddUp() {
    Notes busy = readings(1000, 10_000, Use.COMPUTING, _ -> 0);
    busy.begin("read", 1000, 0);
    busy.begin("flows", 3000, 8000);
    busy.end("read", 5000, 16_000, true);
    busy.end("flows", 9000, 32_000, true);
    Notes idle = readings(501_000, 10_000, Use.NO_WORK, _ -> 0);
    Sheet sheet = sum(copy("a", busy, 11_000, 0), copy("b", idle, 511_000, -500_000));
    assertEquals(List.of(2, 2 * CORES), List.of(sheet.machines(), sheet.cores()));
    Sheet.Stage read = sheet.stages().getFirst();
    assertEquals(List.of(new Spell(0, 4000)), read.spells());
    assertEquals(
        List.of(16_000L, 16_000L), List.of(read.cpuMillis(), read.usage().of(Use.NO_WORK)));
    assertEquals(List.of(new Spell(2000, 8000)), sheet.stages().getLast().spells());
    assertEquals(0.5, sheet.usage().share(Use.COMPUTING));
    assertEquals(sheet, Json.read(Json.write(sheet), Sheet.class));
  }

  @Test
  void aNodesNameKeepsItsLettersAndNoControl() {
    Notes notes = readings(0, 2000, Use.COMPUTING, _ -> 0);
    notes.begin("sample", 0, 0);
    Sheet sheet = sum(copy("Crédit 銀行-1\u001b\u009b\u202e\n", notes, 2000, 0));
    assertEquals("Crédit 銀行-1????", sheet.stages().getFirst().last());
  }

  @Test
  void aStageThatDiedWithItsNodeIsFinishedOnlyOnceASpareHas() {
    Notes dead = readings(0, 2000, Use.COMPUTING, _ -> 0);
    dead.begin("sample", 0, 0);
    assertFalse(sum(copy("a", dead, 2000, 0)).stages().getFirst().finished());
    Notes spare = readings(0, 9000, Use.COMPUTING, _ -> 0);
    spare.begin("sample", 4000, 0);
    spare.end("sample", 9000, 0, true);
    Sheet.Stage stage =
        sum(copy("a", dead, 2000, 0), copy("b", spare, 9000, 0)).stages().getFirst();
    assertEquals(
        "true b [9000] 1",
        "%s %s %s %d".formatted(stage.finished(), stage.last(), stage.ends(), stage.breaks()));
  }

  @Test
  void aDayOfTasksFillsNoMoreThanAMinuteOfThem() {
    long day = 86_400_000;
    Notes notes = readings(0, day, Use.COMPUTING, _ -> 0);
    for (long from = 0; from < day; from += 10_000) {
      notes.begin("task", from, from);
      notes.end("task", from + 5000, from + 5000, true);
    }
    assertTrue(notes.readings().size() <= Notes.MOST_READINGS);
    assertTrue(notes.readings().size() >= Notes.MOST_READINGS / 2);
    Sheet sheet = sum(copy("a", notes, day, 0));
    assertEquals(CORES * day, sheet.usage().total());
    assertEquals(day / 2, sheet.stages().getFirst().cpuMillis());
    assertTrue(Json.write(sheet).length < 500);
  }

  @Test
  void aLinksRateIsThatOfAllVotersWhileItWasBusy() {
    LongUnaryOperator half = millis -> 1000 * Math.clamp(millis - 20_000, 0, 10_000);
    Sheet sheet =
        sum(
            copy("a", readings(0, 60_000, Use.NO_WORK, half), 60_000, 0),
            copy("b", readings(0, 60_000, Use.NO_WORK, half), 60_000, 0));
    assertEquals(Map.of(0, new Sheet.Upload(20_000_000, 2_000_000)), sheet.uploads());
    // Heartbeats, and one burst that is over at once.
    Notes blink = readings(0, 5000, Use.NO_WORK, millis -> millis + (millis > 1000 ? 900_000 : 0));
    assertEquals(new Sheet.Upload(905_000, 0), sum(copy("a", blink, 5000, 0)).uploads().get(0));
  }

  @Test
  void readersThatCatchUpHideNoRate() {
    LongUnaryOperator bursts =
        millis ->
            1000 * Math.clamp(millis, 0, 30_000)
                + (millis > 5200 ? 3_000_000 : 0)
                + (millis > 9200 ? 2_000_000 : 0)
                + (millis > 15_200 ? 1_000_000 : 0);
    Sheet.Upload upload =
        sum(copy("a", readings(0, 40_000, Use.NO_WORK, bursts), 40_000, 0)).uploads().get(0);
    assertEquals(new Sheet.Upload(36_000_000, 1_000_000), upload);
    assertTrue(new Sheet.Upload(36_000_000, 1_000_000).wasSlow());
    assertFalse(new Sheet.Upload(800_000_000, 24_000_000).wasSlow());
    assertFalse(new Sheet.Upload(2_000_000, 1_000_000).wasSlow());
  }

  @Test
  void onlyTheCoresThatTheNodeMayUseCount() {
    Cores.Ticks ticks =
        Cores.Ticks.parse(
            List.of("Name:\tjava", "Cpus_allowed_list:\t0,2-3"),
            List.of(
                "cpu  9 9 9 9 9 9 9 9 0 0",
                "cpu0 50 0 10 20 15 0 0 5 0 0",
                "cpu1 100 0 0 0 0 0 0 0 0 0",
                "cpu2 60 0 0 25 15 0 0 0 0 0",
                "cpu3 25 0 0 75 0 0 0 0 0 0",
                "intr 5"));
    Cores before = new Cores(0, 0, 0, Cores.Ticks.NONE);
    Cores after = new Cores(1000, 1000, 200, ticks);
    assertEquals(1500, after.since(before, 3, Use.OWN_SITE).of(Use.OWN_SITE));
    Usage usage = after.since(before, 3, Use.FEW_THREADS);
    assertEquals(
        List.of(1000L, 200L, 300L, 300L, 1200L),
        List.of(Use.COMPUTING, Use.NODE, Use.DISK, Use.OTHER_PROGRAMS, Use.FEW_THREADS).stream()
            .map(usage::of)
            .toList());
  }

  private static Notes readings(long from, long millis, Use use, LongUnaryOperator received) {
    Notes notes = new Notes();
    for (long at = 0; at <= millis; at += 200) {
      long spent = CORES * at;
      Usage usage = Usage.of(each -> each == use ? spent : 0);
      notes.add(new Page.Reading(from + at, usage, Map.of(0, received.applyAsLong(at))));
    }
    return notes;
  }

  private static Summing.Copy copy(String node, Notes notes, long nowMillis, long shiftMillis) {
    Page page = new Page(node, 0, nowMillis, CORES, notes.tracks(nowMillis, 0), notes.readings());
    return new Summing.Copy(Json.read(Json.write(page), Page.class), shiftMillis);
  }

  private static Sheet sum(Summing.Copy... copies) {
    return new Summing(List.of(copies)).sheet(true);
  }
}
