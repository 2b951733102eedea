package org.crosscut.ledger.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DictionaryTest {
  private static final List<String> STEMS =
      List.of("", "0", "AC", "/", ":", "\0", "ÿ9", "x".repeat(110));

  @TempDir Path folder;

  @Test
  void recordsOfEveryShapeAreNumberedAsAMapWouldAndSurviveACheckpoint() throws IOException {
    Random random = new Random(1);
    Dictionary dictionary = new Dictionary(Integer.MAX_VALUE);
    Map<String, Integer> expected = new LinkedHashMap<>();
    while (expected.size() < 2 * Page.RECORDS + 100) {
      List<String> batch = Stream.generate(() -> record(random)).limit(9000).toList();
      int[] ranges = new int[2 * batch.size()];
      int[] ids = new int[batch.size()];
      for (int i = 0, end = 0; i < ids.length; i++) {
        ranges[2 * i] = end;
        end += batch.get(i).length();
        ranges[2 * i + 1] = end;
        ids[i] = expected.computeIfAbsent(batch.get(i), _ -> expected.size());
      }
      assertArrayEquals(
          ids, dictionary.internAll(bytes(String.join("", batch)), ranges, ids.length));
    }
    assertHolds(expected, dictionary);
    assertHolds(expected, restored(dictionary));
  }

  @Test
  void aPageOfTheLongestRecordsWithNothingInCommonIsReadBack() throws IOException {
    Dictionary dictionary = new Dictionary(Integer.MAX_VALUE);
    Map<String, Integer> expected = new LinkedHashMap<>();
    for (int id = 0; id < Page.RECORDS; id++) {
      String record = (id + "x".repeat(254)).substring(0, 254);
      expected.put(record, dictionary.intern(bytes(record), 0, 254));
    }
    assertEquals(Page.RECORDS, dictionary.size());
    assertHolds(expected, dictionary);
  }

  private static void assertHolds(Map<String, Integer> expected, Dictionary dictionary) {
    assertEquals(expected.size(), dictionary.size());
    expected.forEach((record, id) -> {
      assertEquals(record, new String(dictionary.get(id, 0), ISO_8859_1));
      assertEquals(record.charAt(0), dictionary.firstByte(id));
      assertEquals(id, dictionary.find(bytes(record), id + 1));
      assertEquals(-1, dictionary.find(bytes(record), id));
    });
  }

  private Dictionary restored(Dictionary dictionary) throws IOException {
    Path checkpoint = Files.createDirectory(folder.resolve("checkpoint"));
    ByteWriter manifest = new ByteWriter();
    dictionary.checkpoint(new Scratch(folder.resolve("before")), checkpoint, manifest);
    Dictionary restored = new Dictionary(Integer.MAX_VALUE);
    restored.restore(
        new Scratch(folder.resolve("after")), checkpoint, new ByteReader(manifest.toArray()));
    return restored;
  }

  /** Short ones repeat often, and many differ only in their leading zeros. */
  private static String record(Random random) {
    StringBuilder record = new StringBuilder(STEMS.get(random.nextInt(STEMS.size())));
    for (int left = 1 + random.nextInt(14); left > 0; left--) {
      record.append(
          random.nextInt(40) == 0 ? 'e' : (char) ('0' + Math.max(0, random.nextInt(-5, 10))));
    }
    return record.toString();
  }

  private static byte[] bytes(String text) {
    return text.getBytes(ISO_8859_1);
  }
}
