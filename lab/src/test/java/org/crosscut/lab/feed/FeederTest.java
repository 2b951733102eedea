package org.crosscut.lab.feed;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class FeederTest {
  @Test
  void sendersAreAsManyAsTheHeapHolds() {
    assertEquals(12, Feeder.senders(1L << 30, 400_000_000, 1));
    assertEquals(28, Feeder.senders(6L << 30, 3_000_000, 9));
    assertEquals(1, Feeder.senders(64 << 20, 3_000_000, 9));
  }
}
