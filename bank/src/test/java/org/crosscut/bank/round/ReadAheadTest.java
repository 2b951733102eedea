package org.crosscut.bank.round;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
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
    try (ReadAhead reading = new ReadAhead(List.of(() -> new byte[] {7}, failing), 100)) {
      assertArrayEquals(new byte[] {7}, reading.take(0));
      voter.release();
      assertSame(failure, assertThrows(Aborted.class, () -> reading.take(1)));
    }
  }

  @Test
  void beyondItsRoomItReadsOnlyWhatIsAwaited() {
    AtomicInteger awaited = new AtomicInteger();
    List<Supplier<byte[]>> reads =
        IntStream.range(0, 20)
            .<Supplier<byte[]>>mapToObj(read -> () -> new byte[] {(byte) (awaited.get() - read)})
            .toList();
    try (ReadAhead reading = new ReadAhead(reads, 0)) {
      for (int read = 0; read < reads.size(); read++) {
        awaited.set(read);
        assertArrayEquals(new byte[] {0}, reading.take(read));
      }
    }
  }
}
