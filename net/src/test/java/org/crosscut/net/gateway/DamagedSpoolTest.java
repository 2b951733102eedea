package org.crosscut.net.gateway;

import static org.crosscut.net.TestNetwork.randomBytes;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.crosscut.base.files.Disk;
import org.crosscut.net.gateway.Packet.Chunk;
import org.crosscut.net.gateway.Packet.Position;
import org.crosscut.protocol.control.AttemptId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bits that go bad in the files of messages, which have no name but in /proc. */
@Timeout(60)
@EnabledOnOs(OS.LINUX)
class DamagedSpoolTest {
  private static final AttemptId FIRST = new AttemptId(7, 1);
  private static final AttemptId SECOND = new AttemptId(7, 2);
  private static final Object SESSION = new Object();
  private static final int LONG = 2 * Outbox.CHUNK_BYTES + 5;

  @TempDir Path folder;
  private Mail sender;
  private Mail receiver;
  private long crossedBytes;

  @BeforeEach
  void open() {
    sender = opened("sender");
    receiver = opened("receiver");
  }

  @AfterEach
  void close() {
    sender.release(7);
    receiver.release(7);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 300, LONG})
  void aReceiverAsksForThatBodyAloneAndItsAttemptGoesOn(int length) throws Exception {
    byte[] body = randomBytes(length, 1);
    sender.send(FIRST, "sound", randomBytes(LONG, 2));
    deliver();
    sender.send(FIRST, "struck", body);
    deliver();
    for (int losses = 1; losses <= Inbox.MOST_LOSSES; losses++) {
      flipLastBit("receiver");
      assertArrayEquals(body, receive("struck", this::deliver));
      assertEquals(LONG + (1L + losses) * length, crossedBytes);
    }
  }

  @Test
  void messagesLeaveTheLogRoomToEndTheirRound() throws IOException {
    AtomicLong free = new AtomicLong(Disk.FLOOR_BYTES / 2);
    Spool spool = new Spool(folder, free::get);
    spool.write(spool.reserve(9), new byte[9]);
    free.set(Disk.FLOOR_BYTES / 6);
    assertThrows(IOException.class, () -> spool.write(spool.reserve(9), new byte[9]));
    spool.discard();
  }

  @Test
  void aDiskThatKeepsLosingABodyEndsTheAttempt() throws Exception {
    sender.send(FIRST, "struck", randomBytes(LONG, 1));
    Runnable deliverBadly =
        () -> {
          deliver();
          flipLastBit("receiver");
        };
    deliverBadly.run();
    assertThrows(IOException.class, () -> receive("struck", deliverBadly));
    assertEquals((1L + Inbox.MOST_LOSSES) * LONG, crossedBytes);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, LONG})
  void aSenderBlamesItselfAndItsNextAttemptSendsTheTrueBody(int length) throws Exception {
    byte[] body = randomBytes(length, 1);
    sender.send(FIRST, "struck", body);
    flipLastBit("sender");
    deliver();
    assertTrue(sender.failure().isPresent());
    sender.open(SECOND, 1, 1);
    sender.send(SECOND, "struck", body);
    deliver();
    assertArrayEquals(body, receive("struck", () -> {}));
  }

  private Mail opened(String name) {
    Mail mail = new Mail(folder.resolve(name), new Allowance(), (_, _, _) -> {});
    mail.reroute(SESSION, Position.NONE);
    mail.open(FIRST, 1, 1);
    return mail;
  }

  /** The sender hears each request twice, since it is repeated until the body has come. */
  private byte[] receive(String topic, Runnable answer) throws Exception {
    Inbox inbox = Objects.requireNonNull(receiver.inbox(7));
    return Objects.requireNonNull(
        inbox.receive(
            FIRST.number(),
            topic,
            lost -> {
              sender.lose(lost);
              answer.run();
              sender.lose(lost);
              deliver();
            }));
  }

  private void deliver() {
    for (Chunk chunk; (chunk = sender.pollChunk(SESSION)) != null; ) {
      crossedBytes += chunk.bytes().length;
      receiver.accept(chunk);
    }
  }

  private void flipLastBit(String name) {
    try (RandomAccessFile file = new RandomAccessFile(spoolOf(name).toFile(), "rw")) {
      file.seek(file.length() - 1);
      int last = file.read();
      file.seek(file.length() - 1);
      file.write(last ^ 1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path spoolOf(String name) throws IOException {
    Path parent = folder.toRealPath().resolve(name);
    for (Path descriptor : Disk.list(Path.of("/proc/self/fd"))) {
      try {
        if (Files.readSymbolicLink(descriptor).startsWith(parent)) return descriptor;
      } catch (NoSuchFileException _) {
        // Closed meanwhile.
      }
    }
    throw new AssertionError(name + " has no file of messages");
  }
}
