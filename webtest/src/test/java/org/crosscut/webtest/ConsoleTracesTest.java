package org.crosscut.webtest;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.crosscut.client.http.Request;
import org.crosscut.cluster.ClusterSpec;
import org.junit.jupiter.api.Test;

/** From a report at one bank to the alert at another, before any round. */
class ConsoleTracesTest {
  private static final List<String> BANKS = List.of("north", "south");
  private static final String MULE = Published.MARKUP;

  private final Instant beginning = Instant.now().truncatedTo(ChronoUnit.HOURS).minusSeconds(7200);

  @Test
  void aReportAtOneBankAlertsTheAnalystAtAnother() {
    try (Consortium consortium = new Consortium(ClusterSpec.of(BANKS, 1));
        Chromium north = new Chromium(consortium.entry("north"));
        Chromium south = new Chromium(consortium.entry("south"))) {
      pay(consortium, "T-1041,north,0071,south," + MULE + ",5000.10", 0);
      pay(consortium, "T-1042,south," + MULE + ",north,grocer,12", 5);
      south.open("#token=" + consortium.token("south", "analysis"), "No clustering yet");
      south.link("Alerts").click();
      south.awaitHeading("Alerts");
      assertThat(south.card("Newest first")).containsText("No trace has reached");

      north.open("#token=" + consortium.token("north", "analysis"), "No clustering yet");
      north.link("Traces").click();
      north.awaitHeading("Traces");
      Page page = north.page();
      page.getByLabel("Transaction id").fill("T-9");
      page.getByLabel("Reason").fill("Scam report <b>77</b>");
      north.button("Start the trace").click();
      assertThat(north.card("Start a trace")).containsText("this bank has no payment");
      north.photograph("traces");
      page.getByLabel("Transaction id").fill("T-1041");
      north.button("Start the trace").dblclick();
      assertThat(north.card("Account 0071")).containsText("Out, to " + MULE + " at south");
      assertThat(page.locator(".heading")).containsText("payment T-1041: Scam report <b>77</b>");
      assertEquals(1, consortium.at("north").json("/v1/traces").path("total").asInt());

      Locator alert = south.card("Newest first").locator("tbody tr");
      assertThat(alert).containsText("5,000.10 from north");
      assertEquals(MULE, alert.locator(".account").first().textContent());
      pay(consortium, "T-1043,south," + MULE + ",north,second,4900", 30);
      assertThat(north.card("Account second")).containsText("In, from south");
      south.button("Refresh").click();
      assertThat(alert).containsText("4,900.00 to second at north");
      south.photograph("alerts");
      alert.locator("a").click();
      assertThat(south.page().locator(".heading")).containsText("Another bank started it");
      assertThat(south.card("Left out")).containsText("too small");
      assertThat(south.page().locator("main")).not().containsText("0071");
      south.photograph("trace");

      checkTheRepliesAgainstTheDescription(consortium);
    }
  }

  private static void checkTheRepliesAgainstTheDescription(Consortium consortium) {
    Caller south = consortium.as("south", "analysis");
    Request start = Request.postJson("/v1/traces", Map.of("account", MULE, "reason", "a mule"));
    String own = south.expect(202, start).json().path("id").asString();
    String other = south.json("/v1/alerts?paid_out=true").at("/alerts/0/trace").asString();
    for (String id : List.of(own, other)) south.expect(200, "/v1/traces/" + id);
    assertEquals(1, south.json("/v1/traces").path("traces").size());
    assertEquals(1, south.metric("crosscut_traces{kind=\"alerts\"}"));
    long last = south.json("/v1/alerts").path("last").asLong();
    Caller admin = consortium.at("south");
    assertEquals(List.of(), admin.auditLines("main", () -> south.json("/v1/alerts?after=" + last)));
  }

  private void pay(Consortium consortium, String row, int minute) {
    String csv =
        "transaction_id,from_bank,from_account,to_bank,to_account,amount,booked_at\n%s,%s"
            .formatted(row, beginning.plusSeconds(60L * minute));
    BANKS.forEach(
        bank -> consortium.save(bank, Request.transfers("at " + minute, csv.getBytes(UTF_8))));
  }
}
