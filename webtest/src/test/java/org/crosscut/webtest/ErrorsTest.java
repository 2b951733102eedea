package org.crosscut.webtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.webtest.Published.LATEST;
import static org.crosscut.webtest.Published.batch;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.zip.GZIPOutputStream;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.ledger.Intake;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

@ExtendWith(Published.Shared.class)
class ErrorsTest {
  private final Published cluster;

  ErrorsTest(Published cluster) {
    this.cluster = cluster;
  }

  @Test
  void aKeySavesOneBodyOnce() {
    Caller bank = cluster.as("bank0", "ingest");
    Reply first = bank.expect(200, batch("once", "bank0,x,bank0,x,1", "bank1,y,bank0,x,2"));
    Reply again = bank.expect(200, batch("once", "bank0,x,bank0,x,1", "bank1,y,bank0,x,2"));
    assertEquals("1 1", Caller.fields(first.json(), "owned", "mirrored"));
    assertEquals(first.text(), again.text());
    assertEquals(Optional.of("true"), again.headers().firstValue("Idempotent-Replayed"));
    bank.expect(409, batch("once", "bank0,x,bank0,x,3"));
  }

  @Test
  void aBadRowNamesItsLineAndSavesNothingOfItsBatch() {
    Caller bank = cluster.at("bank0");
    JsonNode before = bank.json("/v1/reconciliation");
    Reply reply = bank.expect(400, batch("bad", "bank0,a,bank1,b,5", "bank0,a,bank1,b,five"));
    assertTrue(reply.detail().startsWith("line 3"), reply.detail());
    assertEquals(before, bank.json("/v1/reconciliation"));
  }

  @Test
  void anIdSavesOneTransferUntilItIsCorrected() {
    Caller bank = cluster.as("bank0", "ingest");
    assertEquals(
        "Nr", bank.json("/v1/sources").at("/sources/cards/columns/transaction_id").asString());
    assertEquals("1 0 0", counts(bank.expect(200, ofCards("first", 1))));
    assertEquals("0 1 0", counts(bank.expect(200, ofCards("second", 1))));
    JsonNode refusal = bank.expect(409, ofCards("third", 2)).json();
    assertEquals("conflict 2", Caller.fields(refusal, "cause", "line"));
    Request correction = ofCards("third", 2).withHeader("Correct", "true");
    JsonNode preview = bank.expect(200, correction.withHeader("Dry-Run", "true")).json();
    assertEquals(1, preview.at("/receipt/corrected").asInt());
    assertEquals("0 0 1", counts(bank.expect(200, correction)));
    bank.expect(412, correction.withHeader("File", "id stale note").withHeader("Dry-Run", "true"));
    bank.expect(400, correction.withHeader("Unchecked", "maybe"));
    bank.expect(400, Request.putJson("/v1/sources/other", "{\"colums\": {}}"));
    bank.expect(404, "/v1/sources/other");
  }

  private static Request ofCards(String key, int amount) {
    String csv = "from_bank,from_account,to_bank,to_account,amount,Nr\nbank0,x,bank0,x,%d,7\n";
    return Request.transfers("cards " + key, csv.formatted(amount).getBytes(UTF_8))
        .withHeader("Source", Published.SOURCE);
  }

  private static String counts(Reply reply) {
    return Caller.fields(reply.json(), "owned", "repeated", "corrected");
  }

  @Test
  void aBatchNeedsAKeyAndHasALimit() {
    Caller bank = cluster.at("bank0");
    byte[] rows = batch("", "bank0,a,bank1,b,5").body();
    Reply keyless = bank.expect(400, new Request("/v1/transfers", Map.of(), rows, Duration.ZERO));
    assertTrue(keyless.detail().contains("Idempotency-Key"));
    bank.expect(413, Request.transfers("large", new byte[Intake.MAX_BATCH_BYTES + 1]));
  }

