package org.crosscut.bank.round;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.crosscut.base.Aborted;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
  @Test
  void aReadCanBeTakenWhileALaterOneWaitsAndThenFails() {
    Semaphore voter = new Semaphore(0);
    Aborted failure = new Aborted("no voter answered");
    Supplier<byte[]> failing =
        () -> {
          voter.acquireUninterruptibly();
          throw failure;
        };
    try (ReadAhead reading = new ReadAhead(List.of(() -> new byte[] {7}, failing))) {
      assertArrayEquals(new byte[] {7}, reading.take(0));
      voter.release();
      assertSame(failure, assertThrows(Aborted.class, () -> reading.take(1)));
    }
  }
}
