package org.crosscut.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.cli.Commands.assertContains;
import static org.crosscut.cli.Commands.refuse;
import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.cli.TracedBanks.Row;
import org.crosscut.client.Reporter;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.net.gateway.Capture;
import org.crosscut.protocol.Manifest;
import org.crosscut.protocol.traces.Letter;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Traces across three banks' processes, whose links are recorded. */
class TracesTest {
  private static final List<String> BANKS = List.of("north", "south", "west");

  private static TracedBanks banks;

  @BeforeAll
  static void start() {
    banks = new TracedBanks(ClusterSpec.of(BANKS, 1).withCapture());
  }

  @AfterAll
  static void stop() {
    banks.close();
  }

  @Test
  void eachBankIsAlertedToItsOwnAccountsAlsoWhenRowsComeLate() {
    Row late = new Row("a3", "south,a-second", "west,a-third", "4700.5", 20);
    banks.pay(
        new Row("a0", "south,a-first", "west,a-before", "4000", -30),
        new Row("a1", "north,a-victim", "south,a-first", "5000", 0),
        new Row("a2", "south,a-first", "south,a-second", "4900", 10));
    banks.save("south", late);
    String trace = banks.trace("north", "--transaction", "a1");
    banks.awaitAlerts("south", trace, "a-first 1 north 5000", "a-second 2 south 4900");
    banks.awaitOmitted("west", trace, "no_mirror a-third south");
    assertEquals(List.of(), banks.alerts("west", trace));

    banks.save("west", late);
    banks.awaitAlerts("west", trace, "a-third 3 south 4700.5");
    banks.pay(new Row("a4", "west,a-third", "north,a-fourth", "4600", 45));
    banks.awaitAlerts("north", trace, "a-fourth 4 west 4600");
    banks.awaitOmitted("west", trace);
    JsonNode third = banks.read("west", "/v1/traces/" + trace).at("/accounts/0");
    assertEquals(late.at().toString(), third.at("/paid_in/0/booked_at").asString());
    assertEquals("a-fourth", third.at("/paid_out/0/to_account").asString());
    String shown = banks.read("west", "/v1/traces/" + trace).toString();
    assertFalse(shown.contains("a-victim") || shown.contains("a-first") || shown.contains("scam"));
    long last = banks.read("west", "/v1/alerts").path("last").asLong();
    assertEquals(List.of(), banks.feed("west", last));
  }

  @Test
  void anAccountIsTracedInRowsThatHaveNoIdAndOnlyADay() {
    String day = new Row("", "", "", "", 0).at().minusSeconds(86_400).toString().substring(0, 10);
    List<String> rows = List.of("north,b-mule,south,b-next,900", "south,b-next,west,b-last,880");
    for (String bank : BANKS) {
      StringBuilder csv =
          new StringBuilder("from_bank,from_account,to_bank,to_account,amount,booking_date\n");
      rows.stream()
          .filter(row -> row.contains(bank))
          .forEach(row -> csv.append(row + "," + day + "\n"));
      Request batch = Request.transfers("days", csv.toString().getBytes(UTF_8));
      banks.at(bank).send(batch.withHeader("Unchecked", "add")).orFail();
    }
    String trace = banks.trace("north", "--account", "b-mule");
    banks.awaitAlerts("west", trace, "b-last 2 south 880");
    assertEquals(List.of(), banks.alerts("north", trace));
  }

  @Test
  void aCorrectionRaisesNoSecondAlertAndReturnedMoneyIsFollowedNoFurther() {
    banks.pay(
        new Row("e1", "north,e-victim", "south,e-first", "5000", 0),
        new Row("e2", "south,e-first", "west,e-second", "2500", 10));
    String trace = banks.trace("north", "--transaction", "e1");
    banks.awaitAlerts("west", trace, "e-second 2 south 2500");

    banks.correct(new Row("e2", "south,e-first", "west,e-second", "2550", 10));
    banks.pay(new Row("e3", "south,e-first", "west,e-third", "2400", 15));
    banks.awaitAlerts("west", trace, "e-second 2 south 2500", "e-third 2 south 2400");

    banks.pay(
        new Row("e3", "south,e-first", "west,e-third", "-2400", 20),
        new Row("e4", "west,e-third", "west,e-landlord", "2350", 30));
    banks.awaitOmitted("west", trace, "reversed e-third -");
    assertEquals(2, banks.alerts("west", trace).size());
  }

  @Test
  void aTraceEndsAtItsLastHopAndAtNonMembersAndSaysSo() {
    List<String> ends = IntStream.range(0, 9).mapToObj(n -> BANKS.get(n % 3) + ",d" + n).toList();
    for (int n = 0; n < 8; n++) {
      banks.pay(new Row("d" + n, ends.get(n), ends.get(n + 1), "" + (9000 - 10 * n), 10 * n));
    }
    String trace = banks.trace("north", "--transaction", "d0");
    banks.awaitOmitted("south", trace, "hops d7 -");
    assertEquals(List.of("d2 2 south 8990", "d5 5 south 8960"), banks.alerts("west", trace));

    banks.save("north", new Row("d9", "north,d-victim", "elsewhere,d-abroad", "800", 0));
    banks.awaitOmitted(
        "north", banks.trace("north", "--transaction", "d9"), "non_member d-victim -");
  }

  @Test
  void whatANonMemberPaidIsFoundByItsIdAndPayer() {
    banks.save("south", new Row("f1", "elsewhere,f-victim", "south,f-first", "800", 0));
    banks.pay(new Row("f2", "south,f-first", "west,f-second", "780", 10));
    Map<String, String> other = Map.of("transaction_id", "f1", "account", "f-other", "reason", "x");
    assertEquals(404, start("south", "f", other).status());
    Map<String, String> report =
        Map.of("transaction_id", "f1", "account", "f-victim", "reason", "x");
    String trace = start("south", "f", report).orFail().json().path("id").asString();
    banks.awaitAlerts("west", trace, "f-second 2 south 780");
    assertEquals(List.of("f-first 1  800"), banks.alerts("south", trace));
  }

