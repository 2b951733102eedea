package org.crosscut.base.files;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskTest {
  private static final int PAGE = 4096;

  @Test
  void aPageThatCannotBeReadIsGarbledAndTheOthersAreKept(@TempDir Path folder) throws IOException {
    Random random = new Random(1);
    for (int trial = 0; trial < 50; trial++) {
      byte[] content = new byte[1 + random.nextInt(40 * PAGE)];
      random.nextBytes(content);
      Path file = Files.write(folder.resolve("file"), content);
      assertArrayEquals(content, Disk.salvage(file));

      int bad = random.nextInt(content.length) / PAGE * PAGE;
      Arrays.fill(content, bad, Math.min(content.length, bad + PAGE), (byte) '?');
      try (SeekableByteChannel sound = Files.newByteChannel(file)) {
        assertArrayEquals(content, Disk.salvage(failingAt(bad, sound)));
      }
    }
  }

  /** As the system does, it gives what lies before the bad page, and fails the next read. */
  private static SeekableByteChannel failingAt(int bad, SeekableByteChannel sound) {
    return (SeekableByteChannel)
        Proxy.newProxyInstance(
            DiskTest.class.getClassLoader(),
            new Class<?>[] {SeekableByteChannel.class},
            (self, method, arguments) -> {
              long ahead = bad - sound.position();
              if (method.getName().equals("read") && ahead > -PAGE) {
                if (ahead <= 0) throw new IOException("Input/output error");
                ByteBuffer into = (ByteBuffer) arguments[0];
                into.limit((int) Math.min(into.limit(), into.position() + ahead));
              }
              Object result = method.invoke(sound, arguments);
              return result instanceof SeekableByteChannel ? self : result;
            });
  }
}
