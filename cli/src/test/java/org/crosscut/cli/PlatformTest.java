package org.crosscut.cli;

import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.LocalCluster.Lifetime;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a bank's platform asks of a running site. */
@Timeout(300)
class PlatformTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  @TempDir static Path scratch;

  private static Path folder() {
    return scratch.resolve("cluster");
  }

  @BeforeAll
  static void up() {
    succeed("up", folder(), "--banks", "north", "--hub-nodes", 1, "--small");
  }

  @AfterAll
  static void down() {
    LocalCluster.at(folder(), Lifetime.OWNED).close();
  }

  @Test
  void aVoterWithNoQuorumIsLiveAndNotReady() {
    try (ClusterClient cluster = ClusterClient.open(folder());
        LocalCluster nodes = LocalCluster.at(folder(), Lifetime.DETACHED)) {
      SiteClient north = cluster.site("north");
      assertEquals(200, probe(cluster.hub(), "/readyz"));
      assertEquals(200, probe(north, "/readyz"));
      nodes.kill("north-2");
      nodes.kill("north-3");
      assertTrue(Tasks.await(PATIENCE, () -> probe(north, "/readyz") == 503));
      assertEquals(200, probe(north, "/livez"));
    }
  }

  @Test
  void noServersCertificateSpansMoreThanBrowsersAccept() throws Exception {
    List<Path> files;
    try (Stream<Path> found =
        Files.find(folder().resolve("nodes"), 3, (file, _) -> file.endsWith("node.pem"))) {
      files = found.toList();
    }
    assertEquals(4, files.size());
    for (Path file : files) {
      try (InputStream pem = Files.newInputStream(file)) {
        var own =
            (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem);
        Duration span =
            Duration.between(own.getNotBefore().toInstant(), own.getNotAfter().toInstant());
        assertTrue(span.toDays() < 825, span.toDays() + " days");
      }
    }
  }

  private static int probe(SiteClient site, String path) {
    Reply reply = site.send(Request.get(path), Duration.ZERO);
    assertEquals("", reply.text());
    return reply.status();
  }
}
