package org.crosscut.net.gateway;

import static org.crosscut.net.TestNetwork.randomBytes;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Aborted;
import org.crosscut.base.codec.FormatException;
import org.crosscut.net.gateway.Packet.Chunk;
import org.crosscut.net.gateway.Packet.Fingerprint;
import org.crosscut.net.gateway.Packet.Label;
import org.crosscut.net.gateway.Packet.Position;
import org.crosscut.protocol.control.AttemptId;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class MailTest {
  private static final AttemptId FIRST = new AttemptId(7, 1);
  private static final AttemptId SECOND = new AttemptId(7, 2);
  private static final byte[] BODY = randomBytes(3 * Outbox.CHUNK_BYTES, 1);
  private static final Label LABEL = new Label(1, "upload", Fingerprint.of(BODY));
  private static final Object SESSION = new Object();

  @TempDir Path folder;

  @Test
  void messagesSurviveLossDuplicationAndReordering() throws Exception {
    Mail receiver = mail();
    for (int seed = 1; seed <= 100; seed++) {
      Random random = new Random(seed);
      AttemptId attempt = new AttemptId(seed, 1);
      Mail sender = opened(attempt, 3);
      List<byte[]> bodies =
          IntStream.range(0, 8)
              .mapToObj(i -> random.nextInt(4) * Outbox.CHUNK_BYTES + random.nextInt(2))
              .map(length -> randomBytes(length, random.nextInt(3)))
              .toList();
      receiver.open(attempt, 1, 1);
      for (int i = 0; i < bodies.size(); i++) {
        sender.send(attempt, "part" + i, bodies.get(i));
        if (random.nextBoolean()) receiver.accept(next(sender));
      }
      deliverBadly(sender, receiver, random);
      for (int i = 0; i < bodies.size(); i++) {
        assertArrayEquals(bodies.get(i), receive(receiver, attempt, "part" + i), "seed " + seed);
      }
      sender.release(seed);
    }
  }

  @Test
  void twoLeadersChunksAreNeverSpliced() throws Exception {
    Mail receiver = opened(FIRST, 1);
    byte[] other = randomBytes(BODY.length, 2);
    List<Chunk> deposed = chunks(FIRST, 3, BODY);
    List<Chunk> elected = chunks(SECOND, 4, other);
    for (int i = 0; i < deposed.size(); i++) {
      receiver.accept(deposed.get(i));
      receiver.accept(elected.get(i));
    }
    assertArrayEquals(other, receive(receiver, FIRST, "upload"));
  }

  @Test
  void anEarlyAttemptIsKeptAndAVoidOneDropped() throws Exception {
    Mail receiver = opened(FIRST, 1);
    chunks(SECOND, 3, BODY).forEach(receiver::accept);
    receiver.open(SECOND, 2, 1);
    chunks(FIRST, 4, new byte[1]).forEach(receiver::accept);
    assertNull(receive(receiver, FIRST, "upload"));
    assertArrayEquals(BODY, receive(receiver, SECOND, "upload"));
  }

  @Test
  void aNewLeaderGetsNothingUntilItAsksAndThenEachMessageOnce() throws Exception {
    Mail sender = opened(FIRST, 3);
    sender.send(FIRST, "upload", BODY);
    sender.send(FIRST, "superseded", randomBytes(BODY.length, 2));
    drain(sender);
    sender.open(SECOND, 1, 3);
    sender.send(SECOND, "upload", BODY);
    Mail successor = mail();
    sender.reroute(SESSION, successor.lacks());
    assertEquals(List.of(), drain(sender));

    successor.open(new AttemptId(7, 3), 1, 2);
    successor.wantAll(7);
    sender.learn(successor.holding().orElseThrow());
    assertEquals(BODY.length, sender.unsentBytes());
    assertEquals(3, drain(sender).size());
  }

  @Test
  @Timeout(10)
  void aMessageThatWaitsForItsAllowanceStaysFreeForAPorter() throws Exception {
    Allowance allowance = new Allowance();
    allowance.set(0, () -> {});
    Mail sender = new Mail(folder, allowance, (_, _, _) -> {});
    sender.reroute(SESSION, Position.NONE);
    sender.open(FIRST, 1, 3);
    sender.send(FIRST, "upload", BODY);
    assertNull(sender.pollChunk(SESSION));

    allowance.set(BODY.length, () -> {});
    assertEquals(LABEL, sender.nextParcel(FIRST.round(), "hub-2", new Packet.Terms(1000)).label());
  }

  @Test
  void aMessageThatClaimsMoreThanTheHeapTakesNoneOfIt() {
    Mail receiver = opened(FIRST, 1);
    for (int stream = 1; stream <= 100; stream++) {
      Label huge = new Label(1, "upload" + stream, new Fingerprint(Integer.MAX_VALUE, 0, stream));
      Position start = new Position(7, 3, stream, 0);
      receiver.accept(new Chunk(start, new Packet.Opening(huge), new byte[1]));
      assertEquals(start.withSequence(1), receiver.lacks());
    }
  }

  @Test
  void chunksThatWaitForALostOneCannotFillTheHeap() {
    Mail receiver = opened(FIRST, 1);
    assertThrows(
        FormatException.class,
        () -> {
          for (int sequence = 1; sequence <= Assembler.MOST_EARLY_CHUNKS + 1; sequence++) {
            receiver.accept(
                new Chunk(new Position(7, 3, 1, sequence), new Packet.Continuation(), BODY));
          }
        });
  }

  @Test
  void thoseThatAreFarAheadWaitOnTheDiskAndAreWhole() throws IOException {
    byte[] body = new byte[Assembler.MOST_EARLY_CHUNKS];
    new Random(1).nextBytes(body);
    Label label = new Label(1, "upload", Fingerprint.of(body));
    Assembler assembler = new Assembler(new Spool(folder), _ -> {});
    for (int at = body.length - 1; at >= 0; at--) {
      Packet.Part part = at == 0 ? new Packet.Opening(label) : new Packet.Continuation();
      assembler.accept(new Chunk(new Position(7, 3, 1, at), part, new byte[] {body[at]}));
    }
    assertArrayEquals(body, assembler.read(label.body()));
  }

  @Test
  void aHashOfABodyThatIsNotHeldEndsTheStream() {
    Mail receiver = opened(FIRST, 1);
    Chunk named = new Chunk(new Position(7, 3, 1, 0), new Packet.Repeat(LABEL), new byte[0]);
    assertThrows(FormatException.class, () -> receiver.accept(named));
    assertEquals(Position.NONE, receiver.lacks());
  }

  @Test
  void anAttemptHasOneBodyForATopic() throws IOException {
    Mail sender = opened(FIRST, 1);
    assertTrue(sender.send(FIRST, "labels", BODY));
    assertFalse(sender.send(FIRST, "labels", BODY.clone()));
    assertThrows(Aborted.class, () -> sender.send(FIRST, "labels", new byte[1]));
  }

  @Test
  void noFileOfMessagesHasAName() throws Exception {
    Mail receiver = opened(FIRST, 1);
    chunks(FIRST, 3, BODY).forEach(receiver::accept);
    try (Stream<Path> files = Files.list(folder)) {
      assertEquals(List.of(), files.toList());
    }
    assertArrayEquals(BODY, receive(receiver, FIRST, "upload"));
  }

  @Test
  void packetsRoundTripAndTruncationIsRefused() {
    byte[] none = {};
    Position position = new Position(7, 300, 2, 70_000);
    for (Packet packet :
        List.of(
            new Packet.Hello(-5, 2),
            new Packet.State(true, 9, false, position, true, 300),
            new Packet.State(true, 9, false, position, true, Width.FIXED),
            new Packet.Farewell(),
            new Packet.State(true, 9, false, position, false, Width.FIXED),
            new Packet.Signal(300, none),
            new Packet.Holding(7, List.of(LABEL.body(), LABEL.body())),
            new Chunk(position, new Packet.Opening(LABEL), none),
            new Packet.Parcel(7, LABEL, none),
            new Packet.Lost(7, LABEL.body(), 2),
            new Packet.Terms(3000),
            new Chunk(position, new Packet.Placed(LABEL, "hub-2"), none),
            new Chunk(position, new Packet.Continuation(), none),
            new Chunk(position, new Packet.Repeat(LABEL), none))) {
      byte[] head = packet.head();
      byte[] body = packet.payload();
      assertEquals(packet, Packet.decode(head, body));
      for (int length = 0; length < head.length; length++) {
        byte[] shortened = Arrays.copyOf(head, length);
        assertThrows(FormatException.class, () -> Packet.decode(shortened, body));
      }
    }
  }

  /** Connections break at random, and what was in flight is lost or arrives out of order. */
  private static void deliverBadly(Mail sender, Mail receiver, Random random) {
    List<Chunk> inFlight = new ArrayList<>();
    for (List<Chunk> sent; !(sent = drain(sender)).isEmpty(); ) {
      inFlight.addAll(sent);
      for (int left = random.nextInt(inFlight.size() + 1); left > 0; left--) {
        receiver.accept(inFlight.remove(random.nextInt(inFlight.size())));
      }
      inFlight.removeIf(_ -> random.nextBoolean());
      sender.reroute(SESSION, receiver.lacks());
      sender.learn(receiver.holding().orElseThrow());
    }
  }

  private static byte @Nullable [] receive(Mail mail, AttemptId attempt, String topic)
      throws IOException, InterruptedException {
    return Objects.requireNonNull(mail.inbox(attempt.round()))
        .receive(attempt.number(), topic, _ -> {});
  }

  private Mail mail() {
    return new Mail(folder, new Allowance(), (_, _, _) -> {});
  }

  private Mail opened(AttemptId attempt, long term) {
    Mail mail = mail();
    mail.reroute(SESSION, Position.NONE);
    mail.open(attempt, 1, term);
    return mail;
  }

  private List<Chunk> chunks(AttemptId attempt, long term, byte[] body) throws Exception {
    Mail sender = opened(attempt, term);
    sender.send(attempt, "upload", body);
    return drain(sender);
  }

  private static Chunk next(Mail sender) {
    return Objects.requireNonNull(sender.pollChunk(SESSION));
  }

  private static List<Chunk> drain(Mail sender) {
    List<Chunk> chunks = new ArrayList<>();
    for (Chunk chunk; (chunk = sender.pollChunk(SESSION)) != null; ) chunks.add(chunk);
    return chunks;
  }
}
