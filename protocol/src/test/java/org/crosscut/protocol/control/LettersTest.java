package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

class LettersTest {
  private final Letters<String> letters = new Letters<>();

  @Test
  void aLostAttemptsMessagesStayGoodWhileItsSuccessorRepeatsThem() {
    letters.file(1, "first", "a");
    letters.file(1, "second", "b");
    assertEquals("a", letters.take("first"));
    letters.file(3, "first", "a");
    assertEquals(new Letters.Use(OptionalInt.of(3), false), letters.use());
    assertEquals("b", letters.take("second"));
    assertEquals(new Letters.Use(OptionalInt.of(1), false), letters.use());
  }

  @Test
  void anythingNewWithholdsWhatIsNotConfirmed() {
    letters.file(1, "part", "a");
    letters.file(2, "index", "b");
    assertNull(letters.take("part"));
    letters.file(2, "part", "other");
    letters.file(1, "part", "a");
    assertEquals("other", letters.take("part"));
    assertFalse(letters.use().contradicted());
  }

  @Test
  void aReaderThatIsContradictedGetsNothingMoreButTheNextDoes() {
    letters.file(1, "first", "a");
    letters.take("first");
    letters.file(2, "first", "other");
    assertTrue(letters.use().contradicted());
    assertNull(letters.take("first"));
    letters.begin(1);
    assertEquals("other", letters.take("first"));
    letters.begin(3);
    assertNull(letters.take("first"));
  }
}
