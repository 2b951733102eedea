package org.crosscut.net.gateway;

import static org.crosscut.net.TestNetwork.await;
import static org.crosscut.net.TestNetwork.randomBytes;
import static org.crosscut.net.gateway.Sites.open;
import static org.crosscut.net.gateway.Sites.signalsAt;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.crosscut.base.Aborted;
import org.crosscut.net.TestNetwork;
import org.crosscut.net.link.LinkControl;
import org.crosscut.net.socket.Threads;
import org.crosscut.net.tls.Credentials;
import org.crosscut.protocol.control.AttemptId;
import org.crosscut.protocol.control.Basis;
import org.crosscut.protocol.members.Membership;
import org.crosscut.protocol.members.Motion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GatewayTest {
  private static final byte[] UPLOAD = randomBytes(3_000_000, 1);

  @TempDir Path folder;

  @Test
  void messagesStripedOverLanesArriveWholeEvenBeforeTheAttemptIsOpen() throws IOException {
    try (Sites sites = new Sites(folder, Sites.DIRECT, 1, 1, 1)) {
      AttemptCourier bank = open(sites.leader(0), 1, 1);
      bank.send(2, "upload", UPLOAD);
      bank.send(2, "empty", new byte[0]);
      await("it arrives", () -> sites.leader(2).meter().received(0) > UPLOAD.length);

      AttemptCourier hub = open(sites.leader(2), 1, 1);
      assertArrayEquals(new byte[0], hub.receive(0, "empty"));
      assertArrayEquals(UPLOAD, hub.receive(0, "upload"));
      hub.send(0, "labels", UPLOAD);
      assertArrayEquals(UPLOAD, bank.receive(2, "labels"));
    }
  }

  @Test
  void theMeterAgreesWithTheLinkProcessAndItsTimeline() throws IOException {
    try (Sites sites = new Sites(folder, 0, 1, 1)) {
      LinkControl link = sites.control(Sites.TOKEN);
      open(sites.leader(0), 1, 1).send(1, "upload", UPLOAD);
      open(sites.leader(1), 1, 1).receive(0, "upload");

      long observed = link.sent(0, Sites.HUB);
      assertTrue(observed > UPLOAD.length && observed < 1.01 * UPLOAD.length, "" + observed);
      await("both ends agree", () -> sameCount(sites, link, 0, 1) && sameCount(sites, link, 1, 0));
      long total = observed + link.sent(Sites.HUB, 0);
      sites.restartLink();
      assertEquals(total, link.bytesBetween(Instant.EPOCH, Instant.now()), 0.01 * total);
      assertEquals(0, link.bytesBetween(Instant.EPOCH, Instant.now().minusSeconds(3600)));
    }
  }

  @Test
  void aBrokenConnectionResumesWhereItStopped() throws IOException {
    try (Sites sites = new Sites(folder, 16, 1, 1)) {
      Meter meter = sites.leader(1).meter();
      open(sites.leader(0), 1, 1).send(1, "upload", UPLOAD);
      await("a third has come", () -> meter.received(0) > UPLOAD.length / 3);
      sites.restartLink();
      assertArrayEquals(UPLOAD, open(sites.leader(1), 1, 1).receive(0, "upload"));
      assertTrue(meter.received(0) < 1.1 * UPLOAD.length, "received " + meter.received(0));
    }
  }

  @Test
  void aCutIsSilentThenNoticedAndHealingDelivers() throws IOException {
    try (Sites sites = new Sites(folder, 0, 1, 1, 1)) {
      LinkControl link = sites.control(Sites.TOKEN);
      link.cut(1);
      assertEquals(List.of(1), link.cutSites());
      open(sites.leader(1), 1, 1).send(2, "upload", UPLOAD);
      Sites.awaitReachable(sites.leader(2), 1, false);
      Sites.awaitReachable(sites.leader(1), 0, false);
      assertTrue(sites.leader(2).reachable(0), "an idle link that is whole stays up");
      assertTrue(sites.leader(2).meter().received(1) < UPLOAD.length / 100);

      link.heal(1);
      assertArrayEquals(UPLOAD, open(sites.leader(2), 1, 1).receive(1, "upload"));
    }
  }

  @Test
  void aSessionOnWhichNoSignalIsExpectedStaysOpenAndCarriesNothing() throws IOException {
    try (Sites sites = new Sites(folder, 0, 1, 1, 1, 1)) {
      LinkControl link = sites.control(Sites.TOKEN);
      sites.leader(0).expectSignalsEvery(site -> site == 1 ? Long.MAX_VALUE : 1000);
      sites.leader(1).expectSignalsEvery(site -> site == 0 ? Long.MAX_VALUE : 1000);
      // Noticing a cut takes five seconds, which is time for a handshake to end or for two probes.
      link.cut(2);
      Sites.awaitReachable(sites.leader(0), 2, false);
      long before = link.sent(0, 1) + link.sent(1, 0);
      link.cut(Sites.HUB);
      Sites.awaitReachable(sites.leader(0), Sites.HUB, false);
      assertEquals(before, link.sent(0, 1) + link.sent(1, 0));
      assertTrue(sites.leader(0).reachable(1));
    }
  }

  @Test
  void aRestartedVoterSendsNothingUntilItLeadsAndThenOnlyWhereItIsAdmitted() throws Exception {
    try (Sites sites = new Sites(folder, 0, 1, 2, 1, 1)) {
      LinkControl link = sites.control(Sites.TOKEN);
      sites.leader(1).close();
      for (int site : List.of(0, 2, 3)) Sites.awaitReachable(sites.leader(site), 1, false);
      long toBanks = link.sent(1, 0) + link.sent(1, 2);
      long toHub = link.sent(1, Sites.HUB);
      Gateway restarted = sites.restart(1, 1);
      // Noticing a cut takes five seconds, in which any handshake would have shown.
      link.cut(2);
      Sites.awaitReachable(sites.leader(0), 2, false);
      link.heal(2);
      assertEquals(toHub, link.sent(1, Sites.HUB));

      restarted.admitBanks(false);
      restarted.setActive(true, 2);
      Sites.awaitReachable(sites.leader(3), 1, true);
      Sites.awaitReachable(sites.leader(0), 2, true);
      assertEquals(toBanks, link.sent(1, 0) + link.sent(1, 2));

      restarted.admitBanks(true);
      Sites.awaitReachable(sites.leader(0), 1, true);
      Sites.awaitReachable(sites.leader(2), 1, true);
    }
  }

  @Test
  void onlyDataForARoundThatIsNotOverShowsThatALinkWorks() throws IOException {
    try (Sites sites = new Sites(folder, Sites.DIRECT, 1, 1)) {
      Gateway hub = sites.leader(1);
      hub.release(1);
      open(sites.leader(0), 1, 1).send(1, "upload", UPLOAD);
      await("it arrives", () -> hub.meter().received(0) > UPLOAD.length);
      assertEquals(Long.MAX_VALUE, hub.millisSinceData(0));

      open(sites.leader(0), 2, 1).send(1, "upload", UPLOAD);
      open(hub, 2, 1).receive(0, "upload");
      assertTrue(hub.millisSinceData(0) < Long.MAX_VALUE);
    }
  }

  @Test
  void aSignalOvertakesBulkData() throws Exception {
    try (Sites sites = new Sites(folder, 1, 1, 1)) {
      Meter meter = sites.leader(1).meter();
      BlockingQueue<byte[]> heard = signalsAt(sites.leader(1));
      open(sites.leader(0), 1, 1).send(1, "upload", UPLOAD);
      await("the link is busy", () -> meter.received(0) > 20_000);
      sites.leader(0).signal(Sites.HUB, new byte[] {5});
      assertArrayEquals(new byte[] {5}, heard.take());
      assertTrue(meter.received(0) < UPLOAD.length / 10, "received " + meter.received(0));
    }
  }

  @Test
  void aLaterAttemptSendsAHeldBodyAsItsHashEvenFromANewLeader() throws Exception {
    try (Sites sites = new Sites(folder, Sites.DIRECT, 2, 1)) {
      Gateway hub = sites.leader(1);
      open(sites.leader(0), 1, 1).send(1, "upload", UPLOAD);
      open(hub, 1, 1).receive(0, "upload");
      Gateway successor = promote(sites, hub);
      BlockingQueue<byte[]> heard = signalsAt(successor);
      AttemptCourier second = hub.open(new AttemptId(1, 2), 2);
      hub.signal(0, new byte[0]);
      heard.take();

      byte[] changed = UPLOAD.clone();
      changed[changed.length - 1]++;
      AttemptCourier bank = open(successor, 1, 2);
      bank.send(1, "same", UPLOAD.clone());
      bank.send(1, "changed", changed);
      assertArrayEquals(UPLOAD, second.receive(0, "same"));
      assertArrayEquals(changed, second.receive(0, "changed"));
      assertTrue(hub.meter().received(0) < 2.1 * UPLOAD.length);
    }
  }

  @Test
  void aSiteThatBeginsAgainAloneDisturbsNoReaderAndSendsNothingTwice() throws IOException {
    try (Sites sites = new Sites(folder, Sites.DIRECT, 1, 1)) {
      AttemptCourier hub = open(sites.leader(1), 1, 1);
      AttemptCourier lost = open(sites.leader(0), 1, 1);
      lost.send(1, "upload", UPLOAD);
      lost.abort("a worker died");
      assertArrayEquals(UPLOAD, hub.receive(0, "upload"));

      AttemptCourier again = open(sites.leader(0), 1, 2);
      again.send(1, "upload", UPLOAD.clone());
      again.send(1, "upload", UPLOAD);
      await("it is confirmed", () -> hub.basis().equals(new Basis(Map.of(0, 2), List.of(), false)));
      assertArrayEquals(UPLOAD, hub.receive(0, "upload"));
      assertArrayEquals(UPLOAD, open(sites.leader(1), 1, 3).receive(0, "upload"));
      assertTrue(sites.leader(1).meter().received(0) < 1.01 * UPLOAD.length);
    }
  }

  @Test
  void aShortMessageOvertakesLongOnes() throws IOException {
    try (Sites sites = new Sites(folder, 1, 1, 1)) {
      Meter meter = sites.leader(1).meter();
      AttemptCourier bank = open(sites.leader(0), 1, 1);
      bank.send(1, "upload", UPLOAD);
      await("the link is busy", () -> meter.received(0) > 20_000);
      bank.send(1, "index", new byte[] {5});
      assertArrayEquals(new byte[] {5}, open(sites.leader(1), 1, 1).receive(0, "index"));
      assertTrue(meter.received(0) < UPLOAD.length, "received " + meter.received(0));
    }
  }

  @Test
  void theLinksOfFlowsOvertakePagesThatWait() throws IOException {
    try (Sites sites = new Sites(folder, Sites.DIRECT, 1, 1)) {
      Gateway gateway = sites.leader(0);
      gateway.allow(0, () -> {});
      AttemptCourier bank = open(gateway, 1, 1);
      byte[] links = new byte[2 * Outbox.CHUNK_BYTES];
      bank.send(1, "upload", UPLOAD);
      bank.send(1, "flow-links/0", links);
      gateway.allow(3L * Outbox.CHUNK_BYTES, () -> {});
      assertArrayEquals(links, open(sites.leader(1), 1, 1).receive(0, "flow-links/0"));
    }
  }

  @Test
  void messagesWaitForTheirAllowanceAndSignalsDoNot() throws Exception {
    try (Sites sites = new Sites(folder, Sites.DIRECT, 1, 1)) {
      Gateway bank = sites.leader(0);
      BlockingQueue<byte[]> heard = signalsAt(sites.leader(1));
      CountDownLatch told = new CountDownLatch(1);
      bank.allow(10 * Outbox.CHUNK_BYTES + 1, told::countDown);
      open(bank, 1, 1).send(1, "upload", UPLOAD);
      long held = UPLOAD.length - 10L * Outbox.CHUNK_BYTES;
      await("ten chunks leave", () -> bank.unsentBytes() == held);
      bank.signal(Sites.HUB, new byte[0]);
      heard.take();
      assertEquals(held, bank.unsentBytes());
      told.await();
      assertEquals(10L * Outbox.CHUNK_BYTES, bank.takenBytes());
      bank.allow(UPLOAD.length, () -> {});
      assertArrayEquals(UPLOAD, open(sites.leader(1), 1, 1).receive(0, "upload"));
    }
  }

  @Test
  void aDiskThatFailsEndsOneAttemptAndTheNextGetsEverything() throws IOException {
    try (Sites sites = new Sites(folder, Sites.DIRECT, 1, 1)) {
      Files.createFile(sites.spool(1, 0));
      AttemptCourier hub = open(sites.leader(1), 1, 1);
      open(sites.leader(0), 1, 1).send(1, "upload", UPLOAD);
      Aborted failure = assertThrows(Aborted.class, () -> hub.receive(0, "upload"));
      assertTrue(String.valueOf(failure.getMessage()).contains("disk"));
      Files.delete(sites.spool(1, 0));
      assertArrayEquals(UPLOAD, open(sites.leader(1), 1, 2).receive(0, "upload"));
    }
  }

  @Test
  void anOldLeaderThatWakesIsNotHeard() throws Exception {
    try (Sites sites = new Sites(folder, Sites.DIRECT, 2, 1)) {
      Gateway hub = sites.leader(1);
      Gateway successor = promote(sites, hub);
      BlockingQueue<byte[]> heard = signalsAt(hub);

      sites.leader(0).signal(Sites.HUB, new byte[] {1});
      open(sites.leader(0), 1, 1).send(1, "upload", UPLOAD);
      await("the old leader's bytes arrive", () -> hub.meter().received(0) > UPLOAD.length);
      successor.signal(Sites.HUB, new byte[] {2});
      open(successor, 1, 1).send(1, "upload", new byte[] {2});

      assertArrayEquals(new byte[] {2}, heard.take());
      assertArrayEquals(new byte[] {2}, open(hub, 1, 1).receive(0, "upload"));
      assertTrue(heard.isEmpty());
    }
  }

  @Test
  void aVoterThatLeadsAgainHearsASiteWhoseLogWasRebuiltMeanwhile() throws Exception {
    try (Sites sites = new Sites(folder, Sites.DIRECT, 1, 1)) {
      Gateway bank = sites.leader(0);
      BlockingQueue<byte[]> heard = signalsAt(bank);
      sites.leader(1).setActive(true, 7);
      sites.leader(1).signal(0, new byte[] {1});
      assertArrayEquals(new byte[] {1}, heard.take());
      bank.setActive(false, 1);

      Gateway rebuilt = sites.restart(1, 0);
      Sites.awaitReachable(bank, Sites.HUB, false);
      rebuilt.setActive(true, 1);
      bank.setActive(true, 3);
      rebuilt.signal(0, new byte[] {2});
      // A low term that it had to wait out would take 30 s, and cost a running round.
      assertArrayEquals(new byte[] {2}, heard.poll(13, TimeUnit.SECONDS));
    }
  }

  @Test
  void whatWasSentToALeaderThatDiedReachesItsSuccessor() throws IOException {
    try (Sites sites = new Sites(folder, Sites.DIRECT, 1, 2)) {
      open(sites.leader(0), 1, 1).send(1, "upload", UPLOAD);
      open(sites.leader(1), 1, 1).receive(0, "upload");
      sites.leader(1).close();
      Sites.awaitReachable(sites.leader(0), Sites.HUB, false);
      sites.voter(1, 1).setActive(true, 2);
      assertArrayEquals(UPLOAD, open(sites.voter(1, 1), 1, 1).receive(0, "upload"));
    }
  }

  @Test
  void losingTheLeadWakesReceiversAndNoAttemptOpensTwice() throws IOException {
    try (Sites sites = new Sites(folder, Sites.DIRECT, 1, 1)) {
      Gateway gateway = sites.leader(0);
      AttemptCourier courier = open(gateway, 1, 1);
      var waiting =
          CompletableFuture.supplyAsync(
              () -> assertThrows(Aborted.class, () -> courier.receive(1, "labels")), Threads.POOL);
      gateway.setActive(false, 2);
      assertEquals("this site's leader changed", waiting.join().getMessage());
      assertThrows(Aborted.class, () -> courier.send(1, "upload", UPLOAD));
      assertThrows(Aborted.class, () -> open(gateway, 1, 2));
      gateway.setActive(true, 3);
      assertThrows(Aborted.class, () -> open(gateway, 1, 1));
    }
  }

  /** Site 1 changes places with another bank, or with the hub. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aSiteAtAnothersAddressIsNotTakenForIt(int other) throws IOException {
    try (Sites sites = new Sites(folder, Sites.DIRECT, 1, 1, 1, 1)) {
      sites.leader(0).close();
      var swapped = new ArrayList<>(sites.addresses());
      Collections.swap(swapped, 1, other);
      GatewayConfig config =
          new GatewayConfig(TestNetwork.ANY_PORT, sites.byNumber(swapped), null, folder, null);
      try (Gateway misled = new Gateway(config, sites.network().credentials(0, 0))) {
        misled.setActive(true, 2);
        // More than the handshakes of one try, so that try has been refused.
        await(
            "it has tried twice",
            () -> misled.meter().received(sites.network().number(other)) > 4_000);
        assertFalse(misled.reachable(1) || misled.reachable(sites.network().number(other)));
      }
    }
  }

  @Test
  void aNodeThatIsRetiredLosesTheSessionThatItHadAndIsToldWhy() throws IOException {
    try (Sites sites = new Sites(folder, Sites.DIRECT, 1, 1)) {
      sites.leader(1).close();
      GatewayConfig config =
          new GatewayConfig(
              sites.addresses().get(1).getFirst(),
              sites.byNumber(sites.addresses()),
              null,
              folder.resolve("spool"),
              null);
      Credentials keys = sites.network().credentials(1, 0);
      try (Gateway hub = new Gateway(config, keys)) {
        hub.setActive(true, 2);
        Sites.awaitReachable(hub, 0, true);
        CompletableFuture<Integer> teller = new CompletableFuture<>();
        sites.leader(0).onRetired(teller::complete);
        keys.revoke(0, "0-0");
        Sites.awaitReachable(hub, 0, false);
        TestNetwork.await("it is told", teller::isDone);
        assertEquals(Sites.HUB, teller.join());
      }
    }
  }

  @Test
  void aBankThatWasRemovedInMidRoundTakesTheHubsNote() throws IOException {
    try (Sites sites = new Sites(folder, Sites.DIRECT, 1, 1, 1)) {
      sites.leader(2).close();
      sites.leader(0).admitBanks(false);
      BlockingQueue<byte[]> heard = signalsAt(sites.leader(0));
      var addresses = sites.byNumber(sites.addresses());
      addresses.remove(0);
      Credentials keys = sites.network().credentials(2, 0);
      keys.trust(Membership.configured(List.of("a", "b")).after(new Motion(0, "a", null)));
      GatewayConfig config =
          new GatewayConfig(sites.addresses().get(2).getFirst(), addresses, null, folder, null);
      try (Gateway hub = new Gateway(config, keys)) {
        hub.onKnock(site -> hub.leaveNote(site, sites.addresses().get(site), new byte[] {7}));
        hub.setActive(true, 2);
        await("the note arrives", () -> !heard.isEmpty());
      }
    }
  }

  @Test
  void aBankThatHasLeftLosesItsSessionsAndGetsNoNewOne() throws IOException {
    try (Sites sites = new Sites(folder, Sites.DIRECT, 1, 1, 1)) {
      sites.leader(2).close();
      var addresses = sites.byNumber(sites.addresses());
      GatewayConfig config =
          new GatewayConfig(sites.addresses().get(2).getFirst(), addresses, null, folder, null);
      Credentials keys = sites.network().credentials(2, 0);
      try (Gateway hub = new Gateway(config, keys)) {
        hub.setActive(true, 2);
        Sites.awaitReachable(hub, 0, true);

        keys.trust(Membership.configured(List.of("a", "b")).after(new Motion(0, "a", null)));
        addresses.remove(0);
        hub.seat(addresses);
        sites.leader(1).seat(addresses);

        Sites.awaitReachable(hub, 0, false);
        Meter leaver = sites.leader(0).meter();
        long before = leaver.received(Sites.HUB);
        await("it has tried twice", () -> leaver.received(Sites.HUB) > before + 2_500);
        assertFalse(hub.reachable(0));
        open(sites.leader(1), 1, 1).send(1, "upload", UPLOAD);
        assertArrayEquals(UPLOAD, open(hub, 1, 1).receive(0, "upload"));
      }
    }
  }

  @Test
  void aCrowdNeedsNoThreadsForItsPairsAndStillCarriesBulkAndSignals() throws Exception {
    int banks = 20;
    int[] voters = new int[banks + 1];
    Arrays.fill(voters, 1);
    int before = Thread.getAllStackTraces().size();
    try (Sites sites = new Sites(folder, Sites.DIRECT, voters)) {
      int more =
          Thread.getAllStackTraces().size() - before - Runtime.getRuntime().availableProcessors();
      assertTrue(more < 18 * banks, more + " threads");

      BlockingQueue<byte[]> heard = signalsAt(sites.leader(11));
      open(sites.leader(3), 1, 1).send(11, "upload", UPLOAD);
      sites.leader(3).signal(11, new byte[] {7});
      assertArrayEquals(UPLOAD, open(sites.leader(11), 1, 1).receive(3, "upload"));
      assertArrayEquals(new byte[] {7}, heard.take());
    }
  }

  @Test
  void theCaptureHoldsWhatCrossed() throws Exception {
    try (Sites sites = new Sites(folder, Sites.DIRECT, 1, 1)) {
      BlockingQueue<byte[]> heard = signalsAt(sites.leader(1));
      sites.leader(0).signal(Sites.HUB, new byte[] {9});
      heard.take();
      open(sites.leader(0), 4, 2).send(1, "upload", UPLOAD);
      open(sites.leader(1), 4, 2).receive(0, "upload");
      sites.leader(0).close();

      List<Capture.Entry> entries =
          Capture.read(sites.capture(0, 0)).stream()
              .filter(entry -> !entry.topic().equals(Capture.GATEWAY))
              .toList();
      assertEquals(
          List.of("true 256 0 0 (signal)", "true 256 4 2 upload"),
          entries.stream().map(GatewayTest::describe).toList());
      assertArrayEquals(UPLOAD, entries.getLast().body());
    }
  }

  @Test
  void theLinkProcessObeysOnlyItsToken() throws IOException {
    try (Sites sites = new Sites(folder, 0, 1, 1)) {
      assertThrows(IOException.class, () -> sites.control("guess").cut(0));
      assertThrows(IOException.class, () -> sites.control(Sites.TOKEN).cut(2));
      assertEquals(List.of(), sites.control(Sites.TOKEN).cutSites());
    }
  }

  /** Makes voter 1 the leader of site 0 without telling voter 0, as if that one were paused. */
  private static Gateway promote(Sites sites, Gateway witness) throws InterruptedException {
    BlockingQueue<byte[]> heard = signalsAt(witness);
    Gateway successor = sites.voter(0, 1);
    successor.setActive(true, 2);
    successor.signal(Sites.HUB, new byte[0]);
    heard.take();
    return successor;
  }

  private static boolean sameCount(Sites sites, LinkControl link, int from, int to) {
    try {
      int sender = sites.network().number(from);
      int receiver = sites.network().number(to);
      long observed = link.sent(sender, receiver);
      return sites.leader(from).meter().sent(receiver) == observed
          && sites.leader(to).meter().received(sender) == observed;
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private static String describe(Capture.Entry entry) {
    return "%s %d %d %d %s"
        .formatted(entry.sent(), entry.site(), entry.round(), entry.attempt(), entry.topic());
  }
}
