package org.crosscut.client.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.crosscut.client.Reporter;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.client.http.SiteClient;
import org.crosscut.net.tls.Credentials;
import org.crosscut.net.tls.KeyFolders;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AwaitedGroupsTest implements Reporter {
  private static final String PENDING = "{\"groups\": {\"state\": \"pending\"}}";

  private final List<String> notes = new ArrayList<>();

  @TempDir Path folder;

  @Test
  void pendingGroupsAreAwaited() throws IOException {
    assertTrue(areReady(PENDING, PENDING, "{\"groups\": {\"state\": \"ready\"}}"));
    assertEquals(List.of(), notes);
  }

  @Test
  void aFailureIsToldWithItsReason() throws IOException {
    assertFalse(
        areReady(PENDING, "{\"groups\": {\"state\": \"failed\", \"reason\": \"no disk\"}}"));
    assertTrue(notes.getFirst().endsWith("a has no groups: no disk."), notes::toString);
  }

  @Test
  void anOlderClusteringHasNoneAndNeedsNoWord() throws IOException {
    assertFalse(areReady("{}"));
    assertEquals(List.of(), notes);
  }

  private boolean areReady(String... manifests) throws IOException {
    Path keys = folder.resolve("keys");
    var node = new KeyFolders.Node("a-1", List.of(), keys);
    KeyFolders.create(List.of(new KeyFolders.Site("a", folder, List.of(node))));
    Iterator<String> replies = List.of(manifests).iterator();
    HttpHandler handler =
        call -> {
          boolean isStatus = call.getRequestURI().getPath().equals("/v1/status");
          call.sendResponseHeaders(200, 0);
          call.getResponseBody().write((isStatus ? "{}" : replies.next()).getBytes(UTF_8));
          call.close();
        };
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpsServer server = HttpsServer.create(address, 0, "/", handler);
    server.setHttpsConfigurator(
        new HttpsConfigurator(Credentials.load(keys, List.of()).siteContext()));
    server.start();
    String url = "https://localhost:" + server.getAddress().getPort();
    var nodes = List.of(new ClusterFile.Node("a-1", url, null, ""));
    var site = new ClusterFile.Site("ca.pem", "token", Map.of(), nodes, List.of());
    try (SiteClient client = new SiteClient(folder, "a", site)) {
      return AwaitedGroups.areReady(AwaitedGroups.at(List.of(client), 1, this));
    } finally {
      server.stop(0);
    }
  }

  @Override
  public void progress(String state) {}

  @Override
  public void note(String fact) {
    notes.add(fact);
  }
}
