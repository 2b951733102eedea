package org.crosscut.site.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LastRefusalTest {
  private static final Optional<String> TROUBLE = Optional.of("round 5 was refused: no memory");

  private final LastRefusal last = new LastRefusal();

  @BeforeEach
  void refuse() {
    assertEquals(Optional.empty(), last.trouble(0));
    last.note(5, "no memory", List.of("a", "b"));
    last.review(List.of("a", "b"), List.of());
  }

  @Test
  void itLastsUntilARoundIsPublished() {
    assertEquals(TROUBLE, last.trouble(4));
    assertEquals(Optional.empty(), last.trouble(5));
  }

  @Test
  void aNewNodeMayHaveMendedIt() {
    last.review(List.of("a", "b", "c"), List.of());
    assertEquals(Optional.empty(), last.trouble(4));
  }

  @Test
  void soMayARestartButNotALoss() {
    last.review(List.of("a"), List.of("b"));
    assertEquals(TROUBLE, last.trouble(4));
    last.review(List.of("a", "b"), List.of());
    assertEquals(Optional.empty(), last.trouble(4));
  }
}
