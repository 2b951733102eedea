package org.crosscut.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class ScratchTest {
  @Test
  void anInterruptedReaderLeavesItOpenForTheOthers() {
    try (Scratch scratch = new Scratch()) {
      scratch.append(ByteBuffer.allocate(3));
      long offset = scratch.append(ByteBuffer.allocate(4).putInt(0, 7));
      Thread.currentThread().interrupt();
      try {
        scratch.read(0, ByteBuffer.allocate(2));
      } finally {
        var _ = Thread.interrupted();
      }
      assertEquals(7, scratch.append(ByteBuffer.allocate(1)));
      assertEquals(7, scratch.read(offset, ByteBuffer.allocate(4)).getInt());
    }
  }
}
