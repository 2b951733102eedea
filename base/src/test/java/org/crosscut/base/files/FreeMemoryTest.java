package org.crosscut.base.files;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FreeMemoryTest {
  @TempDir Path root;

  @BeforeEach
  void describeTheHost() throws IOException {
    write("proc/meminfo", "MemTotal:  1000 kB\nMemFree:  10 kB\nMemAvailable:  900 kB");
  }

  @Test
  void withNoLimitTheMachineCounts() throws IOException {
    write("proc/self/cgroup", "0::/");
    write("sys/fs/cgroup/memory.max", "max");
    assertEquals(OptionalLong.of(750 << 10), new FreeMemory(root).spareBytes());
  }

  @Test
  void theLimitOfAGroupAboveCountsAndItsCacheIsFree() throws IOException {
    write("proc/self/cgroup", "0::/pod/node");
    write("sys/fs/cgroup/pod/node/memory.max", "max");
    write("sys/fs/cgroup/pod/memory.max", "10000");
    write("sys/fs/cgroup/pod/memory.current", "9000");
    write("sys/fs/cgroup/pod/memory.stat", "anon 6000\ninactive_file 2000\nactive_file 1000");
    assertEquals(OptionalLong.of(2500), new FreeMemory(root).spareBytes());
  }

  @Test
  void anOlderContainerHasItsGroupAtTheTop() throws IOException {
    write("proc/self/cgroup", "5:cpu:/docker/a\n4:memory:/docker/a\n0::/");
    write("sys/fs/cgroup/memory/memory.limit_in_bytes", "10000");
    write("sys/fs/cgroup/memory/memory.usage_in_bytes", "9900");
    write("sys/fs/cgroup/memory/memory.stat", "inactive_file 7\ntotal_inactive_file 400");
    assertEquals(OptionalLong.of(-1000), new FreeMemory(root).spareBytes());
  }

  private void write(String name, String text) throws IOException {
    Files.createDirectories(Disk.parent(root.resolve(name)));
    Files.writeString(root.resolve(name), text + "\n");
  }
}
