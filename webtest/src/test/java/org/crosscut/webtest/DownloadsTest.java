package org.crosscut.webtest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.crosscut.webtest.Published.LATEST;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.http.HttpTimeoutException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.crosscut.base.files.Disk;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.cluster.ClusterSpec;
import org.junit.jupiter.api.Test;

/** Large pages, for more clients than a voter has threads or heap. */
class DownloadsTest {
  private static final int ISLANDS = 60_000;
  private static final int PAGE_BYTES = 4096;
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
      cluster.save("a", star());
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
    }
  }

  /** A mapped file that is cut short throws an error, and not an exception, where it is read. */
  @Test
  void labelsThatCannotBeReadToTheEndDoNotPassForAll() throws IOException {
    try (Consortium cluster = new Consortium(ClusterSpec.of(List.of("a"), 1))) {
      cluster.save("a", star());
      cluster.round(1);
      Caller bank = cluster.at("a");
      String whole = bank.get(LATEST + "/labels").text();
      Path largest =
          Disk.list(cluster.cluster().data("a-1").resolve("files")).stream()
              .filter(DownloadsTest::holdsNames)
              .max(Comparator.comparing(file -> file.toFile().length()))
              .orElseThrow();
      try (FileChannel file = FileChannel.open(largest, StandardOpenOption.WRITE)) {
        file.truncate(file.size() / 2 / PAGE_BYTES * PAGE_BYTES);
      }

      try {
        Reply reply = bank.askUnchecked(Request.get(LATEST + "/labels"));
        assertTrue(reply.status() != 200 || reply.text().equals(whole), "a part passed for all");
      } catch (UncheckedIOException brokenOff) {
        assertFalse(brokenOff.getCause() instanceof HttpTimeoutException);
      }
    }
  }

  private static boolean holdsNames(Path file) {
    try {
      return Files.readString(file, ISO_8859_1).contains("crosscut.labels.names");
    } catch (IOException gone) {
      return false;
    }
  }

  private static Request star() {
    return Published.batch(
        "star",
        IntStream.range(0, ISLANDS / 2)
            .mapToObj("a,hub,a,account-%012d,1"::formatted)
            .toArray(String[]::new));
  }
}
