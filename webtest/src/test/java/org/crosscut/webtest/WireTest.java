package org.crosscut.webtest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.crosscut.webtest.Published.LATEST;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.crosscut.base.codec.Sha256;
import org.crosscut.site.Tokens;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** What clients other than the project's own send, and what operators write by hand. */
@ExtendWith(Published.Shared.class)
class WireTest {
  private static final String CLOSE = "Connection: close";

  private final Published cluster;
  private final String bearer;

  WireTest(Published cluster) {
    this.cluster = cluster;
    bearer = "Authorization: Bearer " + cluster.entry("bank0").token();
  }

  @Test
  void headIsAnsweredAsGetIs() throws IOException {
    String replies =
        exchange(
            Wire.request("HEAD " + LATEST + "/labels HTTP/1.1"),
            Wire.request("HEAD /v1/clusterings/77 HTTP/1.1", bearer),
            Wire.request("HEAD " + LATEST + "/labels HTTP/1.1", bearer, CLOSE));
    assertEquals(List.of("401", "404", "200"), statuses(replies));
    assertFalse(replies.contains("bank,account"));
    assertFalse(replies.contains("Content-Length: 0"), replies);
  }

  @Test
  void aTokenInOtherLettersDoesNotPassForTheOneBeforeIt() throws IOException {
    String replies =
        exchange(
            Wire.request("GET /v1/token HTTP/1.1", bearer),
            Wire.request("GET /v1/token HTTP/1.1", bearer),
            Wire.request("GET /v1/token HTTP/1.1", bearer.toUpperCase(Locale.ROOT), CLOSE));
    assertEquals(List.of("200", "200", "401"), statuses(replies));
  }

  @Test
  void aDownloadSaysWhereItEndsAlsoIfTheConnectionEndsWithIt() throws IOException {
    String chunked = exchange(Wire.request("GET " + LATEST + "/labels HTTP/1.1", bearer, CLOSE));
    assertTrue(chunked.contains("Transfer-Encoding: chunked") && chunked.endsWith("\r\n0\r\n\r\n"));

    String[] plain =
        exchange(Wire.request("GET " + LATEST + "/labels HTTP/1.0", bearer)).split("\r\n\r\n", 2);
    byte[] labels = cluster.at("bank0").get(LATEST + "/labels").body();
    assertTrue(plain[0].contains("Content-Length: " + labels.length), plain[0]);
    assertEquals(new String(labels, ISO_8859_1), plain[1]);
  }

  @Test
  void aBadTokensFileLeavesTheLastGoodOneInForceAndShows() throws IOException {
    Path file = cluster.cluster().folder().keys("bank1-1").resolve(Tokens.FILE);
    String good = Files.readString(file);
    String grant = "\"grants\" : [ {\"name\": \"ann\", \"sha256\": \"%s\", \"roles\": [\"%s\"]},";
    String hash = Sha256.hexOf("ann's".getBytes(ISO_8859_1));
    Caller operator = cluster.at("bank1");
    try {
      for (String bad :
          List.of(
              good.replace("\"grants\" : [", grant.formatted(hash, "analyst")),
              good.replace("\"grants\" : [", grant.formatted("ann's", "ANALYSIS")),
              good.replace("grants", "grant"),
              good.replace("\"roles\"", "\"expires\": \"2020-01-01T00:00:00Z\", \"roles\""),
              good.substring(0, 99),
              "null",
              "")) {
        Files.writeString(file, bad);
        assertTrue(operator.json("/v1/status").toString().contains("last good tokens"), bad);
      }
      Files.writeString(file, good.replace("\"grants\" : [", grant.formatted(hash, "analysis")));
      cluster.with("bank1", "ann's").expect(200, LATEST);
      assertFalse(operator.json("/v1/status").toString().contains("last good tokens"));
    } finally {
      Files.writeString(file, good);
    }
  }

  private String exchange(String... requests) throws IOException {
    try (Socket socket = Wire.send(cluster, "bank0-1", String.join("", requests))) {
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }

  private static List<String> statuses(String replies) {
    return Pattern.compile("(?<=HTTP/1.1 )\\d{3}")
        .matcher(replies)
        .results()
        .map(MatchResult::group)
        .toList();
  }
}
