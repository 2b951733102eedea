package org.crosscut.bank.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PinsTest {
  @ParameterizedTest
  @ValueSource(ints = {10, Pins.MOST_BYTES_A_CASE})
  void noCaseLapsesAtALimitAndUnpinningMakesRoomAlsoAfterACheckpoint(
      int bytes, @TempDir Path folder) throws IOException {
    int room = Math.min(Pins.MOST_CASES, Pins.MOST_BYTES / bytes);
    Pins first = new Pins();
    for (int n = 0; n <= room; n++) first.apply(Pins.open(Pins.pinning("c" + n, new byte[bytes])));
    first.checkpoint(folder);
    Pins pins = new Pins();
    pins.restore(folder);
    pins.apply(Pins.open(Pins.pinning("refused", new byte[bytes])));
    assertEquals(names(0, room), pins.names());

    pins.apply(Pins.open(Pins.unpinning("c0", pins.digest("c0"))));
    pins.apply(Pins.open(Pins.pinning("c" + room, new byte[bytes])));
    assertEquals(names(1, room + 1), pins.names());
    pins.restore(null);
    assertEquals(List.of(), pins.names());
  }

  @Test
  void anUnpinThatIsLoggedLateLeavesALaterCaseOfThatName() {
    Pins pins = new Pins();
    pins.apply(Pins.open(Pins.pinning("c0", new byte[] {1})));
    byte[] unpin = Pins.unpinning("c0", pins.digest("c0"));
    assertTrue(pins.apply(Pins.open(unpin)));
    pins.apply(Pins.open(Pins.pinning("c0", new byte[] {2})));
    assertFalse(pins.apply(Pins.open(unpin)));
    assertEquals(names(0, 1), pins.names());
  }

  private static List<String> names(int from, int to) {
    return IntStream.range(from, to).mapToObj(n -> "c" + n).toList().reversed();
  }
}
