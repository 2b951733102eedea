package org.crosscut.net.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.files.ContentName;
import org.crosscut.base.files.Disk;
import org.crosscut.net.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Segments here are written by Ratis itself, so a change of its format fails these tests. */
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
        LogFiles found = inspect(Positions.NONE);
        assertNull(found.damage());
        assertEquals(entries - 1, found.last().getIndex(), "cut at " + cut);
      }
    }
  }

  @Test
  void aFlippedByteIsDamageButAnUnwrittenSectorIsAPowerCut() throws IOException {
    Path file = write("log_inprogress_0", 1, 0, 30);
    byte[] whole = Files.readAllBytes(file);
    for (int offset = 0; offset < 1200; offset++) {
      TestSite.flipByte(file, offset);
      assertNotNull(inspect(Positions.NONE).damage(), "at " + offset);
      Files.write(file, whole);
    }
    Arrays.fill(whole, 1024, 1536, (byte) 0);
    Files.write(file, whole);
    assertNull(inspect(Positions.NONE).damage());
  }

  @Test
  void aGapIsDamageUnlessTheCheckpointCoversIt() throws IOException {
    write("log_0-4", 1, 0, 5);
    write("log_inprogress_10", 1, 10, 5);
    assertNotNull(inspect(TermIndex.valueOf(1, 8)).damage());
    LogFiles found = inspect(TermIndex.valueOf(1, 9));
    assertNull(found.damage());

    found.repair(6, "self");
    assertEquals(
        List.of(folder.resolve("log_10-14"), folder.resolve("raft-meta")), Disk.list(folder));
    assertEquals(6, inspect(TermIndex.valueOf(1, 9)).term());
  }

  @Test
  void aCheckpointFromAnotherHistoryVoidsTheLogAfterIt() throws IOException {
    write("log_0-4", 1, 0, 5);
    write("log_inprogress_5", 1, 5, 5);
    for (TermIndex checkpoint : List.of(TermIndex.valueOf(2, 4), TermIndex.valueOf(2, 7))) {
      LogFiles found = inspect(checkpoint);
      assertEquals(checkpoint, found.last());
      assertEquals(List.of(), found.kept());
    }
    assertEquals(TermIndex.valueOf(1, 9), inspect(TermIndex.valueOf(1, 4)).last());
  }

  @Test
  void aManifestThatIsCutShortOrPointsOutsideIsRefused() {
    String name = ContentName.of(new byte[0]);
    Checkpoint checkpoint =
        new Checkpoint(
            History.NONE.with(TermIndex.valueOf(2, 7)),
            List.of(new Checkpoint.Part("a/b", 0, name)));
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
    TermIndex position = TermIndex.valueOf(2, 7);
    byte[] payload = Positions.write(new ByteWriter(), position).writeVarInt(0).toArray();
    Checkpoint read = Checkpoint.decode(Envelope.seal("checkpoint", 1, payload));
    assertEquals(position, read.position());
    assertEquals(7, read.history().committedIndex());
  }

  private LogFiles inspect(TermIndex checkpoint) throws IOException {
    return LogFiles.inspect(folder, History.NONE.with(checkpoint));
  }

  private Path write(String name, long term, long first, int count) throws IOException {
    Path file = folder.resolve(name);
    try (var out =
        new SegmentedRaftLogOutputStream(
            file.toFile(), false, 1 << 20, 64, ByteBuffer.allocate(1 << 16))) {
      for (long index = first; index < first + count; index++) {
        ByteString data = ByteString.copyFrom(TestNetwork.randomBytes(130, index));
        out.write(
            LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder().setLogData(data))
                .build());
      }
    }
    return file;
  }
}
