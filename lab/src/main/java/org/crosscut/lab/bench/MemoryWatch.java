package org.crosscut.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.crosscut.base.Periodic;
import org.crosscut.net.socket.Threads;

/** The most memory that some processes held together, sampled from Linux's {@code /proc}. */
final class MemoryWatch implements AutoCloseable {
  private static final long SAMPLE_MILLIS = 50;

  private final Periodic timer;
  private final AtomicLong peakKibibytes = new AtomicLong();

  MemoryWatch(List<ProcessHandle> processes) {
    timer =
        Threads.repeat(
            "memory-watch",
            Duration.ofMillis(SAMPLE_MILLIS),
            () ->
                peakKibibytes.accumulateAndGet(
                    processes.stream().mapToLong(MemoryWatch::residentKibibytes).sum(), Math::max));
  }

  /** Zero on a system without {@code /proc}. */
  double peakGibibytes() {
    return peakKibibytes.get() / (double) (1 << 20);
  }

  private static long residentKibibytes(ProcessHandle process) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status")).stream()
          .filter(line -> line.startsWith("VmRSS:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException ended) {
      return 0;
    }
  }

  @Override
  public void close() {
    timer.close();
  }
}
