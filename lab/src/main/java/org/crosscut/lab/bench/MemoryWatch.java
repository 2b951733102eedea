package org.crosscut.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The most memory that some processes held together, sampled from Linux's {@code /proc}. */
final class MemoryWatch implements AutoCloseable {
  private static final long SAMPLE_MILLIS = 50;

  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final AtomicLong peakKibibytes = new AtomicLong();

  MemoryWatch(List<ProcessHandle> processes) {
    timer.scheduleAtFixedRate(
        () ->
            peakKibibytes.accumulateAndGet(
                processes.stream().mapToLong(MemoryWatch::residentKibibytes).sum(), Math::max),
        0,
        SAMPLE_MILLIS,
        TimeUnit.MILLISECONDS);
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
    timer.shutdownNow();
  }
}
