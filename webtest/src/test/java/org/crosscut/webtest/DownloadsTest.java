package org.crosscut.webtest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.crosscut.webtest.Published.LATEST;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import javax.net.ssl.SSLException;
import org.crosscut.base.files.Disk;
import org.crosscut.client.http.Request;
import org.crosscut.cluster.ClusterSpec;
import org.junit.jupiter.api.Test;

/** Large pages, for more clients than a voter has threads or heap. */
class DownloadsTest {
  private static final int ISLANDS = 60_000;
  private static final int CLIENTS = 270;
  private static final String PAGE = LATEST + "/clusters?limit=100000";

  @Test
  void clientsThatDoNotReadStopNeitherIngestNorOtherReads() throws IOException {
    try (Consortium cluster = new Consortium(ClusterSpec.of(List.of("a"), 1), "-Xmx512m")) {
      String[] rows =
          IntStream.range(0, ISLANDS)
              .mapToObj(i -> "a,%d,a,%d,1".formatted(2 * i, 2 * i + 1))
              .toArray(String[]::new);
      cluster.save("a", Published.batch("islands", rows));
      cluster.save("a", star("p", ISLANDS / 2));
      cluster.round(1);
      Caller bank = cluster.at("a");
      String request =
          Wire.request(
              "GET " + PAGE + " HTTP/1.1", "Authorization: Bearer " + cluster.entry("a").token());

      List<Socket> stalled = new ArrayList<>();
      Set<String> statuses = new TreeSet<>();
      try {
        for (int client = 0; client < CLIENTS; client++) {
          stalled.add(Wire.send(cluster, "a-1", request));
          statuses.add(new String(stalled.getLast().getInputStream().readNBytes(12), ISO_8859_1));
        }
        assertEquals(Set.of("HTTP/1.1 200", "HTTP/1.1 503"), statuses);
        bank.expect(200, Published.batch("meanwhile", "a,x,a,y,1"));
        bank.expect(200, LATEST + "/clusters");
        assertTrue(bank.json("/v1/status").path("ready").asBoolean());
      } finally {
        for (Socket socket : stalled) socket.close();
      }

      var page = bank.client().send(Request.get(PAGE)).orFail().json();
      assertEquals(ISLANDS + 1, page.path("clusters").size());
      String log = Files.readString(cluster.cluster().log("a-1"));
      assertFalse(log.contains("\tat "), log);
    }
  }

  /** A mapped file that is cut short throws an error, and not an exception, where it is read. */
  @Test
  void aDownloadThatFailsMidwayDoesNotEndAsIfWhole() throws IOException {
    try (Consortium cluster = new Consortium(ClusterSpec.of(List.of("a"), 1))) {
      // Far more than the sockets hold, so the node has yet to read most of it.
      for (int part = 0; part < 8; part++) cluster.save("a", star(part + "x".repeat(110), 20_000));
      cluster.round(1);
      String request =
          Wire.request(
              "GET " + LATEST + "/labels HTTP/1.1",
              "Authorization: Bearer " + cluster.entry("a").token(),
              "Connection: close");
      ByteArrayOutputStream rest = new ByteArrayOutputStream();
      try (Socket socket = Wire.send(cluster, "a-1", request)) {
        String head = new String(socket.getInputStream().readNBytes(1000), ISO_8859_1);
        assertTrue(head.startsWith("HTTP/1.1 200") && head.contains("chunked"), head);
        for (Path file : Disk.list(cluster.cluster().data("a-1").resolve("files"))) {
          if (holdsNames(file)) Files.write(file, new byte[0]);
        }
        socket.getInputStream().transferTo(rest);
      } catch (SocketException | SSLException reset) {
        assertTrue(rest.size() > 0, reset.toString());
      }
      assertFalse(rest.toString(ISO_8859_1).endsWith("\r\n0\r\n\r\n"), "a part passed for all");
      cluster.cluster().stop("a-1");
      String log = Files.readString(cluster.cluster().log("a-1"));
      assertFalse(log.contains("io.javalin"), log);
    }
  }

  private static boolean holdsNames(Path file) {
    try {
      return Files.readString(file, ISO_8859_1).contains("crosscut.labels.names");
    } catch (IOException gone) {
      return false;
    }
  }

  private static Request star(String prefix, int payees) {
    return Published.batch(
        "star " + prefix.hashCode(),
        IntStream.range(0, payees)
            .mapToObj(i -> "a,hub,a," + prefix + i + ",1")
            .toArray(String[]::new));
  }
}
