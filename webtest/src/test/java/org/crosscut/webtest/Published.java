package org.crosscut.webtest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosscut.client.http.Request;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.Payments;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/**
 * Three banks with two published clusterings, shared by the tests that run no further round. The
 * second has many new islands.
 */
final class Published extends Consortium {
  static final List<String> SITES = List.of("bank0", "hub");
  static final String LATEST = "/v1/clusterings/latest";
  static final int K = 8;
  static final int ISLANDS = 70;
  static final String CASE = "F1-1@1";
  static final String SOURCE = "cards";
  static final String PROFILE = "{\"columns\": {\"transaction_id\": \"Nr\"}}";
  static final String MARKUP = "<img src=x onerror=alert(1)>";

  /** Accounts at bank0. With one account at bank1, they form a ring. */
  static final List<String> ODD_IDS =
      List.of(
          "007",
          "7",
          "a/b",
          "/",
          "a//b/",
          "../labels",
          ".",
          "..",
          "v1.2",
          "100%",
          "%2F",
          "%2B",
          "%",
          "+",
          "a+b",
          "a b",
          " padded ",
          "a;b=c",
          "a?b#c&d",
          "a\\b",
          "Zoë",
          "口座🏦",
          "=1+1",
          "a,\"b\"",
          "two\nlines",
          "{account}",
          MARKUP);

  /** Gives a test's constructor the one instance, which closes when all tests have run. */
  static final class Shared implements ParameterResolver {
    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
      return parameter.getParameter().getType() == Published.class;
    }

    @Override
    public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
      return context
          .getRoot()
          .getStore(ExtensionContext.Namespace.GLOBAL)
          .computeIfAbsent(Published.class, _ -> new Published(), Published.class);
    }
  }

  private Published() {
    super(ClusterSpec.of(List.of("bank0", "bank1", "bank2"), 1).withAudit(true));
    Dataset payments = new Payments(3000, 45_000, K, 1).banks(3).rings(6).build();
    load(payments);
    for (String bank : List.of("bank0", "bank1", "bank2")) {
      save(bank, Request.putJson("/v1/sources/" + SOURCE, PROFILE));
    }
    saveOddRing();
    saveFlow(payments);
    round(K);
    awaitGroups("hub", "bank0");
    save("bank0", Request.postJson(LATEST + "/flows/1/pin", Map.of("note", "seen")));
    save(
        "bank2",
        batch(
            "islands",
            IntStream.range(0, ISLANDS)
                .mapToObj(i -> "bank2,payer%d,bank2,payee%d,%d".formatted(i, i, 1 + i % 9))
                .toArray(String[]::new)));
    round(K);
    awaitGroups("hub", "bank0", "bank1", "bank2");
    await("the hub has logged both rounds", () -> at("hub").roundSteps().size() == 4);
  }

  /** The only dated rows: a cycle over ordinary accounts, two at each bank. */
  private void saveFlow(Dataset payments) {
    List<String> ends =
        IntStream.range(0, 6)
            .map(n ->
                IntStream.range(0, 2000)
                    .filter(a -> payments.bank(a) == n % 3)
                    .skip(n)
                    .findFirst()
                    .orElseThrow())
            .mapToObj(
                account -> "bank" + payments.bank(account) + "," + Dataset.accountName(account))
            .toList();
    for (String bank : payments.bankNames()) {
      String csv =
          IntStream.range(0, 6)
              .mapToObj(n ->
                  "%s,%s,%d.25,2026-03-0%d"
                      .formatted(ends.get(n), ends.get((n + 1) % 6), 90 - n, n + 1))
              .filter(row -> row.contains(bank))
              .collect(
                  Collectors.joining(
                      "\n", "from_bank,from_account,to_bank,to_account,amount,booking_date\n", ""));
      save(bank, Request.transfers("flow", csv.getBytes(UTF_8)));
    }
  }

  private void saveOddRing() {
    List<String> rows = new ArrayList<>();
    for (int i = 0; i < ODD_IDS.size(); i++) {
      String payer = "bank0," + quoted(ODD_IDS.get(i));
      rows.add(payer + ",bank0," + quoted(ODD_IDS.get((i + 1) % ODD_IDS.size())) + ",50000");
      rows.add(payer + ",bank1,collector,90000");
    }
    save("bank0", batch("odd ring", rows.toArray(String[]::new)));
  }

  private static String quoted(String id) {
    return '"' + id.replace("\"", "\"\"") + '"';
  }

  static Request batch(String key, String... rows) {
    String csv = "from_bank,from_account,to_bank,to_account,amount\n" + String.join("\n", rows);
    return Request.transfers(key, csv.getBytes(UTF_8));
  }

  /** The rank of the ring of odd ids. */
  int oddRing() {
    return at("bank0").json(LATEST + "/accounts/007").required("candidate").asInt();
  }
}
