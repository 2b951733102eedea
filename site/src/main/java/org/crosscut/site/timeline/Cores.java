package org.crosscut.site.timeline;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import org.crosscut.protocol.timeline.Usage;
import org.crosscut.protocol.timeline.Use;

/**
 * One reading of the cores that a node may use. All are totals.
 *
 * @param engineMillis begins again with each engine
 * @param host by Linux's own count, and all 0 elsewhere
 */
record Cores(long atMillis, long engineMillis, long nodeMillis, Ticks host) {
  /** Readings are due far more often, so after such a gap the node cannot have been running. */
  private static final long STOPPED_MILLIS = 1500;

  private static final String ALLOWED = "Cpus_allowed_list:";

  /** {@code taken} is by any program, or by the host of a virtual machine. */
  record Ticks(long all, long taken, long disk) {
    static final Ticks NONE = new Ticks(0, 0, 0);

    static Ticks read() {
      try {
        return parse(
            Files.readAllLines(Path.of("/proc/self/status")),
            Files.readAllLines(Path.of("/proc/stat")));
      } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException _) {
        return NONE;
      }
    }

    static Ticks parse(List<String> status, List<String> stat) {
      BitSet allowed = new BitSet();
      for (String line : status) {
        if (!line.startsWith(ALLOWED)) continue;
        for (String range : line.substring(ALLOWED.length()).strip().split(",", -1)) {
          String[] ends = range.split("-", -1);
          allowed.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
        }
      }
      long all = 0;
      long idle = 0;
      long disk = 0;
      for (String line : stat) {
        if (!line.startsWith("cpu") || line.startsWith("cpu ")) continue;
        // cpuN user nice system idle iowait irq softirq steal
        String[] fields = line.split(" ", -1);
        if (!allowed.get(Integer.parseInt(fields[0].substring(3)))) continue;
        for (int field = 1; field <= 8; field++) all += Long.parseLong(fields[field]);
        idle += Long.parseLong(fields[4]);
        disk += Long.parseLong(fields[5]);
      }
      return new Ticks(all, all - idle - disk, disk);
    }
  }

  /** Deals out the time since then. What nothing accounts for is idle for the given reason. */
  Usage since(Cores then, int cores, Use idle) {
    long millis = atMillis - then.atMillis;
    long whole = millis * cores;
    double perTick = (double) whole / Math.max(1, host.all - then.host.all);
    // The kernel counts CPU time in ticks, so it may exceed a short spell's, and is never cut.
    long engine =
        engineMillis >= then.engineMillis ? engineMillis - then.engineMillis : engineMillis;
    long node = nodeMillis - then.nodeMillis;
    long left = Math.max(0, whole - engine - node);
    if (millis > STOPPED_MILLIS) return deal(engine, node, 0, 0, left, Use.STOPPED);
    long disk = Math.clamp(Math.round(perTick * (host.disk - then.host.disk)), 0, left);
    long taken = Math.round(perTick * (host.taken - then.host.taken));
    Use reason = idle == Use.STOPPED && engine > 0 ? Use.FEW_THREADS : idle;
    // Other programs take nothing from a node that waits anyway.
    long others = reason == Use.FEW_THREADS ? Math.clamp(taken - engine - node, 0, left - disk) : 0;
    return deal(engine, node, disk, others, left - disk - others, reason);
  }

  private static Usage deal(long engine, long node, long disk, long others, long rest, Use idle) {
    return Usage.of(use ->
        switch (use) {
          case COMPUTING -> engine;
          case NODE -> node;
          case DISK -> disk;
          case OTHER_PROGRAMS -> others;
          default -> use == idle ? rest : 0;
        });
  }
}
