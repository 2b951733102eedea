package org.crosscut.lab.guarantees;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.LocalCluster.Lifetime;
import org.crosscut.net.tls.Credentials;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.http.NodeStatus;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Nothing that clients send or ask for kills a voter, though it has a heap of only 256 MiB. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SmallHeapTest {
  private static final String VOTER = "bank0-1";
  private static final String HEADER = "from_bank,from_account,to_bank,to_account,amount\n";

  private static Scene scene;
  private static SiteClient bank;

  @BeforeAll
  static void start() {
    scene =
        new Scene(
            ClusterSpec.of(List.of("bank0"), 1), "-Xms64m", "-Xmx256m", "-XX:TieredStopAtLevel=4");
    bank = scene.client().site("bank0");
  }

  @AfterAll
  static void close() {
    scene.close();
  }

  /** The large ones are more than the heap, and the small ones more than the server's threads. */
  @Test
  @Order(1)
  void unfinishedBodiesKeepNoOtherClientOut() throws IOException {
    List<Socket> stalled = new ArrayList<>();
    try {
      for (int client = 0; client < 340; client++) {
        stalled.add(beginBatch(client < 70 ? 3_900_000 : 1));
      }
      assertTrue(bank.status(VOTER).orElseThrow().healthy());
      bank.send(uuids(0, 20_000), Duration.ofSeconds(10)).orFail();
    } finally {
      for (Socket socket : stalled) {
        socket.close();
      }
    }
  }

  @Test
  @Order(2)
  void idsThatWouldFillTheHeapAreTakenAndTheVoterStartsAgain() throws IOException {
    // These four million take 230 MB.
    for (int batch = 1; batch <= 100; batch++) {
      bank.ask(VOTER, uuids(batch, 20_000)).orFail();
    }
    scene.cluster().kill(VOTER);
    scene.cluster().start(VOTER, Reporter.SILENT);
    bank.ask(VOTER, Request.transfers("known ids", uuidRows(1, 20_000))).orFail();
    NodeStatus status = bank.status(VOTER).orElseThrow();
    assertTrue(status.ready());
    assertEquals(List.of(), status.troubles());
  }

  @Test
  @Order(3)
  void aRoundThatDoesNotFitIsRefusedWithWhatItNeedsAndKillsNoVoter() {
    LocalCluster cluster = scene.cluster();
    var before = cluster.nodes().stream().map(cluster::process).toList();
    cluster.awaitHealthy(Duration.ofSeconds(60));

    Failure refusal =
        assertThrows(
            Failure.class, () -> scene.client().round(RoundRequest.of(10), Reporter.SILENT));

    String reason = String.valueOf(refusal.getMessage());
    Matcher needs =
        Pattern.compile(
                "memory: (\\w+) needs \\d+ more workers? with \\d+ MiB of heap, or \\d+ MiB")
            .matcher(reason);
    assertTrue(needs.find(), reason);
    assertEquals(before, cluster.nodes().stream().map(cluster::process).toList());
    assertTrue(bank.status(VOTER).orElseThrow().ready());
  }

  @Test
  @Order(4)
  void theLeastHeapServesThemAll() throws IOException {
    scene.cluster().kill(VOTER);
    startWith("-Xmx96m");
    for (int batch = 90; batch <= 110; batch++) {
      bank.ask(VOTER, Request.transfers("again " + batch, uuidRows(batch, 20_000))).orFail();
    }
    for (int batch = 0; batch < 5; batch++) {
      bank.ask(VOTER, Request.transfers("ids " + batch, rowsWithIds(batch, 1))).orFail();
    }
    // An amount of zero gives each row a second name.
    assertEquals(400, bank.ask(VOTER, Request.transfers("zeros", rowsWithIds(0, 0))).status());
    assertEquals(List.of(), bank.status(VOTER).orElseThrow().troubles());
  }

  @Test
  @Order(5)
  void aVoterWhoseHeapABulkLoadWouldFillDoesNotStart() {
    scene.cluster().kill(VOTER);
    Failure end = assertThrows(Failure.class, () -> startWith("-Xmx72m"));
    assertTrue(String.valueOf(end.getMessage()).contains("cannot take batches"), end.getMessage());
  }

  /** Closing the scene ends this process too. */
  private static void startWith(String heap) {
    Path folder = scene.cluster().folder().path();
    try (LocalCluster same = LocalCluster.at(folder, Lifetime.DETACHED, "-Xms64m", heap)) {
      same.start(VOTER, Reporter.SILENT);
    }
  }

  private static byte[] rowsWithIds(int series, int amount) {
    StringBuilder csv = new StringBuilder(HEADER.strip() + ",transaction_id\n");
    for (int row = 0; row < 140_000; row++) {
      csv.append("bank0,x,bank0,y,").append(amount).append(',').append(series).append('T');
      csv.append(row).append('\n');
    }
    return csv.toString().getBytes(UTF_8);
  }

  private static Request uuids(int seed, int rows) {
    return Request.transfers("uuids " + seed, uuidRows(seed, rows));
  }

  private static byte[] uuidRows(int seed, int rows) {
    Random random = new Random(seed);
    StringBuilder csv = new StringBuilder(HEADER);
    for (int row = 0; row < 2 * rows; row++) {
      csv.append("bank0,").append(new UUID(random.nextLong(), random.nextLong()));
      csv.append(row % 2 == 0 ? "," : ",1\n");
    }
    return csv.toString().getBytes(UTF_8);
  }

  /** Announces a batch of the largest size, and sends only so much of it. */
  private static Socket beginBatch(int bytes) throws IOException {
    ClusterFile.Site site = scene.client().file().site("bank0");
    URI url = URI.create(String.valueOf(site.nodes().getFirst().url()));
    Path keys = Path.of(NodeConfig.read(scene.cluster().folder().config(VOTER)).keys());
    Socket socket =
        Credentials.load(keys, List.of())
            .siteContext()
            .getSocketFactory()
            .createSocket(url.getHost(), url.getPort());
    String head =
        "POST /v1/transfers HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nIdempotency-Key: k\r\nContent-Length: 4000000\r\n\r\n"
            .formatted(url.getAuthority(), site.token());
    socket.getOutputStream().write(head.getBytes(UTF_8));
    socket.getOutputStream().write(new byte[bytes]);
    return socket;
  }
}
