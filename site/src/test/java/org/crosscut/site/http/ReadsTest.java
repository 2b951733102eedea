package org.crosscut.site.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.javalin.Javalin;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.crosscut.base.NoRoom;
import org.crosscut.base.Room;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadsTest {
  private static final InetAddress HERE = InetAddress.getLoopbackAddress();

  private final CompletableFuture<Boolean> sent = new CompletableFuture<>();
  private final List<Javalin> servers = new ArrayList<>();
  @TempDir Path folder;

  @AfterEach
  void stop() {
    servers.forEach(Javalin::stop);
  }

  @Test
  void aReadThatMeetsOthersInTheRoomGetsATurn() throws IOException {
    AtomicInteger tries = new AtomicInteger();
    Handler crowded =
        request -> {
          if (tries.incrementAndGet() == 1) throw new NoRoom("full", 1);
          request.result("the page");
        };
    try (Socket client = ask(crowded)) {
      String reply = new String(client.getInputStream().readAllBytes(), UTF_8);
      assertTrue(reply.startsWith("HTTP/1.1 200") && reply.endsWith("the page"), reply);
    }
  }

  @Test
  void aDownloadWhoseClientHasStalledMakesWayForARound() throws IOException {
    byte[] noise = new byte[1 << 16];
    new Random(1).nextBytes(noise);
    Handler endless =
        request -> {
          Room.share();
          Call.of(request).download =
              out -> {
                while (true) out.write(noise);
              };
        };
    try (Socket client = ask(endless)) {
      assertEquals('H', client.getInputStream().read());
      Room.Work<Boolean, RuntimeException> round =
          () -> Room.make(Runtime.getRuntime().maxMemory(), () -> true);
      assertThrows(NoRoom.class, () -> Room.bounded(round));
      assertTrue(sent.isDone(), "the round gave up while the download held its memory");
    }
  }

  private Socket ask(Handler handler) throws IOException {
    Reads reads = new Reads(new Downloads(folder));
    Route route = new Route(HandlerType.GET, "/", Api.NO_TOKEN, null, handler);
    Handler serve =
        request -> {
          Call call = new Call(route, request);
          try (Reads.Read read = reads.begin(request)) {
            read.handle(handler);
            if (call.download != null) read.send(call.download);
            sent.complete(true);
          }
        };
    Javalin server =
        Javalin.create(config -> config.routes.get("/", serve)).start(HERE.getHostAddress(), 0);
    servers.add(server);
    Socket client = new Socket(HERE, server.port());
    client
        .getOutputStream()
        .write("GET / HTTP/1.1\r\nHost: here\r\nConnection: close\r\n\r\n".getBytes(UTF_8));
    return client;
  }
}
