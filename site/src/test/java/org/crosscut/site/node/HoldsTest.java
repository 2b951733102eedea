package org.crosscut.site.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import org.crosscut.base.Unavailable;
import org.crosscut.protocol.control.AttemptId;
import org.crosscut.protocol.control.BankEvent;
import org.crosscut.protocol.control.BankState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HoldsTest {
  private final List<Long> released = new ArrayList<>();
  private final AtomicInteger asked = new AtomicInteger();

  /** The voter is behind and sees no round, and its site has no quorum for a while. */
  @Test
  void filesAreHeldUntilTheRoundThatWasOpenWhenTheyCameIsOver() {
    BankState open = BankState.EMPTY.apply(new BankEvent.Joined(new AttemptId(1, 1), 1), "a");
    Holds holds =
        new Holds(
            () -> OptionalLong.of(7),
            released::add,
            () -> {
              if (asked.incrementAndGet() < 3) throw new Unavailable("no quorum");
              return open;
            });
    while (asked.get() < 3) holds.step(BankState.EMPTY);
    for (int look = 0; look < 10_000; look++) {
      holds.step(look % 2 == 0 ? BankState.EMPTY : open);
      Thread.yield();
    }
    assertEquals(List.of(), released);

    BankState next =
        open.apply(new BankEvent.Closed(1, AttemptId.NONE), "a")
            .apply(new BankEvent.Joined(new AttemptId(2, 1), 1), "a");
    while (released.isEmpty()) holds.step(next);
    assertEquals(List.of(7L), released);
  }
}
