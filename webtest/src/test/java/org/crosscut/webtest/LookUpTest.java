package org.crosscut.webtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.webtest.Published.LATEST;
import static org.crosscut.webtest.Published.ODD_IDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import de.siegmar.fastcsv.reader.CsvReader;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

@ExtendWith(Published.Shared.class)
class LookUpTest {
  private final Published cluster;

  LookUpTest(Published cluster) {
    this.cluster = cluster;
  }

  @Test
  void anIdOfAnyTextIsFoundByPathAndByQueryAsExactlyItself() {
    Caller bank = cluster.at("bank0");
    Map<String, Integer> labels = new HashMap<>();
    CsvReader.builder()
        .ofNamedCsvRecord(bank.get(LATEST + "/labels").text())
        .forEach(
            row -> labels.put(row.getField("account"), Integer.valueOf(row.getField("cluster"))));
    for (String id : ODD_IDS) {
      String encoded = URLEncoder.encode(id, UTF_8);
      for (String path : List.of("/" + encoded.replace("+", "%20"), "?account=" + encoded)) {
        List<JsonNode> entries =
            bank.audited(
                "main",
                () ->
                    assertEquals(
                        labels.get(List.of("=1+1", "+").contains(id) ? "'" + id : id),
                        bank.json(LATEST + "/accounts" + path).path("cluster").asInt()));
        assertEquals(id, entries.getFirst().path("account").asString(), path);
      }
    }
  }

  @Test
  void aPlusInAPathIsAPlus() {
    Caller bank = cluster.at("bank0");
    List<JsonNode> entries = bank.audited("main", () -> bank.expect(200, LATEST + "/accounts/a+b"));
    assertEquals("a+b", entries.getFirst().path("account").asString());
  }

  @Test
  void nearMissesAndOtherBanksAccountsAreNotFound() {
    for (String id : List.of("07", "0007", "7.0", "A%2Fb", "padded", "Zoe", "007;x", "collector")) {
      cluster.at("bank0").expect(404, LATEST + "/accounts/" + id);
    }
    cluster.at("bank1").expect(200, LATEST + "/accounts/collector");
    cluster.at("bank1").expect(404, LATEST + "/accounts/007");
  }

  @Test
  void anOlderClusteringAnswersAsStale() {
    Caller bank = cluster.at("bank0");
    assertEquals(
        "1 true", Caller.fields(bank.json("/v1/clusterings/1/accounts/7"), "clustering", "stale"));
    assertEquals("2", Caller.fields(bank.json(LATEST + "/accounts/7"), "clustering"));
  }
}
