package org.crosscut.net.gateway;

import static org.crosscut.net.TestNetwork.ANY_PORT;
import static org.crosscut.net.TestNetwork.await;
import static org.crosscut.net.TestNetwork.randomBytes;
import static org.crosscut.net.gateway.Sites.open;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.crosscut.net.Relay;
import org.crosscut.net.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Behind a full queue, TCP can back the control lane off for many seconds while chunks flow. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StarvedLaneTest {
  private static final byte[] UPLOAD = randomBytes(1_000_000, 1);

  /** More than any handshake, so that it shows which connection is the control lane. */
  private static final byte[] MARKER = new byte[100_000];

  @TempDir Path folder;

  @Test
  void signalsPassBothWaysAmongTheChunksAndAreHeardOnce() throws Exception {
    TestNetwork network = new TestNetwork(folder, 1, 1);
    try (Gateway hub = gateway(network, 1, ANY_PORT);
        Relay relay = new Relay(hub::address, () -> false);
        Gateway bank = gateway(network, 0, relay.address())) {
      BlockingQueue<byte[]> atHub = Sites.signalsAt(hub);
      BlockingQueue<byte[]> atBank = Sites.signalsAt(bank);
      Sites.awaitReachable(bank, Sites.HUB, true);
      Sites.awaitReachable(hub, 0, true);
      bank.signal(Sites.HUB, MARKER);
      atHub.take();

      relay.starveBusiest();
      bank.signal(Sites.HUB, new byte[] {1});
      hub.signal(0, new byte[] {2});
      open(bank, 1, 1).send(1, "upload", UPLOAD);
      assertArrayEquals(new byte[] {1}, atHub.take());
      assertArrayEquals(new byte[] {2}, atBank.take());
      assertArrayEquals(UPLOAD, open(hub, 1, 1).receive(0, "upload"));

      relay.starveNone();
      bank.signal(Sites.HUB, MARKER);
      assertEquals(MARKER.length, atHub.take().length, "the first copy came late, and was dropped");
    }
  }

  /** To the hub, a paused bank whose kernel goes on sending looks just like this live one. */
  @Test
  void chunksAloneKeepNoSessionOpenAndALiveSiteCallsAgain() throws Exception {
    TestNetwork network = new TestNetwork(folder, 1, 1);
    try (Gateway hub = gateway(network, 1, ANY_PORT);
        Relay relay = new Relay(hub::address, () -> false);
        Gateway bank = gateway(network, 0, relay.address())) {
      BlockingQueue<byte[]> atHub = Sites.signalsAt(hub);
      Sites.awaitReachable(bank, Sites.HUB, true);
      Sites.awaitReachable(hub, 0, true);
      bank.signal(Sites.HUB, MARKER);
      atHub.take();
      AttemptCourier sender = open(bank, 1, 1);
      AttemptCourier receiver = open(hub, 1, 1);
      sender.send(1, "first", new byte[] {1});
      receiver.receive(0, "first");

      relay.starveBusiest();
      bank.expectSignalsEvery(_ -> Long.MAX_VALUE);
      int sent = 0;
      for (; atHub.poll(250, TimeUnit.MILLISECONDS) == null; sent++) {
        assertTrue(sent < 4 * 10, "data alone has kept the session open");
        sender.send(1, "part/" + sent, randomBytes(100, sent));
        bank.signal(Sites.HUB, new byte[] {1});
      }
      for (int part = 0; part < sent; part++) {
        assertArrayEquals(randomBytes(100, part), receiver.receive(0, "part/" + part));
      }
    }
  }

  @ParameterizedTest
  @Execution(ExecutionMode.CONCURRENT)
  @CsvSource({"true, false", "false, false", "true, true"})
  void eitherEndsBacklogOpensLanesThatEndWithTheRound(boolean upwards, boolean oneBreaks)
      throws Exception {
    TestNetwork network = new TestNetwork(folder, 1, 1);
    try (Gateway hub = gateway(network, 1, ANY_PORT);
        Relay relay = new Relay(hub::address, () -> false);
        Gateway bank = gateway(network, 0, relay.address())) {
      List.of(bank, hub).forEach(end -> end.expectSignalsEvery(_ -> Long.MAX_VALUE));
      Sites.awaitReachable(bank, Sites.HUB, true);
      Sites.awaitReachable(hub, 0, true);
      AttemptCourier sender = open(upwards ? bank : hub, 1, 1);
      AttemptCourier receiver = open(upwards ? hub : bank, 1, 1);
      int to = upwards ? 1 : 0;
      relay.pauseEach(Duration.ofMillis(200));
      int parts = 60;
      IntStream.range(0, parts)
          .forEach(part -> sender.send(to, "part/" + part, randomBytes(1 << 20, part)));
      await(
          "lanes are on trial",
          () -> relay.openConnections() > 1 + Connector.BULK_LANES_TO_HUB + ExtraLane.HERALDS);
      if (oneBreaks)
        await(
            "one with a chunk on its way is broken",
            () -> relay.breakNewestBeyond(Outbox.CHUNK_BYTES));
      relay.pauseEach(Duration.ZERO);
      for (int part = 0; part < parts; part++) {
        assertArrayEquals(randomBytes(1 << 20, part), receiver.receive(1 - to, "part/" + part));
      }

      List.of(bank, hub).forEach(end -> end.release(1));
      await("they are gone", () -> relay.openConnections() <= 1 + Connector.BULK_LANES_TO_HUB);
      if (!oneBreaks) assertEquals(1, bank.line(Sites.HUB), "the first session goes on");
    }
  }

  private Gateway gateway(TestNetwork network, int site, InetSocketAddress hub) throws IOException {
    GatewayConfig config =
        new GatewayConfig(
            ANY_PORT, Map.of(0, List.of(), Sites.HUB, List.of(hub)), null, folder, null);
    Gateway gateway = new Gateway(config, network.credentials(site, 0));
    gateway.setActive(true, 1);
    return gateway;
  }
}
