package org.crosscut.net.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.crosscut.net.gateway.Packet.Fingerprint;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
  @Test
  void aRunOfALostPortersBodiesCostsTwoWaitsAndFewOthers() {
    ReadAhead ahead = new ReadAhead();
    for (int i = 0; i < 3000; i++) ahead.placed(body(i), i % 3 == 0 ? "lost" : "sound");
    assertEquals(List.of(), ahead.after(body(1)), "one damaged body");

    Set<Fingerprint> asked = new HashSet<>();
    int waits = 0;
    for (int i = 300; i < 1500; i += 3) {
      waits += asked.add(body(i)) ? 1 : 0;
      ahead.after(body(i)).forEach(next -> assertTrue(asked.add(next) && next.low() % 3 == 0));
    }
    assertEquals(2, waits);
    assertTrue(asked.size() <= 400 + ReadAhead.MOST_BODIES * 3 / 2);
  }

  private static Fingerprint body(int number) {
    return new Fingerprint(1, 0, number);
  }
}
