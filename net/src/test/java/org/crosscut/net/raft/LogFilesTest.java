package org.crosscut.net.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.files.ContentName;
import org.crosscut.base.files.Disk;
import org.crosscut.net.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogFilesTest {
  @TempDir Path folder;

  @Test
  void everyTornTailKeepsTheWholeEntriesBeforeIt() throws IOException {
    int[] ends = new int[4];
    for (int count = 0; count < 4; count++)
      ends[count] = (int) Files.size(write("log_inprogress_0", 1, 0, count));
    Path file = folder.resolve("log_inprogress_0");
    byte[] whole = Files.readAllBytes(file);
    for (int length = 0; length < whole.length; length++) {
      int cut = length;
      long entries = Arrays.stream(ends).skip(1).filter(end -> end <= cut).count();
      for (int zeros : new int[] {0, 4096}) {
        Files.write(file, Arrays.copyOf(Arrays.copyOf(whole, cut), cut + zeros));
        LogFiles found = inspect(Position.NONE);
        assertNull(found.damage());
        assertEquals(entries - 1, found.last().index(), "cut at " + cut);
      }
    }
  }

  @Test
  void aFlippedByteIsDamageButAnUnwrittenSectorIsAPowerCut() throws IOException {
    Path file = write("log_inprogress_0", 1, 0, 30);
    byte[] whole = Files.readAllBytes(file);
    for (int offset = 0; offset < 1200; offset++) {
      TestSite.flipByte(file, offset);
      assertNotNull(inspect(Position.NONE).damage(), "at " + offset);
      Files.write(file, whole);
    }
    Arrays.fill(whole, 1024, 1536, (byte) 0);
    Files.write(file, whole);
    assertNull(inspect(Position.NONE).damage());
  }

  @Test
  void aGapIsDamageUnlessTheCheckpointCoversIt() throws IOException {
    write("log_0-4", 1, 0, 5);
    write("log_inprogress_10", 1, 10, 5);
    assertNotNull(inspect(new Position(1, 8)).damage());
    LogFiles found = inspect(new Position(1, 9));
    assertNull(found.damage());

    found.repair(6);
    assertEquals(
        List.of(folder.resolve("log_10-14"), folder.resolve("raft-meta")), Disk.list(folder));
    assertEquals(6, inspect(new Position(1, 9)).term());
  }

  @Test
  void aCheckpointFromAnotherHistoryVoidsTheLogAfterIt() throws IOException {
    write("log_0-4", 1, 0, 5);
    write("log_inprogress_5", 1, 5, 5);
    for (Position checkpoint : List.of(new Position(2, 4), new Position(2, 7))) {
      LogFiles found = inspect(checkpoint);
      assertEquals(checkpoint, found.last());
      assertEquals(List.of(), found.kept());
    }
    assertEquals(new Position(1, 9), inspect(new Position(1, 4)).last());
  }

  @Test
  void aManifestThatIsCutShortOrPointsOutsideIsRefused() {
    String name = ContentName.of(new byte[0]);
    Checkpoint checkpoint =
        new Checkpoint(
            History.NONE.with(new Position(2, 7)), List.of(new Checkpoint.Part("a/b", 0, name)));
    byte[] bytes = checkpoint.encode();
    assertEquals(checkpoint, Checkpoint.decode(bytes));
    for (int length = 0; length < bytes.length; length++) {
      byte[] shorter = Arrays.copyOf(bytes, length);
      assertThrows(FormatException.class, () -> Checkpoint.decode(shorter));
    }
    assertThrows(FormatException.class, () -> new Checkpoint.Part("a/../../b", 0, name));
  }

  @Test
  void aManifestOfVersionOneStillOpens() {
    Position position = new Position(2, 7);
    byte[] payload = position.write(new ByteWriter()).writeVarInt(0).toArray();
    Checkpoint read = Checkpoint.decode(Envelope.seal("checkpoint", 1, payload));
    assertEquals(position, read.position());
    assertEquals(7, read.history().committedIndex());
  }

  private LogFiles inspect(Position checkpoint) throws IOException {
    return LogFiles.inspect(folder, History.NONE.with(checkpoint));
  }

  private Path write(String name, long term, long first, int count) throws IOException {
    Path file = folder.resolve(name);
    Files.write(file, Segment.header());
    for (long index = first; index < first + count; index++) {
      Entry entry = new Entry(term, index, new UUID(1, 2), TestNetwork.randomBytes(130, index));
      for (byte[] piece : EntryFormat.frame(entry))
        Files.write(file, piece, StandardOpenOption.APPEND);
    }
    return file;
  }
}
