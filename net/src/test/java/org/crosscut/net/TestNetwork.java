package org.crosscut.net;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.crosscut.net.rpc.Rpc;
import org.crosscut.net.tls.Credentials;
import org.crosscut.net.tls.KeyFolders;
import org.crosscut.protocol.control.HubSite;

/** Keys and loopback addresses for tests. Node {@code n} of site {@code s} is named "s-n". */
public final class TestNetwork {
  public static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  /** Long enough that only a hang reaches it. */
  public static final Duration PATIENCE = Duration.ofSeconds(30);

  private final Path folder;
  private final List<String> banks;

  /** Writes keys for sites with the given numbers of nodes. The last of several is the hub. */
  public TestNetwork(Path folder, int... nodesOfEachSite) throws IOException {
    this.folder = folder;
    banks =
        IntStream.range(0, Math.max(1, nodesOfEachSite.length - 1))
            .mapToObj(site -> "site" + site)
            .toList();
    List<KeyFolders.Site> sites = new ArrayList<>();
    for (int site = 0; site < nodesOfEachSite.length; site++) {
      List<KeyFolders.Node> nodes = new ArrayList<>();
      for (int node = 0; node < nodesOfEachSite[site]; node++) {
        nodes.add(new KeyFolders.Node(site + "-" + node, List.of(), keyFolder(site, node)));
      }
      sites.add(new KeyFolders.Site("site" + site, authorityFolder(site), nodes));
    }
    KeyFolders.create(sites);
  }

  public Path authorityFolder(int site) {
    return folder.resolve("authority" + site);
  }

  public Path keyFolder(int site, int node) {
    return folder.resolve(site + "-" + node);
  }

  public Credentials credentials(int site, int node) throws IOException {
    return Credentials.load(keyFolder(site, node), banks);
  }

  /** The site's number on the links. */
  public int number(int site) {
    return site < banks.size() ? site : HubSite.HUB.site();
  }

  /** Starts the first nodes of a site, each knowing where the others are. */
  public List<Rpc> startSite(int site, int nodes) throws IOException {
    List<Rpc> started = new ArrayList<>();
    for (int node = 0; node < nodes; node++) {
      started.add(new Rpc(site + "-" + node, ANY_PORT, Map.of(), credentials(site, node)));
    }
    started.forEach(rpc -> started.forEach(other -> rpc.setAddress(other.self(), other.address())));
    return started;
  }

  public static byte[] randomBytes(int length, long seed) {
    byte[] bytes = new byte[length];
    new Random(seed).nextBytes(bytes);
    return bytes;
  }

  public static void await(String what, BooleanSupplier condition) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!condition.getAsBoolean()) {
      assertTrue(System.nanoTime() < deadline, "gave up waiting until " + what);
      LockSupport.parkNanos(2_000_000);
    }
  }
}
