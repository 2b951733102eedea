package org.crosscut.base;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.crosscut.base.Troubles.Trouble;
import org.junit.jupiter.api.Test;

class TroublesTest {
  private final Troubles troubles = new Troubles();

  @Test
  void aTroubleShowsForAsLongAsItLasts() {
    AtomicBoolean full = new AtomicBoolean(true);
    troubles.watch("disk", () -> full.get() ? Optional.of("it is full") : Optional.empty());
    troubles.watch("disk", Optional::empty);
    assertEquals(List.of(new Trouble("disk", "it is full")), troubles.current());
    assertEquals(Map.of("disk", 1), troubles.byKind());

    full.set(false);
    assertEquals(List.of(), troubles.current());
    assertEquals(Map.of("disk", 0), troubles.byKind());
  }

  @Test
  void aCheckThatThrowsIsATroubleAndHidesNoOther() {
    troubles.watch("memory", () -> Optional.of(List.<String>of().getFirst()));
    troubles.watch("disk", () -> Optional.of("it is full"));
    assertEquals(
        List.of("memory", "disk"), troubles.current().stream().map(Trouble::kind).toList());
  }
}
