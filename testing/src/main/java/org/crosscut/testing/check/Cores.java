package org.crosscut.testing.check;

import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The cores that jobs may use, lent to one at a time.
 *
 * <p>A cluster sizes itself by the cores that it sees, and tests judge real deadlines, so a job
 * must see only its lane and have it to itself. Without {@code taskset}, as on macOS, lanes only
 * limit how many jobs run at once.
 */
final class Cores {
  /** With less memory for each, some cores are left idle. */
  private static final long BYTES_A_CORE = 2L << 30;

  private static final Path STATUS = Path.of("/proc/self/status");
  private static final String ALLOWED = "Cpus_allowed_list:";

  private final TreeSet<Integer> free;
  private final int count;
  private final boolean pins;

  Cores(List<Integer> numbers, boolean pins) {
    this.free = new TreeSet<>(numbers);
    this.count = numbers.size();
    this.pins = pins;
  }

  /** Those that this process is allowed, within a container's limits on CPU and memory. */
  static Cores ofThisProcess() throws IOException {
    long memory =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    int count = Math.clamp(memory / BYTES_A_CORE, 1, Runtime.getRuntime().availableProcessors());
    if (Files.exists(STATUS) && isOnPath("taskset") && isOnPath("setsid")) {
      for (String line : Files.readAllLines(STATUS)) {
        if (line.startsWith(ALLOWED)) {
          return new Cores(parse(line.substring(ALLOWED.length())).limit(count).toList(), true);
        }
      }
    }
    return new Cores(IntStream.range(0, count).boxed().toList(), false);
  }

  /** Reads a list such as {@code 0-3,8}. */
  static Stream<Integer> parse(String list) {
    return Stream.of(list.strip().split(",", -1))
        .map(range -> Stream.of(range.split("-", -1)).map(Integer::valueOf).toList())
        .flatMap(ends -> IntStream.rangeClosed(ends.getFirst(), ends.getLast()).boxed());
  }

  private static boolean isOnPath(String program) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
  }

  int count() {
    return count;
  }

  /** Waits for so many cores, or for all if there are fewer. */
  synchronized List<Integer> take(int wanted) throws InterruptedException {
    while (free.size() < Math.min(wanted, count)) {
      wait();
    }
    List<Integer> lane = free.stream().limit(wanted).toList();
    lane.forEach(free::remove);
    return lane;
  }

  synchronized void giveBack(List<Integer> lane) {
    free.addAll(lane);
    notifyAll();
  }

  /**
   * What must lead a command to keep it, and all that it starts, in the lane. Linux shares cores
   * out by session, and each node has its own, so all jobs together would weigh as much as one
   * node.
   */
  List<String> pinning(List<Integer> lane) {
    String list = lane.stream().map(String::valueOf).collect(Collectors.joining(","));
    return pins ? List.of("setsid", "taskset", "-c", list) : List.of();
  }
}
