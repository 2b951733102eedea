package org.crosscut.bank.node;

import java.nio.ByteBuffer;
import org.crosscut.base.Room;

/** Bytes that a voter keeps for long and seldom reads, so that they take nothing from its heap. */
final class OffHeap {
  private final ByteBuffer kept;

  OffHeap(byte[] bytes) {
    kept = ByteBuffer.allocateDirect(bytes.length).put(0, bytes);
  }

  int length() {
    return kept.capacity();
  }

  byte[] copy() {
    byte[] bytes = Room.make(length(), () -> new byte[length()]);
    kept.get(0, bytes);
    return bytes;
  }
}
