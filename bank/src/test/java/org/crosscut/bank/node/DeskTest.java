package org.crosscut.bank.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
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
    desk.apply(Desk.Change.of(new Desk.Change("F1", 0, NOTE).entry()));

    assertEquals(
        IntStream.range(0, Desk.MOST_WATCHED).mapToObj(n -> "a" + n).toList(), desk.watched());
    assertNull(desk.noteOn("R0", TRAIL));
    assertEquals(NOTE, desk.noteOn("R1", TRAIL));
    assertEquals(NOTE, desk.noteOn("F1", TRAIL.next(1, 0, 0)));
    assertNull(desk.noteOn("F1", TRAIL.next(1, 1, 1).next(1, 0, 0)));
    desk.restore(null);
    assertEquals(List.of(), desk.watched());
  }
}
