package org.crosscut.net.gateway;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosscut.net.TestNetwork;
import org.crosscut.net.link.LinkConfig;
import org.crosscut.net.link.LinkControl;
import org.crosscut.net.link.LinkProcess;
import org.crosscut.net.tls.Credentials;
import org.crosscut.protocol.control.AttemptId;
import org.crosscut.protocol.control.HubSite;
import org.jspecify.annotations.Nullable;

/** The gateways of several sites on loopback. Voter 0 of each starts as its leader, in term 1. */
final class Sites implements AutoCloseable {
  /** In place of a rate: dial directly, with no link process. */
  static final double DIRECT = -1;

  static final String TOKEN = "test";

  /** The last site's number on the links. */
  static final int HUB = HubSite.HUB.site();

  private final Path folder;
  private final double megabitsPerSecond;
  private final List<List<InetSocketAddress>> addresses = new ArrayList<>();
  private final TestNetwork network;
  private final Gateway[][] gateways;
  private final Map<Gateway, Credentials> keys = new HashMap<>();
  private @Nullable LinkProcess link;

  Sites(Path folder, double megabitsPerSecond, int... votersOfEachSite) throws IOException {
    this.folder = folder;
    this.megabitsPerSecond = megabitsPerSecond;
    network = new TestNetwork(folder, votersOfEachSite);
    gateways = new Gateway[votersOfEachSite.length][];
    for (int voters : votersOfEachSite) {
      addresses.add(new ArrayList<>(Collections.nCopies(voters, TestNetwork.ANY_PORT)));
    }
    if (megabitsPerSecond != DIRECT) link = startLink(0);
    // A site dials only later ones, so from the last backwards every port can be the kernel's pick.
    for (int site = gateways.length - 1; site >= 0; site--) {
      gateways[site] = new Gateway[votersOfEachSite[site]];
      for (int voter = 0; voter < votersOfEachSite[site]; voter++) {
        start(site, voter);
        addresses.get(site).set(voter, gateways[site][voter].address());
      }
      leader(site).setActive(true, 1);
    }
    for (int site = 0; site < gateways.length; site++) {
      for (int other = 0; other < gateways.length; other++) {
        if (other != site) awaitReachable(leader(site), network.number(other), true);
      }
    }
  }

  static void awaitReachable(Gateway from, int site, boolean reachable) {
    TestNetwork.await(
        "site " + site + " is reachable: " + reachable, () -> from.reachable(site) == reachable);
  }

  /** Opens an attempt for which no message of its round is void. */
  static AttemptCourier open(Gateway gateway, long round, int attempt) {
    return gateway.open(new AttemptId(round, attempt), 1);
  }

  static BlockingQueue<byte[]> signalsAt(Gateway gateway) {
    BlockingQueue<byte[]> heard = new LinkedBlockingQueue<>();
    gateway.onSignal((_, body) -> heard.add(body));
    return heard;
  }

  Map<Integer, List<InetSocketAddress>> byNumber(List<List<InetSocketAddress>> inOrder) {
    return IntStream.range(0, inOrder.size())
        .boxed()
        .collect(Collectors.toMap(network::number, inOrder::get));
  }

  private Map<Integer, LinkConfig.Site> linked() {
    return IntStream.range(0, addresses.size())
        .boxed()
        .collect(
            Collectors.toMap(
                network::number, site -> new LinkConfig.Site(site, addresses.get(site))));
  }

  TestNetwork network() {
    return network;
  }

  Gateway leader(int site) {
    return voter(site, 0);
  }

  Gateway voter(int site, int voter) {
    return gateways[site][voter];
  }

  Credentials keysOf(Gateway gateway) {
    return Objects.requireNonNull(keys.get(gateway));
  }

  List<List<InetSocketAddress>> addresses() {
    return addresses;
  }

  Path spool(int site, int voter) {
    return folder.resolve("spool" + site + "-" + voter);
  }

  Path capture(int site, int voter) {
    return folder.resolve("capture" + site + "-" + voter);
  }

  LinkControl control(String token) {
    return new LinkControl(runningLink().address(), token);
  }

  /** Starts a voter again, at its old address. It does not lead. */
  Gateway restart(int site, int voter) throws IOException {
    voter(site, voter).close();
    start(site, voter);
    return voter(site, voter);
  }

  /** Breaks every connection and loses all that is in flight. */
  void restartLink() throws IOException {
    int port = runningLink().address().getPort();
    runningLink().close();
    link = startLink(port);
  }

  @Override
  public void close() {
    for (Gateway[] site : gateways) {
      for (Gateway gateway : site) gateway.close();
    }
    if (link != null) link.close();
  }

  private void start(int site, int voter) throws IOException {
    GatewayConfig config =
        new GatewayConfig(
            addresses.get(site).get(voter),
            byNumber(addresses),
            link == null ? null : link.address(),
            spool(site, voter),
            capture(site, voter));
    Credentials own = network.credentials(site, voter);
    gateways[site][voter] = new Gateway(config, own);
    keys.put(gateways[site][voter], own);
  }

  private LinkProcess runningLink() {
    if (link == null) throw new IllegalStateException("these sites dial directly");
    return link;
  }

  private LinkProcess startLink(int port) throws IOException {
    return LinkProcess.start(
        new LinkConfig(port, TOKEN, this::linked, megabitsPerSecond, folder.resolve("timeline")));
  }
}