  @Test
  void aReportIsJudgedAuditedAndStartedOnce() {
    banks.pay(new Row("c1", "north,c-victim", "south,c-mule", "700", 0));
    Map<String, String> report = Map.of("transaction_id", "c1", "reason", "report 77");
    String trace = start("north", "c", report).orFail().json().path("id").asString();
    assertEquals(202, start("north", "c", report).status());
    assertEquals(trace, start("north", "c", report).json().path("id").asString());
    assertEquals(409, start("north", "c", Map.of("account", "c-victim", "reason", "x")).status());
    assertEquals(404, start("west", "c", report).status());
    assertEquals(404, start("north", "d", Map.of("account", "c-mule", "reason", "x")).status());
    for (Map<String, ?> wrong :
        List.of(
            Map.of("transaction_id", "c1"),
            Map.of("reason", "x"),
            Map.of("account", 7, "reason", "x"),
            Map.of("account", "c-victim", "reason", "x", "since", "yesterday"),
            Map.of("account", "c-victim", "reason", "x", "from", "2027-01-01"))) {
      assertEquals(400, start("north", "e", wrong).status(), wrong.toString());
    }
    refuse("--transaction", "trace", banks.dir(), "--bank", "north", "--reason", "x");
    banks.awaitAlerts("south", trace, "c-mule 1 north 700");
    banks.awaitAlerts("south", banks.trace("south", "--transaction", "c1"), "c-mule 1 north 700");
    List<String> audited =
        banks
            .read("north", "/v1/audit")
            .path("entries")
            .valueStream()
            .filter(line -> line.path("reason").asString("").equals("report 77"))
            .map(line -> TracedBanks.fields(line, "action", "status", "subject"))
            .toList();
    assertEquals(List.of("start_trace - c1", "start_trace 202 " + trace), audited.subList(0, 2));
  }

  private static Reply start(String bank, String key, Map<String, ?> body) {
    return banks
        .at(bank)
        .send(Request.postJson("/v1/traces", body).withHeader("Idempotency-Key", key));
  }

  @Test
  void theLinksCarryNoAmountTimeOrOtherAccountAndTheNextRoundCountsTheirBytes() throws IOException {
    List<Row> rows =
        List.of(
            new Row(
                "PLANTED-id-1", "north,PLANTED-victim", "south,PLANTED-at-south", "7351462.93", 1),
            new Row(
                "PLANTED-id-2", "south,PLANTED-at-south", "south,PLANTED-inner", "7318207.49", 2),
            new Row(
                "PLANTED-id-3", "south,PLANTED-inner", "west,PLANTED-at-west", "7240513.71", 3));
    rows.forEach(banks::pay);
    String trace = banks.trace("north", "--transaction", "PLANTED-id-1");
    banks.awaitAlerts("west", trace, "PLANTED-at-west 3 south 7240513.71");
    banks.awaitOmitted("south", trace);

    List<String> named = new ArrayList<>();
    long noticeBytes = 0;
    for (String site : List.of("north", "south", "west", "hub")) {
      for (Capture.Entry entry :
          Capture.read(banks.cluster().data(site + "-1").resolve("link.capture"))) {
        String text = new String(entry.body(), ISO_8859_1);
        rows.stream()
            .flatMap(TracesTest::secretsOf)
            .forEach(it -> assertFalse(text.contains(it), it));
        if (!entry.topic().equals(Capture.POST)) {
          assertFalse(text.contains("PLANTED") || text.contains(trace), text);
        } else if (!entry.sent() && Letter.decode(entry.body()) instanceof Letter.Parcel parcel) {
          noticeBytes += entry.body().length;
          parcel.notices().stream()
              .filter(notice -> notice.trace().equals(trace))
              .forEach(notice -> named.add(site + " " + notice.payee()));
        }
        assertFalse(site.equals("hub") && entry.topic().equals(Capture.POST));
      }
    }
    assertEquals(List.of("south PLANTED-at-south", "west PLANTED-at-west"), named);

    Manifest.Bytes first = round().bytes();
    assertTrue(Objects.requireNonNull(first.traces()) >= noticeBytes, first.toString());
    assertTrue(first.traces() < first.total() && first.total() < first.bound());
    assertNull(round().bytes().traces());
    assertContains(succeed("status", banks.dir(), "--check"), "north");
  }

  private static Manifest round() {
    return banks.cluster().client().round(RoundRequest.of(1), Reporter.SILENT);
  }

  /** The row's id, payer, amount and time, as text and as the numbers that a format might hold. */
  private static Stream<String> secretsOf(Row row) {
    BigDecimal amount = new BigDecimal(row.amount());
    long cents = amount.unscaledValue().longValueExact();
    Stream<String> numbers =
        Stream.of(cents, row.at().getEpochSecond(), row.at().toEpochMilli())
            .flatMap(n ->
                Stream.of(
                    new ByteWriter().writeVarLong(n),
                    new ByteWriter().writeSignedVarLong(n),
                    new ByteWriter().writeInt(n.intValue()),
                    new ByteWriter().writeDouble(amount.doubleValue())))
            .map(out -> new String(out.toArray(), ISO_8859_1));
    return Stream.concat(
        numbers,
        Stream.of(
            row.id(),
            "victim",
            "inner",
            row.amount(),
            "" + cents,
            row.at().toString().substring(0, 16)));
  }
}
