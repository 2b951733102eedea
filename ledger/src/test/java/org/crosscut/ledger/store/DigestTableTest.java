package org.crosscut.ledger.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.files.Disk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DigestTableTest {
  @TempDir Path folder;

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3})
  void itAnswersAsAMapDoesThroughMergesForgettingAndRestarts(int seed) throws IOException {
    Random random = new Random(seed);
    Map<Integer, Long> model = new HashMap<>();
    DigestTable table = new DigestTable(scratch(), 4 << 2 * seed);
    for (long position = 1; position < 8000; position++) {
      int key = random.nextInt(4000);
      DigestRecord found = table.find(digest(key));
      assertEquals(model.get(key), found == null ? null : found.position());
      if (found == null) {
        table.add(DigestRecord.of(digest(key), position, new byte[] {(byte) key}));
        model.put(key, position);
      } else {
        assertEquals((byte) key, found.value()[0]);
      }

      if (random.nextInt(100) == 0) {
        long forgotten = position - random.nextInt(1000, 3000);
        table.forgetUpTo(forgotten);
        model.values().removeIf(added -> added <= forgotten);
      } else if (random.nextInt(1000) == 0) {
        table = restart(table, 4 << 2 * seed);
      }
    }
    table.close();
  }

  @Test
  void aSteadyFeedTakesASteadyDiskInFewFiles() throws IOException {
    int kept = 40_000;
    try (DigestTable table = new DigestTable(scratch(), 64)) {
      for (int position = 1; position <= 5 * kept; position++) {
        table.add(DigestRecord.of(digest(position), position, new byte[10]));
        if (position % (kept / 8) == 0) {
          table.forgetUpTo(position - kept);
          while (!table.isTidy()) {
            LockSupport.parkNanos(1_000_000);
          }
          assertTrue(Disk.list(folder.resolve("scratch")).size() < 32);
          assertTrue(Disk.bytesUnder(folder) < 2 * 30 * kept);
        }
      }
    }
  }

  private DigestTable restart(DigestTable table, int memtableRecords) throws IOException {
    Path checkpoint = Files.createTempDirectory(folder, "checkpoint");
    ByteWriter manifest = new ByteWriter();
    table.checkpoint(checkpoint, manifest);
    table.close();
    DigestTable restored = new DigestTable(scratch(), memtableRecords);
    restored.restore(checkpoint, new ByteReader(manifest.toArray()));
    return restored;
  }

  private Scratch scratch() throws IOException {
    return new Scratch(folder.resolve("scratch"));
  }

  private static byte[] digest(int key) {
    byte[] digest = new byte[12];
    new SplittableRandom(key).nextBytes(digest);
    return digest;
  }
}
