package org.crosscut.base.codec;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class EnvelopeTest {
  @Property(seed = "1", tries = 200)
  void fieldsComeBack(@ForAll long number, @ForAll String text, @ForAll long[] values) {
    ByteWriter writer = new ByteWriter(0).writeVarLong(number).writeSignedVarLong(number);
    byte[] payload = writer.writeString(text).writeLongs(values).toArray();
    ByteReader reader = Envelope.read("test", 3, Envelope.seal("test", 3, payload));
    assertEquals(number, reader.readVarLong());
    assertEquals(number, reader.readSignedVarLong());
    assertEquals(text, reader.readString());
    assertArrayEquals(values, reader.readLongs());
    reader.expectEnd();
  }

  @Property(seed = "2", tries = 30)
  void damageAndOtherVersionsAreRefused(@ForAll byte[] payload) {
    byte[] sealed = Envelope.seal("test", 1, payload);
    assertArrayEquals(payload, Envelope.open("test", 1, sealed));
    assertFalse(
        assertThrows(UnsupportedFormat.class, () -> Envelope.open("test", 2, sealed)).isNewer());
    assertTrue(
        assertThrows(UnsupportedFormat.class, () -> Envelope.open("test", 0, sealed)).isNewer());
    assertThrows(FormatException.class, () -> Envelope.open("other", 1, sealed));
    for (int i = 0; i < sealed.length; i++) {
      byte[] shortened = Arrays.copyOf(sealed, i);
      byte[] flipped = sealed.clone();
      flipped[i] ^= 4;
      assertThrows(FormatException.class, () -> Envelope.open("test", 1, shortened));
      assertThrows(FormatException.class, () -> Envelope.open("test", 1, flipped));
    }
  }
}
