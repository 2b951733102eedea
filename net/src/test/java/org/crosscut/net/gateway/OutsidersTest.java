package org.crosscut.net.gateway;

import static org.crosscut.net.TestNetwork.await;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.crosscut.net.TestNetwork;
import org.crosscut.net.link.LinkControl;
import org.crosscut.protocol.members.Membership;
import org.crosscut.protocol.members.Motion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A bank that is no member reports no bytes, so the sites that it calls must count them. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OutsidersTest {
  private static final Membership BOTH = Membership.configured(List.of("a", "b"));
  private static final long THREE_CALLS_BYTES = 5_000;

  @TempDir Path folder;

  @Test
  void refusedCallsAreCountedAndABankThatIsThenTrustedSendsBulk() throws IOException {
    try (Sites sites = new Sites(folder, 0, 1, 1, 3)) {
      Gateway hub = sites.leader(2);
      sites.leader(1).close();
      sites.keysOf(hub).trust(BOTH.after(new Motion(0, "a", null)));
      hub.seat(Map.of());
      Sites.awaitReachable(sites.leader(0), Sites.HUB, false);

      long fromMillis = System.nanoTime() / 1_000_000;
      LongSupplier counted = () -> hub.meter().since(fromMillis).total();
      LinkControl link = sites.control(Sites.TOKEN);
      long before = carried(link);
      await(
          "the hub has counted all that the link has carried",
          () -> {
            long bytes = carried(link) - before;
            return bytes > THREE_CALLS_BYTES && counted.getAsLong() >= bytes;
          });
      assertTrue(counted.getAsLong() < 3 * (carried(link) - before));

      sites.keysOf(hub).trust(BOTH);
      hub.seat(sites.byNumber(sites.addresses()));
      byte[] upload = TestNetwork.randomBytes(300_000, 1);
      Sites.open(sites.leader(0), 1, 1).send(2, "upload", upload);
      assertArrayEquals(upload, Sites.open(hub, 1, 1).receive(0, "upload"));
    }
  }

  private static long carried(LinkControl link) {
    try {
      return link.sent(0, Sites.HUB) + link.sent(Sites.HUB, 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
