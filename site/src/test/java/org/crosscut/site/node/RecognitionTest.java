package org.crosscut.site.node;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class RecognitionTest {
  private final Recognition recognition = new Recognition();

  @Test
  void aNewProcessSavesNothingUntilAHubAcceptsIt() {
    recognition.step(true, 1, false, 50_000);
    assertTrue(recognition.objection().isPresent());
    recognition.step(true, 1, true, 50_001);
    assertTrue(recognition.objection().isEmpty());
    recognition.deny();
    assertTrue(recognition.objection().isPresent());
  }

  @Test
  void leadersThatAreSentAwayInTurnDoNotAddUpTheirTime() {
    for (int term = 1; term < 4; term++) {
      recognition.step(true, term, false, term * Recognition.MILLIS);
      recognition.step(true, term, false, (term + 1) * Recognition.MILLIS - 1);
    }
    assertTrue(recognition.objection().isPresent());
  }

  @Test
  void withoutAHubOnlyTheFirstLeaderWaits() {
    recognition.step(true, 1, false, 0);
    assertTrue(recognition.step(true, 1, false, Recognition.MILLIS / 2));
    recognition.step(true, 1, false, Recognition.MILLIS);
    recognition.step(true, 2, false, Recognition.MILLIS + 1);
    assertTrue(recognition.objection().isEmpty());
  }
}
