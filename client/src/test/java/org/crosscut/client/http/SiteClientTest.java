package org.crosscut.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.crosscut.net.tls.Credentials;
import org.crosscut.net.tls.KeyFolders;
import org.crosscut.protocol.Json;
import org.crosscut.site.http.MemberList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SiteClientTest {
  private final List<HttpsServer> servers = new ArrayList<>();

  @TempDir Path folder;

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  @Timeout(120)
  void aDownloadMovesOnFromANodeThatStallsInIt() throws IOException {
    KeyFolders.Node keys = new KeyFolders.Node("a-1", List.of(), folder.resolve("keys"));
    KeyFolders.create(List.of(new KeyFolders.Site("a", folder, List.of(keys))));
    byte[] whole = "one\ntwo\n".getBytes(UTF_8);
    ClusterFile.Node stalls =
        serve(
            "a-1",
            call -> {
              call.sendResponseHeaders(200, 0);
              call.getResponseBody().write(whole, 0, 4);
              call.getResponseBody().flush();
            });
    ClusterFile.Node sound =
        serve(
            "a-2",
            call -> {
              call.sendResponseHeaders(200, 0);
              call.getResponseBody().write(whole);
              call.close();
            });
    var site = new ClusterFile.Site("ca.pem", "token", Map.of(), List.of(stalls, sound), List.of());

    try (SiteClient client = new SiteClient(folder, "a", site)) {
      client.download("/labels", folder.resolve("labels")).orFail();
    }

    assertEquals("one\ntwo\n", Files.readString(folder.resolve("labels")));
  }

  @Test
  void aRefusedTokenIsReadAgain() throws IOException {
    KeyFolders.Node keys = new KeyFolders.Node("a-1", List.of(), folder.resolve("keys"));
    KeyFolders.create(List.of(new KeyFolders.Site("a", folder, List.of(keys))));
    List<ClusterFile.Node> nodes =
        List.of(
            serve(
                "a-1",
                call -> {
                  boolean known =
                      "Bearer new".equals(call.getRequestHeaders().getFirst("Authorization"));
                  call.sendResponseHeaders(known ? 200 : 401, -1);
                  call.close();
                }));
    var listed =
        new AtomicReference<>(new ClusterFile.Site("ca.pem", "old", Map.of(), nodes, List.of()));
    try (SiteClient client =
        new SiteClient(
            folder, "a", requireNonNull(listed.get()), () -> Optional.ofNullable(listed.get()))) {
      assertEquals(401, client.send(Request.get("/")).status());
      listed.set(new ClusterFile.Site("ca.pem", "new", Map.of(), nodes, List.of()));
      assertEquals(200, client.send(Request.get("/")).status());
    }
  }

  @Test
  void theMembersAreAwaitedFromASiteThatIsSlowToAnswer() throws IOException {
    KeyFolders.Node keys = new KeyFolders.Node("a-1", List.of(), folder.resolve("keys"));
    KeyFolders.create(List.of(new KeyFolders.Site("a", folder, List.of(keys))));
    MemberList list =
        new MemberList(List.of(new MemberList.Bank("a", 0, false)), 0, List.of(), null);
    ClusterFile.Node busy =
        serve(
            "a-1",
            call -> {
              LockSupport.parkNanos(2_200_000_000L);
              call.sendResponseHeaders(200, 0);
              call.getResponseBody().write(Json.write(list));
              call.close();
            });
    var site = new ClusterFile.Site("ca.pem", "token", Map.of(), List.of(busy), List.of());
    new ClusterFile(Map.of("a", site), null).write(folder);
    try (ClusterClient cluster = ClusterClient.open(folder)) {
      assertEquals(list, new MemberChanges(cluster).current());
    }
  }

  private ClusterFile.Node serve(String name, HttpHandler handler) throws IOException {
    HttpsServer server =
        HttpsServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", handler);
    server.setHttpsConfigurator(
        new HttpsConfigurator(Credentials.load(folder.resolve("keys"), List.of()).siteContext()));
    server.start();
    servers.add(server);
    return new ClusterFile.Node(
        name, "https://localhost:" + server.getAddress().getPort(), null, "");
  }
}
