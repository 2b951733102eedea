package org.crosscut.site.http;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.javalin.Javalin;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.junit.jupiter.api.Test;

class JettyTest {
  @Test
  void aStoppingServerGivesNoErrorThatClientsTakeAsFinal() throws Exception {
    Set<Integer> statuses = ConcurrentHashMap.newKeySet();
    Callable<Boolean> stop =
        () -> {
          stopUnderLoad(statuses);
          return true;
        };
    try (ExecutorService servers = Executors.newFixedThreadPool(10)) {
      for (Future<Boolean> stopped : servers.invokeAll(Collections.nCopies(30, stop)))
        stopped.get();
    }
    statuses.remove(503);
    assertEquals(Set.of(200), statuses);
  }

  @Test
  void aReplyIsSentWholeThoughItsTagIsTheCallers() throws Exception {
    String tag = "\"notes\"";
    Javalin server =
        Javalin.create(
                config -> {
                  Jetty.wrap(config, new Bodies(_ -> true));
                  config.routes.get("/", request -> request.header("ETag", tag).result("news"));
                })
            .start("127.0.0.1", 0);
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpRequest again =
          HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + "/"))
              .header("If-None-Match", tag)
              .build();
      assertEquals("news", client.send(again, HttpResponse.BodyHandlers.ofString()).body());
    } finally {
      server.stop();
    }
  }

  @Test
  void aHundredCallsWaitWhileNoneIsAccepted() throws IOException {
    try (ServerConnector paused = Jetty.connector(new Server(), new HttpConnectionFactory())) {
      paused.setHost("127.0.0.1");
      paused.open();
      for (int call = 0; call < 100; call++) {
        try (Socket caller = new Socket()) {
          InetSocketAddress port = new InetSocketAddress(paused.getHost(), paused.getLocalPort());
          assertDoesNotThrow(() -> caller.connect(port, 10_000));
        }
      }
    }
  }

  private static void stopUnderLoad(Set<Integer> statuses) throws InterruptedException {
    Javalin server =
        Javalin.create(
                config -> {
                  Jetty.wrap(config, new Bodies(_ -> true));
                  config.routes.post("/", request -> request.result(request.bodyAsBytes()));
                })
            .start("127.0.0.1", 0);
    HttpRequest post =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + "/"))
            .timeout(Duration.ofSeconds(20))
            .POST(HttpRequest.BodyPublishers.ofString("a batch"))
            .build();
    CountDownLatch busy = new CountDownLatch(40);
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        ExecutorService senders = Executors.newCachedThreadPool()) {
      for (int sender = 0; sender < 8; sender++) {
        var _ = senders.submit(() -> sendUntilClosed(client, post, statuses, busy));
      }
      busy.await();
      server.stop();
    }
  }

  private static Void sendUntilClosed(
      HttpClient client, HttpRequest post, Set<Integer> statuses, CountDownLatch answered)
      throws IOException, InterruptedException {
    while (true) {
      statuses.add(client.send(post, HttpResponse.BodyHandlers.discarding()).statusCode());
      answered.countDown();
    }
  }
}
