package org.crosscut.net.raft;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.crosscut.net.TestNetwork;
import org.crosscut.net.raft.Storage.Write;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real files against a list. */
class LogWriterTest {
  /** Two entries as Apache Ratis 3.3.0 wrote them: one that lists the voters, and one of data. */
  private static final String OF_RATIS =
      "526166744c6f673109080322050a030a01619da82a531e080310011a180a02070872100000000000000005000000000000000678099306d7bd";

  @TempDir Path folder;

  @Test
  void afterAnyWritesTheFilesHoldWhatAListDoes() throws IOException {
    Random random = new Random(1);
    LogConfig config =
        LogConfig.of(folder, "a", VoterSet.first(List.of("a")))
            .withCheckpoints(1 << 14, Duration.ofDays(1));
    List<Entry> model = new ArrayList<>();
    int purged = -1;
    long term = 1;
    for (int run = 0; run < 15; run++) {
      History before = purged < 0 ? History.NONE : History.NONE.with(model.get(purged).position());
      LogFiles found = LogFiles.inspect(LogFiles.folderOf(config), before);
      assertNull(found.damage());
      assertEquals(model.size() - 1, found.last().index());
      found.repair(term);
      try (LogWriter log = new LogWriter(config)) {
        for (int sync = 0; sync < 4; sync++) {
          List<Write> writes = new ArrayList<>();
          for (int left = random.nextInt(8); left >= 0; left--) {
            int held = model.size() - 1 - purged;
            int kind = held == 0 ? 2 : random.nextInt(10);
            if (kind == 0) {
              int index = purged + 1 + random.nextInt(held);
              model.subList(index, model.size()).clear();
              writes.addAll(List.of(new Storage.Truncate(index), new Storage.SaveTerm(++term)));
            } else if (kind == 1) {
              purged += 1 + random.nextInt(held);
              writes.add(new Storage.Purge(purged));
            } else {
              byte[] data = TestNetwork.randomBytes(random.nextInt(3) * random.nextInt(1500), left);
              model.add(
                  kind == 3
                      ? Entry.opening(term, model.size())
                      : new Entry(term, model.size(), new UUID(run, sync), data));
              writes.add(new Storage.Add(model.getLast()));
            }
          }
          log.write(writes);
          for (int index = purged + 1; index < model.size(); ) {
            List<Entry> batch = log.read(index, model.size() - 1, 2000);
            assertFalse(batch.isEmpty());
            for (Entry entry : batch) assertSame(model.get(index++), entry);
          }
        }
      }
    }
  }

  @Test
  void entriesThatRatisWroteStillRead() throws IOException {
    Path file = Files.write(folder.resolve("log_0-1"), HexFormat.of().parseHex(OF_RATIS));
    List<Entry> entries = Segment.named(file).orElseThrow().read(0, 1, Integer.MAX_VALUE);
    assertSame(Entry.opening(3, 0), entries.getFirst());
    assertSame(new Entry(3, 1, new UUID(5, 6), new byte[] {7, 8}), entries.getLast());
  }

  private static void assertSame(Entry expected, Entry actual) {
    assertEquals(expected.position(), actual.position());
    assertEquals(expected.leader(), actual.leader());
    assertArrayEquals(expected.data(), actual.data());
  }
}
