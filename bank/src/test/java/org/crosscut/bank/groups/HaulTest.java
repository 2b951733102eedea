package org.crosscut.bank.groups;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.crosscut.protocol.groups.GroupList;
import org.crosscut.protocol.groups.Preface;
import org.crosscut.protocol.groups.Slip;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HaulTest {
  private static final int LOTS = 30;

  @TempDir Path folder;

  @Test
  void everyPartArrivesWholeThoughAnswersAreLostRepeatedAndLate() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    List<byte[]> parts =
        new ArrayList<>(
            List.of(new Preface(LOTS, new int[LOTS + 1], GroupList.ofBest(List.of(), 0)).encode()));
    while (parts.size() <= LOTS) {
      parts.add(new byte[random.nextInt(1, 3 * Slip.PIECE_BYTES)]);
      random.nextBytes(parts.getLast());
    }
    Haul haul = new Haul(7, folder);
    List<Slip.Want> underWay = new ArrayList<>();
    long line = 1;
    for (long millis = 0; !haul.isWhole(); millis += 100) {
      assertTrue(millis < 600_000, "it is stuck");
      if (random.nextInt(50) == 0) line++;
      underWay.addAll(haul.ask(line, millis));
      if (underWay.isEmpty()) continue;
      Slip.Want want = underWay.remove(random.nextInt(underWay.size()));
      byte[] part = parts.get(want.part());
      byte[] some =
          Arrays.copyOfRange(
              part, want.offset(), Math.min(part.length, want.offset() + Slip.PIECE_BYTES));
      for (int times = random.nextInt(3); times > 0; times--) {
        haul.take(
            (Slip.Piece) Slip.decode(new Slip.Piece(want, part.length, some).encode()), millis);
      }
    }
    for (int part = 0; part <= LOTS; part++)
      assertArrayEquals(parts.get(part), Files.readAllBytes(Haul.fileOf(folder, part)));
    assertEquals(parts.stream().mapToLong(part -> part.length).sum(), haul.bytes());
  }
}
