package org.crosscut.bank.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosscut.base.codec.Envelope;
import org.crosscut.protocol.outcome.Trail;
import org.crosscut.site.http.Dismissals.Note;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeskTest {
  private static final Note NOTE = new Note("seen", "analysis", Instant.EPOCH);
  private static final Trail TRAIL = Trail.begin(new Trail.Night(1, null), 1);

  @Test
  void aCheckpointKeepsBothListsWithTheirLimitsAndOrder(@TempDir Path folder) throws IOException {
    Desk first = new Desk();
    for (int n = 0; n < Desk.MOST_DISMISSED; n++) {
      first.apply(new Desk.Change("a" + n, null, NOTE));
      first.apply(new Desk.Change("R" + n, 0, NOTE));
    }
    first.checkpoint(folder);
    Desk desk = new Desk();
    desk.restore(folder);
    desk.apply(Desk.open(new Desk.Change("F1", 0, NOTE).entry()));

    assertEquals(
        IntStream.range(0, Desk.MOST_WATCHED).mapToObj(n -> "a" + n).toList(), desk.watched());
    assertNull(desk.noteOn("R0", TRAIL));
    assertEquals(NOTE, desk.noteOn("R1", TRAIL));
    assertEquals(NOTE, desk.noteOn("F1", TRAIL.next(1, 0, 0)));
    assertNull(desk.noteOn("F1", TRAIL.next(1, 1, 1).next(1, 0, 0)));
    desk.restore(null);
    assertEquals(List.of(), desk.watched());
  }

  @Test
  void anEntryErasesOnlyTheNoteThatItNames(@TempDir Path folder) throws IOException {
    Note other = new Note("another view", "analysis", Instant.EPOCH.plusNanos(1));
    Desk first = new Desk();
    for (Integer revision : Arrays.asList(null, 1, 0)) {
      Desk.Change second = new Desk.Change("a", revision, other);
      assertTrue(first.apply(Desk.open(new Desk.Change("a", revision, NOTE).entryReplacing(null))));
      assertFalse(first.apply(Desk.open(second.entryReplacing(null))));
      assertTrue(first.apply(Desk.open(second.entryReplacing(NOTE))));
      assertFalse(
          first.apply(Desk.open(new Desk.Change("a", revision, null).entryReplacing(NOTE))));
    }
    first.checkpoint(folder);
    Desk desk = new Desk();
    desk.restore(folder);
    assertEquals(other, desk.watchOn("a"));
    assertEquals(Map.of(0, other, 1, other), desk.notesOn("a"));
  }

  @Test
  void entriesOfLevelTwoKeepTheirRuleAndTheirCheckpoint(@TempDir Path folder) throws IOException {
    Desk desk = new Desk();
    desk.apply(Desk.open(new Desk.Change("a", 1, NOTE).entry()));
    desk.apply(Desk.open(new Desk.Change("a", 0, NOTE).entry()));
    assertEquals(Map.of(0, NOTE), desk.notesOn("a"));
    desk.checkpoint(folder);
    assertEquals(1, Envelope.version(Files.readAllBytes(folder.resolve("desk"))));
  }
}
