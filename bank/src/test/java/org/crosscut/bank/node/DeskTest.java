package org.crosscut.bank.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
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
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.Packed;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.outcome.Trail;
import org.crosscut.site.http.Dismissals.Note;
import org.crosscut.site.http.Remark.Deed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class DeskTest {
  private static final Note NOTE = new Note("seen", "analysis", Instant.EPOCH);
  private static final Trail TRAIL = Trail.begin(new Trail.Night(1, null), 1);
  private static final byte[] NO_PIN = {};

  private final Pins pins = new Pins();
  private final Desk desk = new Desk(pins);
  private int seconds;

  @Test
  void aCheckpointKeepsBothListsWithTheirLimitsAndOrder(@TempDir Path folder) throws IOException {
    Desk first = new Desk(new Pins());
    for (int n = 0; n < Notebook.MOST_DISMISSED; n++) {
      first.apply(new Desk.Change("a" + n, null, NOTE));
      first.apply(new Desk.Change("R" + n, 0, NOTE));
    }
    first.checkpoint(folder);
    desk.restore(folder);
    desk.apply(ofLevelTwo(new Desk.Change("F1", 0, NOTE)));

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
    Desk first = new Desk(new Pins());
    for (Integer revision : Arrays.asList(null, 1, 0)) {
      Desk.Change second = new Desk.Change("a", revision, other);
      assertTrue(first.apply(Desk.open(new Desk.Change("a", revision, NOTE).entryReplacing(null))));
      assertFalse(first.apply(Desk.open(second.entryReplacing(null))));
      assertTrue(first.apply(Desk.open(second.entryReplacing(NOTE))));
      assertFalse(
          first.apply(Desk.open(new Desk.Change("a", revision, null).entryReplacing(NOTE))));
    }
    first.checkpoint(folder);
    desk.restore(folder);
    assertEquals(other, desk.watchOn("a"));
    assertEquals(Map.of(0, other, 1, other), desk.dismissalsOf("a"));
  }

  @Test
  void entriesOfLevelTwoKeepTheirRuleAndTheirCheckpoint(@TempDir Path folder) throws IOException {
    desk.apply(ofLevelTwo(new Desk.Change("a", 1, NOTE)));
    desk.apply(ofLevelTwo(new Desk.Change("a", 0, NOTE)));
    assertEquals(Map.of(0, NOTE), desk.dismissalsOf("a"));
    desk.checkpoint(folder);
    assertEquals(1, Envelope.version(Files.readAllBytes(folder.resolve("desk"))));
  }

  @Test
  void aCheckpointOfLevelThreeIsAsReleaseSixWroteIt(@TempDir Path folder) throws IOException {
    desk.apply(new Desk.Change("R1-1", 2, NOTE));
    desk.apply(new Desk.Change("a", null, NOTE));
    desk.checkpoint(folder);
    String note =
        "\"note\":{\"note\":\"seen\",\"by\":\"analysis\",\"at\":\"1970-01-01T00:00:00Z\"}";
    assertEquals(
        "{\"changes\":[{\"name\":\"a\",%s},{\"name\":\"R1-1\",\"revision\":2,%s}]}"
            .formatted(note, note),
        new String(Envelope.open("desk", 1, Files.readAllBytes(folder.resolve("desk"))), UTF_8));
  }

  @Test
  void notesOfLevelThreeStayInTheListWhateverIsDecidedLater(@TempDir Path folder)
      throws IOException {
    pins.apply(Pins.open(pinning(note("old pin"))));
    Note old = note("old dismissal");
    desk.apply(Desk.open(new Desk.Change("R1-1", 0, old).entryReplacing(null)));
    assertEquals(List.of("pin old pin!", "dismiss old dismissal!"), listOf(desk, "R1-1"));

    byte[] late = new Desk.Change("R1-1", 0, note("late")).entryReplacing(old);
    byte[] unpinning = Pins.unpinning("R1-1@1", pins.digest("R1-1@1"));
    decide(Step.onCase(Deed.UNPIN, "R1-1", 1, note("filed")), unpinning);
    assertTrue(desk.apply(Desk.open(late)));
    decide(onLead(Deed.RESTORE, "R1-1", "wrong"), NO_PIN);
    Note again = note("again");
    decide(Step.onCase(Deed.PIN, "R1-1", 1, again), pinning(again));
    decide(Step.onAccount(Deed.WATCH, "R1-1", note("an account")), NO_PIN);

    desk.checkpoint(folder);
    Desk restored = new Desk(pins);
    restored.restore(folder);
    for (Desk each : List.of(desk, restored)) {
      assertEquals(
          List.of(
              "pin old pin",
              "dismiss old dismissal",
              "unpin filed",
              "dismiss late",
              "restore wrong",
              "pin again!"),
          listOf(each, "R1-1"));
      assertEquals(Map.of(), each.dismissalsOf("R1-1"));
      assertEquals(List.of("R1-1"), each.watched());
    }
  }

  @Test
  void anEntryThatComesAfterAColleaguesDoesNothing() {
    Note first = note("mine");
    Step step = Step.onCase(Deed.PIN, "R1-1", 1, first);
    byte[] late = desk.sheet(step.subject()).adding(step, pinning(first));
    decide(onLead(Deed.DISMISS, "R1-1", "theirs"), NO_PIN);
    assertFalse(desk.apply(Desk.open(late)));
    assertEquals(List.of(), pins.names());
    assertEquals(List.of("dismiss theirs!"), listOf(desk, "R1-1"));
  }

  @Test
  void atTheLimitTheNotesOnClosedSubjectsLapseFirstAtEveryVoter(@TempDir Path folder)
      throws IOException {
    Note pin = note("pinned");
    decide(Step.onCase(Deed.PIN, "R1-1", 1, pin), pinning(pin));
    decide(onLead(Deed.DISMISS, "R1-2", "first"), NO_PIN);
    decide(onLead(Deed.DISMISS, "R1-2", "second"), NO_PIN);
    for (int n = 2; n < Notebook.MOST_OTHERS; n++)
      decide(onLead(Deed.RESTORE, "F" + n, ""), NO_PIN);
    desk.checkpoint(folder);
    Desk restored = new Desk(pins);
    restored.restore(folder);
    Step more = onLead(Deed.RESTORE, "F1", "");
    for (Desk each : List.of(desk, restored)) {
      assertEquals(1, listOf(each, "F2").size());
      assertTrue(each.apply(Desk.open(each.sheet(more.subject()).adding(more, NO_PIN))));
      assertEquals(
          List.of(1, 2, 1, 0, 1),
          Stream.of("R1-1", "R1-2", "F1", "F2", "F3").map(id -> listOf(each, id).size()).toList());
    }
  }

  @Test
  void aGroupIsKnownAgainFromACheckpointUntilItHasChangedMuch(@TempDir Path saved)
      throws IOException {
    Likeness three = Likeness.of(6, List.of("a", "b", "c"));
    decide(onLead(Deed.DISMISS, "G1-1", "a family").about(three), new byte[0]);
    decide(onLead(Deed.RESTORE, "G1-1", "").about(Likeness.of(9, List.of("z"))), new byte[0]);
    desk.checkpoint(saved);
    Desk read = new Desk(new Pins());
    read.restore(saved);
    Likeness known = Objects.requireNonNull(read.likenesses().get("G1-1"));
    assertArrayEquals(three.marks(), known.marks());
    assertTrue(known.fits(3, 8, 5) && known.fits(2, 5, 2));
    assertFalse(known.fits(3, 9, 6) || known.fits(2, 6, 3) || known.fits(3, 10, 3));
  }

  private void decide(Step step, byte[] pinsEntry) {
    assertTrue(desk.apply(Desk.open(desk.sheet(step.subject()).adding(step, pinsEntry))));
  }

  private Step onLead(Deed deed, String id, String text) {
    return new Step(deed, id, 0, 1L, note(text));
  }

  private Note note(String text) {
    return new Note(text, "analysis", Instant.ofEpochSecond(seconds++));
  }

  private static byte[] pinning(Note note) {
    JsonNode none = Json.MAPPER.createObjectNode();
    PinnedCase one = new PinnedCase("R1-1", 1, Instant.EPOCH, List.of(), note, none, none);
    return Pins.pinning(one.name(), Json.write(one));
  }

  /** Those that stand end in an exclamation mark. */
  private static List<String> listOf(Desk desk, String id) {
    return desk.remarksOn(id).stream()
        .map(one -> one.action().label() + " " + one.note().note() + (one.stands() ? "!" : ""))
        .toList();
  }

  private static Desk.Entry ofLevelTwo(Desk.Change change) {
    return Desk.open(
        Packed.join(new byte[] {82}, Envelope.seal("desk change", 1, Json.write(change))));
  }
}
