package org.crosscut.net.gateway;

import static org.crosscut.net.TestNetwork.randomBytes;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.crosscut.base.Aborted;
import org.crosscut.base.codec.FormatException;
import org.crosscut.net.gateway.Packet.Chunk;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MailTest {
  private static final Stamp FIRST = new Stamp(7, 1);
  private static final Stamp SECOND = new Stamp(7, 2);
  private static final byte[] BODY = randomBytes(3 * Outbox.CHUNK_BYTES, 1);

  private final Mail mail = new Mail(0, 8 << 20, 1 << 20);

  @Test
  void messagesSurviveLossDuplicationAndReordering() throws InterruptedException {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      Stamp stamp = new Stamp(seed, 1);
      Outbox outbox = new Outbox(stamp, 3);
      List<byte[]> bodies =
          IntStream.range(0, 8)
              .mapToObj(i -> random.nextInt(4) * Outbox.CHUNK_BYTES + random.nextInt(2))
              .map(length -> randomBytes(length, random.nextLong()))
              .toList();
      for (int i = 0; i < bodies.size(); i++) add(outbox, "part" + i, bodies.get(i), null);
      mail.open(stamp, 1);
      deliverBadly(outbox, random);
      for (int i = 0; i < bodies.size(); i++) {
        assertArrayEquals(bodies.get(i), mail.receive(stamp, "part" + i), "seed " + seed);
      }
    }
  }

  @Test
  void twoLeadersChunksAreNeverSpliced() {
    mail.open(FIRST, 1);
    mail.accept(chunks(FIRST, 3, BODY).getFirst());
    chunks(FIRST, 4, randomBytes(BODY.length, 2)).forEach(mail::accept);
    assertThrows(Aborted.class, () -> mail.receive(FIRST, "upload"));
  }

  @Test
  void anEarlyAttemptIsKeptAndALateOneDropped() throws InterruptedException {
    mail.open(FIRST, 1);
    chunks(SECOND, 3, BODY).forEach(mail::accept);
    mail.open(SECOND, 1);
    for (Chunk late : chunks(FIRST, 3, new byte[1])) assertEquals(List.of(), mail.accept(late));
    assertNull(mail.receive(FIRST, "upload"));
    assertArrayEquals(BODY, mail.receive(SECOND, "upload"));
  }

  @Test
  void aFinishedAttemptResumesButIsNotRepeatedForANewLeader() {
    Outbox outbox = new Outbox(FIRST, 3);
    add(outbox, "upload", BODY, null);
    mail.accept(drain(outbox).getFirst());
    outbox.finish();
    outbox.resume(mail.lacks());
    assertEquals(2, drain(outbox).size());
    outbox.resume(new Mail(0, 8 << 20, 1 << 20).lacks());
    assertEquals(List.of(), drain(outbox));
  }

  @Test
  void aSiteCannotFillTheHeap() {
    mail.open(FIRST, 1);
    Packet.Part huge = new Packet.Opening("upload", Integer.MAX_VALUE);
    mail.accept(new Chunk(new Packet.Position(FIRST, 3, 0), huge, BODY, 0, 1));
    assertThrows(Aborted.class, () -> mail.receive(FIRST, "upload"));
  }

  @Test
  void aHashOfABodyThatIsNotHeldAbortsTheAttempt() {
    Outbox outbox = new Outbox(FIRST, 3);
    add(outbox, "upload", BODY, HeldBodies.fingerprint(BODY));
    mail.open(FIRST, 1);
    drain(outbox).forEach(mail::accept);
    assertThrows(Aborted.class, () -> mail.receive(FIRST, "upload"));
  }

  @Test
  void aBodyThatCannotBeHadAgainEndsItsAttemptAndNotTheSession() throws Exception {
    Object session = new Object();
    mail.open(FIRST, 1);
    mail.reroute(session, new Packet.Position(FIRST, 0, 0));
    mail.send(
        FIRST,
        "upload",
        BODY,
        () -> {
          throw new FormatException("damaged");
        });
    FutureTask<Chunk> lane = new FutureTask<>(() -> mail.nextChunk(session, () -> false));
    Thread.ofPlatform().daemon().start(lane);
    assertNull(mail.receive(FIRST, "labels"));
    mail.open(SECOND, 1);
    mail.send(SECOND, "upload", BODY, () -> BODY);
    assertEquals(SECOND, lane.get().position().stamp());
  }

  @Test
  void aTopicIsSentOnce() {
    mail.open(FIRST, 1);
    mail.send(FIRST, "labels", BODY, () -> BODY);
    assertThrows(IllegalStateException.class, () -> mail.send(FIRST, "labels", BODY, () -> BODY));
  }

  @Test
  void packetsRoundTripAndTruncationIsRefused() {
    byte[] none = {};
    Packet.Position position = new Packet.Position(FIRST, 300, 70_000);
    Packet.Fingerprint body = HeldBodies.fingerprint(BODY);
    for (Packet packet :
        List.of(
            new Packet.Hello(-5, 2),
            new Packet.State(true, 9, false, position),
            new Packet.Signal(300, none),
            new Packet.Holding(7, List.of(body, body)),
            new Chunk(position, new Packet.Opening("topic", 12), none, 0, 0),
            new Chunk(position, new Packet.Continuation(), none, 0, 0),
            new Chunk(position, new Packet.Repeat("topic", body), none, 0, 0))) {
      byte[] head = packet.head();
      assertEquals(packet, Packet.decode(head, none));
      for (int length = 0; length < head.length; length++) {
        byte[] shortened = Arrays.copyOf(head, length);
        assertThrows(FormatException.class, () -> Packet.decode(shortened, none));
      }
    }
  }

  /** Connections break at random, and what was in flight is lost or arrives out of order. */
  private void deliverBadly(Outbox outbox, Random random) {
    List<Chunk> inFlight = new ArrayList<>();
    for (List<Chunk> sent; !(sent = drain(outbox)).isEmpty(); outbox.resume(mail.lacks())) {
      inFlight.addAll(sent);
      for (int left = random.nextInt(inFlight.size() + 1); left > 0; left--) {
        mail.accept(inFlight.remove(random.nextInt(inFlight.size())));
      }
      inFlight.removeIf(_ -> random.nextBoolean());
    }
  }

  private static List<Chunk> chunks(Stamp stamp, long term, byte[] body) {
    Outbox outbox = new Outbox(stamp, term);
    add(outbox, "upload", body, null);
    return drain(outbox);
  }

  private static void add(
      Outbox outbox, String topic, byte[] body, Packet.@Nullable Fingerprint held) {
    outbox.add(topic, body.length, body::clone, held);
  }

  private static List<Chunk> drain(Outbox outbox) {
    List<Chunk> chunks = new ArrayList<>();
    for (Chunk chunk; (chunk = outbox.poll()) != null; ) chunks.add(chunk);
    return chunks;
  }
}
