package org.crosscut.lab.bench;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.crosscut.base.files.Disk;
import org.crosscut.ledger.store.NameTable;
import org.crosscut.ledger.store.Scratch;

/** Times one voter's table of names alone, as it grows: each name is sought, and then put. */
public final class NameBench {
  private static final int BATCH = 16_384;
  private static final int MEMTABLE = 1 << 18;

  /** Two accounts' numbers, an amount and flags. */
  private static final byte[] VALUE = new byte[13];

  private static final int STEPS = 10;

  private final NameTable table;
  private final int[] highs = new int[BATCH];
  private final long[] lows = new long[BATCH];
  private long found;

  private NameBench(NameTable table) {
    this.table = table;
  }

  public static void run(long names, long seed, Consumer<String> out) throws IOException {
    Path folder = Files.createTempDirectory("crosscut-names");
    try (NameTable table = new NameTable(new Scratch(folder), MEMTABLE)) {
      NameBench bench = new NameBench(table);
      long batches = Math.ceilDiv(names, (long) STEPS * BATCH);
      SplittableRandom random = new SplittableRandom(seed);
      out.accept("| Names | New, a second | CPU, ns a name | Files |\n|--:|--:|--:|--:|");
      for (int step = 1; step <= STEPS; step++) {
        long began = System.nanoTime();
        long cpu = cpuNanos();
        for (long batch = 0; batch < batches; batch++) bench.add(random);
        out.accept(
            String.format(
                Locale.ROOT,
                "| %,d | %,.0f | %,d | %d |",
                step * batches * BATCH,
                batches * BATCH * 1e9 / (System.nanoTime() - began),
                (cpuNanos() - cpu) / (batches * BATCH),
                Disk.list(folder).size()));
      }
      bench.expectFound(0);

      long began = System.nanoTime();
      long again = Math.min(batches, 16);
      random = new SplittableRandom(seed);
      for (long batch = 0; batch < again; batch++) bench.seek(random);
      double rate = again * BATCH * 1e9 / (System.nanoTime() - began);
      bench.expectFound(again * BATCH);
      out.accept(
          String.format(
              Locale.ROOT,
              "The oldest names were found again at %,.0f a second. A name takes %.1f bytes.",
              rate,
              bench.settledBytes(folder) / (double) (STEPS * batches * BATCH)));
    } finally {
      Disk.deleteTree(folder);
    }
  }

  private void seek(SplittableRandom random) throws IOException {
    for (int i = 0; i < BATCH; i++) {
      highs[i] = random.nextInt();
      lows[i] = random.nextLong();
    }
    table.findAll(highs, lows, BATCH, (_, _, _, _, _) -> found++);
  }

  private void add(SplittableRandom random) throws IOException {
    seek(random);
    for (int i = 0; i < BATCH; i++) table.put(highs[i], lows[i], false, 0, VALUE, 0, VALUE.length);
  }

  private void expectFound(long expected) {
    if (found != expected) {
      throw new IllegalStateException(found + " names were found, and not " + expected);
    }
  }

  private long settledBytes(Path folder) throws IOException {
    while (!table.isTidy()) LockSupport.parkNanos(10_000_000);
    return Disk.bytesUnder(folder);
  }

  private static long cpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }
}