  @Test
  void aGzipBatchIsItsPlainText() throws IOException {
    Caller bank = cluster.at("bank0");
    byte[] plain = Objects.requireNonNull(batch("zipped", "bank0,x,bank0,x,1").body());
    byte[] zipped = gzip(plain);
    Reply cut = bank.expect(400, encoded("gzip", Arrays.copyOf(zipped, zipped.length - 1)));
    assertTrue(cut.detail().contains("whole gzip"), cut.detail());
    assertTrue(bank.expect(400, encoded("br", new byte[9])).detail().contains("Encoding: br"));
    bank.expect(413, encoded("gzip", gzip(new byte[2 * Intake.MAX_BATCH_BYTES])));
    Reply first = bank.expect(200, encoded("gzip", zipped));
    assertEquals("1", Caller.fields(first.json(), "owned"));
    assertEquals(first.text(), bank.expect(200, encoded("UTF-8", plain)).text());
  }

  private static Request encoded(String coding, byte[] body) {
    return Request.transfers("zipped", body).withHeader("Content-Encoding", coding);
  }

  private static byte[] gzip(byte[] plain) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(bytes)) {
      out.write(plain);
    }
    return bytes.toByteArray();
  }

  @Test
  void aRefusalReachesAClientThatIsStillSending() {
    Request large = Request.transfers("large", new byte[Intake.MAX_BATCH_BYTES]);
    for (int attempt = 0; attempt < 5; attempt++) {
      cluster.with("bank0", "expired").expect(401, large);
    }
  }

  @Test
  void aWrongRoundRequestBeginsNoRound() {
    Caller hub = cluster.at("hub");
    for (String body :
        List.of(
            "",
            "null",
            "[]",
            "{",
            "{}",
            "{\"k\":0}",
            "{\"k\":2.5}",
            "{\"k\":\"many\"}",
            "{\"k\":2,\"epsilon\":1}",
            "{\"k\":2,\"method\":\"magic\"}",
            "{\"k\":2,\"epsilom\":0.3}")) {
      hub.expect(400, new Request("/v1/rounds", Map.of(), body.getBytes(UTF_8), Duration.ZERO));
    }
    hub.expect(413, new Request("/v1/rounds", Map.of(), new byte[2_000_000], Duration.ZERO));
    assertEquals(2, hub.json("/v1/rounds").path("total").asInt());
  }

  @Test
  void whatDoesNotExistIsNotFound() {
    for (String path :
        List.of(
            "/v1/clusterings/3",
            "/v1/clusterings/newest",
            "/v1/clusterings/3/labels",
            LATEST + "/accounts/nobody",
            LATEST + "/clusters/999999",
            LATEST + "/candidates/0",
            LATEST + "/candidates/999999/members",
            "/v2/status",
            "/console/absent.js",
            "/console/..%2FApi.class",
            "/console/..%2Fopenapi.json")) {
      cluster.at("bank0").expect(404, path);
    }
    cluster.at("hub").expect(404, "/v1/rounds/3");
  }

  @Test
  void aWrongParameterIsNamed() {
    Map.of(
            "/clusters?offset=-1", "offset",
            "/clusters?limit=1e3", "limit",
            "/clusters?order=up", "order",
            "/clusters/first", "cluster",
            "/candidates?bank=nowhere", "bank",
            "/candidates/99999999999", "rank",
            "/accounts", "account")
        .forEach((path, name) ->
            assertTrue(cluster.at("bank0").expect(400, LATEST + path).detail().contains(name)));
  }

  @Test
  void aRequestThatReachesNoRouteIsRefusedInJsonToo() {
    Caller bank = cluster.at("bank0");
    Map.of(
            405, Request.get("/v1/transfers"),
            414, Request.get(LATEST + "/accounts/" + "9".repeat(9000)))
        .forEach((status, request) -> {
          Reply reply = bank.askUnchecked(request);
          assertEquals(status, reply.status());
          assertTrue(reply.json().has("detail"), reply.text());
        });
  }
}
