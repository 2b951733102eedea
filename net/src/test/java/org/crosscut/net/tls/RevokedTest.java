package org.crosscut.net.tls;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.crosscut.net.TestNetwork;
import org.crosscut.net.rpc.Rpc;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevokedTest {
  private static final byte[] EMPTY = new byte[0];

  @TempDir Path folder;

  @Test
  void aRetiredNodeNeitherCallsNorIsCalledOnConnectionsOldOrNew() throws IOException {
    TestNetwork network = new TestNetwork(folder, 2);
    Credentials keys = network.credentials(0, 0);
    try (Rpc voter = new Rpc("0-0", TestNetwork.ANY_PORT, Map.of(), keys);
        Rpc worker =
            new Rpc(
                "0-1",
                TestNetwork.ANY_PORT,
                Map.of("0-0", voter.address()),
                network.credentials(0, 1))) {
      voter.setAddress("0-1", worker.address());
      List.of(voter, worker).forEach(rpc -> rpc.handle("read", (_, _) -> EMPTY));
      read(worker, "0-0");
      read(voter, "0-1");

      var node = new KeyFolders.Node("0-0", List.of(), network.keyFolder(0, 0));
      KeyFolders.retire(
          new KeyFolders.Site("site0", network.authorityFolder(0), List.of(node)), "0-1");
      keys.refresh();

      for (int connection = 0; connection < 2; connection++) {
        assertThrows(CompletionException.class, () -> read(worker, "0-0"));
        assertThrows(CompletionException.class, () -> read(voter, "0-1"));
      }
    }
  }

  @Test
  void aSiteRevokesOnlyWhatItSignedAndNoRenewalUndoesThat() throws IOException {
    TestNetwork network = new TestNetwork(folder, 2, 2);
    Credentials peer = network.credentials(1, 0);
    peer.revoke(network.number(1), "0-1");
    assertEquals(0, peer.siteOf(network.credentials(0, 1).certificate()));

    peer.revoke(0, "0-1");
    KeyFolders.issue(
        network.authorityFolder(0), new KeyFolders.Node("0-1", List.of(), network.keyFolder(0, 1)));
    assertThrows(
        SSLPeerUnverifiedException.class,
        () -> peer.siteOf(network.credentials(0, 1).certificate()));
    assertEquals(0, peer.siteOf(network.credentials(0, 0).certificate()));
  }

  private static void read(Rpc from, String to) {
    from.call(to, "read", EMPTY, TestNetwork.PATIENCE).join();
  }
}
