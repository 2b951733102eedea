package org.crosscut.base.files;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * What Linux has available beyond a reserve, whoever else runs there: the least of the machine's,
 * and of each limited control group that this process is in, such as a container's.
 */
final class FreeMemory {
  private static final double SHARE_LEFT_AVAILABLE = 0.15;
  private static final Pattern MEMINFO =
      Pattern.compile("MemTotal: +(\\d+).*?MemAvailable: +(\\d+)", Pattern.DOTALL);
  private static final Pattern MEMBERSHIP = Pattern.compile("(?m)^\\d+:(memory)?:/(.*)$");

  /** Version 1 gives a limit of 19 digits for none, and version 2 a word. */
  private static final Pattern NUMBER = Pattern.compile("\\d{1,18}");

  /** A group's files. The kernel takes back its cache of files before it kills. */
  private record Group(Path limit, Path used, Path stat, Pattern cached) {
    static Group at(Path folder, boolean first) {
      return new Group(
          folder.resolve(first ? "memory.limit_in_bytes" : "memory.max"),
          folder.resolve(first ? "memory.usage_in_bytes" : "memory.current"),
          folder.resolve("memory.stat"),
          Pattern.compile("(?m)^" + (first ? "total_" : "") + "(?:in)?active_file (\\d+)"));
    }

    LongStream spareBytes() {
      return number(limit).stream()
          .map(most -> {
            long cachedBytes =
                cached
                    .matcher(read(stat))
                    .results()
                    .mapToLong(it -> Long.parseLong(it.group(1)))
                    .sum();
            return beyondReserve(most - number(used).orElse(0) + cachedBytes, most);
          });
    }
  }

  private final Path meminfo;
  private final List<Group> groups = new ArrayList<>();

  /** {@code root} has {@code proc} and {@code sys}. */
  FreeMemory(Path root) {
    meminfo = root.resolve("proc/meminfo");
    Matcher member = MEMBERSHIP.matcher(read(root.resolve("proc/self/cgroup")));
    while (member.find()) {
      boolean first = member.group(1) != null;
      Path top = root.resolve(first ? "sys/fs/cgroup/memory" : "sys/fs/cgroup");
      // A container may be told its path on the host, and have its own group at the top.
      for (Path at = top.resolve(member.group(2));
          at != null && at.startsWith(top);
          at = at.getParent()) {
        groups.add(Group.at(at, first));
      }
    }
    groups.removeIf(group -> read(group.limit).isEmpty());
  }

  /** It may be negative. Empty on other systems. */
  OptionalLong spareBytes() {
    Matcher told = MEMINFO.matcher(read(meminfo));
    if (!told.find()) return OptionalLong.empty();
    long ofMachine =
        beyondReserve(Long.parseLong(told.group(2)), Long.parseLong(told.group(1))) << 10;
    return LongStream.concat(
            LongStream.of(ofMachine), groups.stream().flatMapToLong(Group::spareBytes))
        .min();
  }

  private static long beyondReserve(long available, long total) {
    return available - (long) (SHARE_LEFT_AVAILABLE * total);
  }

  private static OptionalLong number(Path file) {
    String text = read(file).strip();
    return NUMBER.matcher(text).matches()
        ? OptionalLong.of(Long.parseLong(text))
        : OptionalLong.empty();
  }

  /** Empty if it cannot be read. Not by a channel, which fails on a thread that was interrupted. */
  private static String read(Path file) {
    try (InputStream in = new FileInputStream(file.toFile())) {
      return new String(in.readNBytes(1 << 13), US_ASCII);
    } catch (IOException _) {
      return "";
    }
  }
}
