package org.crosscut.net.gateway;

import static org.crosscut.net.TestNetwork.await;
import static org.crosscut.net.TestNetwork.randomBytes;
import static org.crosscut.net.gateway.Sites.open;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.crosscut.base.Aborted;
import org.crosscut.net.socket.Threads;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A bank of two voters uploads to a hub of three, over a link of 400 Mbps. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PorterTest {
  private static final int HUB = 1;
  private static final long ACCOUNTS = 20_000_000;
  private static final int PART_BYTES = 500_000;
  private static final List<byte[]> PARTS =
      IntStream.range(0, 80).mapToObj(part -> randomBytes(PART_BYTES, part)).toList();
  private static final long UPLOAD_BYTES = (long) PARTS.size() * PART_BYTES;

  @TempDir Path folder;
  private Sites sites;

  @BeforeEach
  void connect() throws IOException {
    sites = new Sites(folder, 400, 2, 3);
    sites.voter(HUB, 1).carry(1, ACCOUNTS);
    sites.voter(HUB, 2).carry(1, ACCOUNTS);
    await("all six lanes are up", () -> sites.leader(0).porterLanes(Sites.HUB) == 2 * Porter.LANES);
  }

  @AfterEach
  void close() {
    sites.close();
  }

  @Test
  void everyVoterTakesAShareAndEveryByteIsCountedOnce() throws IOException {
    uploadAsABacklog(sites.leader(0));
    readAll(open(sites.leader(HUB), 1, 1));

    for (int voter = 0; voter < 3; voter++) {
      assertTrue(received(voter) > UPLOAD_BYTES / 10, voter + " took " + received(voter));
    }
    assertEquals(UPLOAD_BYTES, receivedInAll(), 0.01 * UPLOAD_BYTES);
    assertEquals(
        sites.control(Sites.TOKEN).sent(0, Sites.HUB),
        sites.leader(0).meter().sent(Sites.HUB),
        1000.0);
  }

  /** The weights of early pairs are such, and the hub writes no row until it has them all. */
  @Test
  void portersTakeShortMessagesOfABacklogToo() {
    Gateway bank = sites.leader(0);
    bank.allow(bank.takenBytes(), () -> {});
    AttemptCourier courier = open(bank, 1, 1);
    int count = 1000;
    IntStream.range(0, count).forEach(i -> courier.send(HUB, "short" + i, randomBytes(30_000, i)));
    bank.allow(Long.MAX_VALUE, () -> {});
    AttemptCourier hub = open(sites.leader(HUB), 1, 1);
    for (int i = 0; i < count; i++) {
      assertArrayEquals(randomBytes(30_000, i), read(hub, "short" + i));
    }
    assertTrue(received(1) + received(2) > count * 30_000 / 5);
  }

  @Test
  void whatADeadPorterHadComesAgainAndNothingElse() {
    uploadAsABacklog(sites.leader(0));
    await("it has some", () -> received(1) > 4 * PART_BYTES);
    sites.voter(HUB, 1).close();
    readAll(open(sites.leader(HUB), 1, 1));
    assertEquals(UPLOAD_BYTES, receivedInAll() - received(1), 0.01 * UPLOAD_BYTES);
  }

  @Test
  void theLossOfTheHubsLeaderCostsOnlyItsOwnShare() {
    upload(sites.leader(0), 1);
    readAll(open(sites.leader(HUB), 1, 1));
    sites.leader(HUB).close();
    Gateway successor = sites.voter(HUB, 1);
    successor.carry(0, ACCOUNTS);
    successor.setActive(true, 2);
    readAll(open(successor, 1, 2));
    assertEquals(UPLOAD_BYTES, receivedInAll() - received(0), 0.01 * UPLOAD_BYTES);
  }

  @Test
  void aTeamThatOutlivesTheHubsLeaderIsSentOnlyLabelsUntilItWantsAll() {
    upload(sites.leader(0), 1);
    readAll(open(sites.leader(HUB), 1, 1));
    long before = receivedInAll();
    sites.leader(HUB).close();
    Gateway successor = sites.voter(HUB, 1);
    successor.carry(0, ACCOUNTS);
    successor.setActive(true, 2);
    AttemptCourier heir = open(successor, 1, 2);
    IntStream.range(0, PARTS.size()).forEach(part -> heir.locate(0, "part" + part));
    assertEquals(before, receivedInAll(), 0.01 * UPLOAD_BYTES);

    heir.wantAll();
    await("the lost share has come", () -> receivedInAll() - received(0) >= UPLOAD_BYTES);
  }

  @Test
  void aBanksNewLeaderLearnsWhatThePortersHold() throws InterruptedException {
    upload(sites.leader(0), 1);
    AttemptCourier hub = open(sites.leader(HUB), 1, 1);
    readAll(hub);
    sites.leader(0).close();
    Gateway successor = sites.voter(0, 1);
    BlockingQueue<byte[]> heard = Sites.signalsAt(successor);
    successor.setActive(true, 2);
    await("all six lanes are up", () -> successor.porterLanes(Sites.HUB) == 2 * Porter.LANES);
    sites.leader(HUB).signal(0, new byte[0]);
    heard.take();
    upload(successor, 2);
    await("all is confirmed", () -> hub.basis().attempts().equals(Map.of(0, 2)));
    assertEquals(UPLOAD_BYTES, receivedInAll(), 0.01 * UPLOAD_BYTES);
  }

  /** Porters take only from a backlog, and a slow machine queues no faster than the link sends. */
  private static void uploadAsABacklog(Gateway bank) {
    bank.allow(bank.takenBytes(), () -> {});
    upload(bank, 1);
    bank.allow(Long.MAX_VALUE, () -> {});
  }

  private static void upload(Gateway bank, int attempt) {
    AttemptCourier courier = open(bank, 1, attempt);
    for (int part = 0; part < PARTS.size(); part++)
      courier.send(HUB, "part" + part, PARTS.get(part));
  }

  /** As ranks do: from the porter if possible, and otherwise from the leader. */
  private void readAll(AttemptCourier hub) {
    IntStream.range(0, PARTS.size())
        .mapToObj(part ->
            CompletableFuture.runAsync(
                () -> assertArrayEquals(PARTS.get(part), read(hub, "part" + part)), Threads.POOL))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private byte[] read(AttemptCourier hub, String topic) {
    Ticket ticket = hub.locate(0, topic);
    try {
      return ticket.porter() == null ? hub.receive(0, topic) : named(ticket.porter()).fetch(ticket);
    } catch (Aborted e) {
      return hub.receive(0, topic);
    }
  }

  private Gateway named(String node) {
    return sites.voter(HUB, Integer.parseInt(node.substring(node.length() - 1)));
  }

  private long received(int voter) {
    return sites.voter(HUB, voter).meter().received(0);
  }

  private long receivedInAll() {
    return received(0) + received(1) + received(2);
  }
}
