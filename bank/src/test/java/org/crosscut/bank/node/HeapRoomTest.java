package org.crosscut.bank.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class HeapRoomTest {
  private static final long GIB = 1L << 30;

  private final AtomicLong ledgerBytes = new AtomicLong();
  private final HeapRoom room = new HeapRoom(ledgerBytes::get, "a-1", 12 * GIB);

  @Test
  void theAlertComesWellBeforeTheRefusalAndAfterAFullSizeBankOfUuids() {
    ledgerBytes.set(94_000_000L * 55);
    assertEquals(Optional.empty(), room.trouble());

    ledgerBytes.set(6 * GIB);
    assertTrue(room.trouble().orElseThrow().startsWith("memory is running out"));
    assertEquals(Optional.empty(), room.refusal());

    ledgerBytes.set(8 * GIB);
    assertTrue(room.refusal().isPresent());
    assertEquals(room.refusal(), room.trouble());
  }

  @Test
  void aVoterStopsIngestWellBeforeItWouldHaveToEndAndTheHeapThatItAsksForDoesNeither() {
    for (long heapBytes = 64 << 20; heapBytes < 64 * GIB; heapBytes += heapBytes / 10) {
      long mostBytes = LeastHeap.mostBytes(heapBytes);
      assertTrue(mostBytes > HeapRoom.limitBytes(heapBytes) + heapBytes / 12, "" + heapBytes);
      ledgerBytes.set(mostBytes);
      room.learn("a-1", HeapRoom.ampleHeapBytes(mostBytes));
      assertEquals(Optional.empty(), room.trouble());
    }
  }

  @Test
  void theSmallestHeapDecidesUntilItGrows() {
    ledgerBytes.set(GIB);
    room.learn("a-2", GIB);
    assertTrue(room.refusal().orElseThrow().contains("1024 MiB heap of a-2"));

    room.learn("a-2", 4 * GIB);
    assertEquals(Optional.empty(), room.trouble());
  }
}
