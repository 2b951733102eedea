package org.crosscut.net.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.crosscut.base.codec.FormatException;
import org.junit.jupiter.api.Test;

class ShorthandTest {
  private final Shorthand sender = new Shorthand();
  private final Shorthand receiver = new Shorthand();

  @Test
  void aSignalThatRepeatsItselfCostsLittleMoreThanItsNews() {
    String state = HexFormat.of().formatHex(noise(300));
    pass(state.getBytes(UTF_8));
    for (int beat = 0; beat < 100; beat++) {
      int bytes = pass((state + beat * 997).getBytes(UTF_8));
      assertTrue(bytes < 25, bytes + " bytes");
    }
  }

  @Test
  void signalsOfAnySizeArriveWhole() {
    for (int size : new int[] {0, 1, 4096, 70_000, 0, Packet.MAX_BODY_BYTES, 5}) pass(noise(size));
  }

  @Test
  void oneThatIsCutShortOrTooLongIsRefused() {
    byte[] whole = sender.shorten(new Packet.Signal(1, noise(100))).payload();
    Packet cut = new Packet.Signal(1, Arrays.copyOf(whole, 50));
    assertThrows(FormatException.class, () -> receiver.expand(cut));
    Packet large = new Shorthand().shorten(new Packet.Signal(1, new byte[2 << 20]));
    assertThrows(FormatException.class, () -> receiver.expand(large));
  }

  private int pass(byte[] body) {
    Packet shortened = sender.shorten(new Packet.Signal(1, body));
    assertArrayEquals(body, receiver.expand(shortened).payload());
    return shortened.payload().length;
  }

  private static byte[] noise(int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return bytes;
  }
}
