package org.crosscut.site.http;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.crosscut.base.files.Disk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DownloadSpoolTest {
  @Test
  void aReplyIsHeldWholeButNeverInTheRoomThatTheLogNeeds(@TempDir Path folder) throws IOException {
    byte[] reply = new byte[100_000];
    new Random(1).nextBytes(reply);
    try (DownloadSpool spool = new DownloadSpool(folder, () -> Long.MAX_VALUE)) {
      assertEquals(reply.length, spool.fill(out -> out.write(reply)));
      ByteArrayOutputStream sent = new ByteArrayOutputStream();
      spool.sendTo(sent);
      assertArrayEquals(reply, sent.toByteArray());
    }
    try (DownloadSpool spool = new DownloadSpool(folder, () -> Disk.FLOOR_BYTES)) {
      assertThrows(ApiError.class, () -> spool.fill(out -> out.write(reply)));
    }
  }
}
