package org.crosscut.site.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LastRefusalTest {
  private static final Optional<String> TROUBLE = Optional.of("round 5 was refused: no memory");

  private final LastRefusal last = new LastRefusal();

  @BeforeEach
  void refuse() {
    assertEquals(Optional.empty(), last.trouble(0));
    last.note(5, "no memory", Map.of("a", 1L, "b", 2L));
    last.review(Map.of("a", 1L, "b", 2L));
  }

  @Test
  void itLastsUntilARoundIsPublished() {
    assertEquals(TROUBLE, last.trouble(4));
    assertEquals(Optional.empty(), last.trouble(5));
  }

  @Test
  void aNewNodeMayHaveMendedIt() {
    last.review(Map.of("a", 1L, "b", 2L, "c", 3L));
    assertEquals(Optional.empty(), last.trouble(4));
  }

  @Test
  void soMayARestartButNotALossOrAPause() {
    last.review(Map.of("a", 1L));
    assertEquals(TROUBLE, last.trouble(4));
    last.review(Map.of("a", 1L, "b", 2L));
    assertEquals(TROUBLE, last.trouble(4));
    last.review(Map.of("a", 1L, "b", 3L));
    assertEquals(Optional.empty(), last.trouble(4));
  }
}
