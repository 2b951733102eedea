package org.crosscut.bank.round;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.crosscut.base.Aborted;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
  @Test
  void aReadCanBeTakenWhileALaterOneWaitsAndThenFails() {
    Semaphore voter = new Semaphore(0);
    Aborted failure = new Aborted("no voter answered");
    IntFunction<byte[]> reads =
        read -> {
          if (read == 0) return new byte[] {7};
          voter.acquireUninterruptibly();
          throw failure;
        };
    try (ReadAhead reading = new ReadAhead(2, reads, 100)) {
      assertArrayEquals(new byte[] {7}, reading.take(0));
      voter.release();
      assertSame(failure, assertThrows(Aborted.class, () -> reading.take(1)));
    }
  }

  @Test
  void aFullHeapIsToldAsThat() {
    OutOfMemoryError full = new OutOfMemoryError("planted");
    IntFunction<byte[]> reads =
        _ -> {
          throw full;
        };
    try (ReadAhead reading = new ReadAhead(1, reads, 100)) {
      assertSame(full, assertThrows(Throwable.class, () -> reading.take(0)));
    }
  }

  @Test
  void beyondItsRoomItReadsOnlyWhatIsAwaited() {
    AtomicInteger awaited = new AtomicInteger();
    IntFunction<byte[]> reads = read -> new byte[] {(byte) (awaited.get() - read)};
    try (ReadAhead reading = new ReadAhead(20, reads, 0)) {
      for (int read = 0; read < 20; read++) {
        awaited.set(read);
        assertArrayEquals(new byte[] {0}, reading.take(read));
      }
    }
  }
}
