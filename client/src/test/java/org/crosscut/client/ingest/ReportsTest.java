package org.crosscut.client.ingest;

import static org.crosscut.client.ingest.Iso.NAMES;
import static org.crosscut.client.ingest.Iso.RETURN;
import static org.crosscut.client.ingest.Iso.REVERSAL;
import static org.crosscut.client.ingest.Iso.X_TO_Y;
import static org.crosscut.client.ingest.Iso.Y_TO_X;
import static org.crosscut.client.ingest.Iso.balance;
import static org.crosscut.client.ingest.Iso.camt;
import static org.crosscut.client.ingest.Iso.code;
import static org.crosscut.client.ingest.Iso.detail;
import static org.crosscut.client.ingest.Iso.entry;
import static org.crosscut.client.ingest.Iso.in;
import static org.crosscut.client.ingest.Iso.money;
import static org.crosscut.client.ingest.Iso.pacs;
import static org.crosscut.client.ingest.Iso.transfer;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** ISO 20022 messages that speak of the same payments, in one load or in several. */
class ReportsTest extends Loading {
  private static final String BY_IBANS = NAMES + " --iban-banks NLABNA=b,DE37040044=a";
  private static final String IBAN = "DE89370400440532013000";
  private static final String UETR = in("UETR", "u");

  private Path messages(String... texts) throws IOException {
    Path all = Files.createTempDirectory(folder, "messages");
    for (int at = 0; at < texts.length; at++) {
      Files.writeString(all.resolve(at + ".xml"), texts[at]);
    }
    return all;
  }

  private void assertWorth(int amount, Object story) {
    assertEquals(amount, banks.amount().intValueExact(), story.toString());
  }

  /** What the account has paid is the sum of its entries, however the messages come. */
  @ParameterizedTest
  @ValueSource(strings = {"", " --id-scope day"})
  void theGraphHasWhatTheAccountHasPaid(String scope) throws IOException {
    Random random = new Random(45);
    int paid = 0;
    for (int payment = 0; payment < 30; payment++) {
      String uetr = in("UETR", "u" + payment);
      String txId = in("TxId", "t" + payment);
      String shared = random.nextBoolean() ? uetr : txId;
      String refs = random.nextBoolean() ? shared : uetr + txId;
      int half = 100 + payment;
      int day = 10;
      List<String> texts = new ArrayList<>();
      StringBuilder entries = new StringBuilder();
      String story =
          List.of("P", "PV", "PVP", "PR", "PHH", "PRU", "PRP", "PVPVP", "PC")
              .get(random.nextInt(9));
      for (int step = 0; step < story.length(); step++) {
        String own = payment + "-" + step;
        entries.append(
            switch (story.charAt(step)) {
              case 'P' -> entry(day, own, -2 * half, detail(refs, X_TO_Y));
              case 'V' -> entry(day, own, 2 * half, REVERSAL, detail(refs, X_TO_Y));
              case 'R' -> entry(day, own, 2 * half, detail(refs, X_TO_Y, RETURN));
              case 'H' -> entry(day, own, half, detail(refs, Y_TO_X, RETURN));
              case 'C' -> entry(day, own, 2 * half, code("ICDT", "RRTN"), detail(refs, Y_TO_X));
              default -> entry(day, own, -2 * half, REVERSAL, detail(refs, X_TO_Y, RETURN));
            });
        paid +=
            half
                * ("PU".indexOf(story.charAt(step)) >= 0 ? 2 : story.charAt(step) == 'H' ? -1 : -2);
        if (step == story.length() - 1 || (story.charAt(step + 1) != 'U' && random.nextBoolean())) {
          texts.add(camt(own, entries.toString()));
          entries.setLength(0);
          day += random.nextInt(2);
        }
      }
      String sent = refs.equals(shared) || random.nextBoolean() ? uetr + txId : shared;
      boolean mayDiffer = scope.isEmpty() || (story.length() == 1 && shared.equals(uetr));
      int settled = 10 + (mayDiffer ? random.nextInt(3) : 0);
      texts.add(random.nextInt(texts.size() + 1), pacs(settled, "", transfer(sent, 2 * half)));
      List<Path> loads = new ArrayList<>();
      for (int from = 0, to; from < texts.size(); from = to) {
        to = random.nextInt(from, texts.size()) + 1;
        loads.add(messages(texts.subList(from, to).toArray(String[]::new)));
      }
      loads.forEach(input -> load(input, NAMES + scope));
      assertWorth(paid, texts);
      loads.add(messages(texts.toArray(String[]::new)));
      Ingest.Totals again = load(loads.get(random.nextInt(loads.size())), NAMES + scope);
      assertEquals(0, again.added() + again.corrected() + again.skipped(), texts.toString());
    }
  }

  @Test
  void theSavedOnesAreFoundAmongManyThatAreNot() throws IOException {
    Random random = new Random(14);
    List<String> sent = new ArrayList<>();
    String[] entries = new String[2500];
    for (int at = 0; at < entries.length; at++) {
      if (random.nextInt(10) == 0) sent.add(transfer(in("UETR", "u" + at) + in("TxId", at), 1));
      entries[at] = entry(1, "E" + at, -1, detail(in("TxId", at), X_TO_Y));
    }
    load(messages(pacs(2, "", sent.toArray(String[]::new))), NAMES);
    assertEquals(0, load(messages(camt("S", entries)), NAMES).skipped());
    assertSaved(2500, "2500");
  }

  @Test
  void aLoadThatComesBetweenIsAskedAboutToo() throws IOException {
    Path sent = messages(pacs(1, "", transfer(UETR + in("TxId", "t"), 7)));
    Path booked = messages(camt("S", entry(1, "E", -7, detail(in("TxId", "t"), X_TO_Y))));
    AtomicBoolean first = new AtomicBoolean(true);
    load(
        booked,
        NAMES,
        _ -> {
          if (first.getAndSet(false)) load(sent, NAMES);
        });
    assertSaved(1, "7");
  }

  @Test
  void aSecondBookingWithNoUndoingBetweenIsInDoubt() throws IOException {
    load(messages(camt("1", entry(1, "E1", -5, detail(UETR, X_TO_Y)))), NAMES);
    Path third = messages(camt("3", entry(1, "E3", -5, detail(UETR, X_TO_Y))));
    assertRefused(third, NAMES, "after those before it");
    load(messages(camt("2", entry(1, "E2", 5, REVERSAL, detail(UETR, X_TO_Y)))), NAMES);
    load(third, NAMES);
    assertSaved(3, "5");
  }

  @Test
  void equalEntriesOfOneStatementAreTwoPayments() throws IOException {
    String wage = entry(1, "ORDER", -9, detail("", X_TO_Y));
    load(messages(camt("1", wage, wage), camt("2", wage, wage)), NAMES);
    assertSaved(2, "18");
  }

  @Test
  void entriesWithNoReferenceAreKnownInAnotherDownload() throws IOException {
    String one = entry(1, "", -1, detail("", X_TO_Y));
    String two = entry(1, "", -2, detail("", X_TO_Y));
    load(messages(camt("0600", balance("OPBD", 50), one, one)), NAMES);
    load(messages(camt("0700", one, one)), NAMES);
    assertSaved(2, "2");
    assertRefused(messages(camt("0800", one, two)), NAMES, "--resume", "--as-new");
    load(messages(camt("0900", balance("OPBD", 50), one, one, two)), NAMES);
    assertSaved(3, "4");
    Path later = messages(camt("1000", balance("OPBD", 46), one));
    assertRefused(later, NAMES, "--as-new");
    load(later, NAMES + " --as-new");
    load(later, NAMES);
    assertSaved(4, "5");
  }

  @Test
  void aReturnThatNamesNoPartyNeedsItsPayment() throws IOException {
    String paid = camt("1", entry(1, "E1", -6, detail(UETR, X_TO_Y)));
    String returned = camt("2", entry(2, "E2", 6, detail(UETR, RETURN)));
    load(messages(paid), NAMES);
    assertRefused(messages(returned), NAMES, "that payment's statement");
    load(messages(returned, paid), NAMES);
    assertSaved(2, "0");
  }

  @Test
  void aReversalThatMayBeOfAReturnNeedsTheEntryBeforeIt() throws IOException {
    String entry = entry(2, "E3", -8, REVERSAL, detail("", X_TO_Y, RETURN));
    assertRefused(messages(camt("2", entry)), NAMES, "the entry that it reverses");
  }

  @Test
  void anAccountGoesByTheIbanThatAnyOfItsEntriesGives() throws IOException {
    List<String> numbers = List.of("532013000", "0532013000EUR", "532013000/37040044");
    for (String number : numbers) load(paidFromIban(number), NAMES);
    assertEquals(Map.of(IBAN + ",b,y", new BigDecimal(9)), banks.pairs(0));
  }

  @Test
  void aPaymentFromAVirtualIbanDoesNotRenameItsAccount() throws IOException {
    for (String number : List.of("7654321", "0000000013")) {
      load(paidFromIban(number), NAMES);
      assertEquals(new BigDecimal(3), banks.pairs(0).get(number + ",b,y"));
    }
  }

  @Test
  void aReturnToAVirtualIbanUndoesItsPaymentWhicheverWayItsPartiesStand() throws IOException {
    int way = 0;
    for (String parties : List.of(X_TO_Y, Y_TO_X)) {
      for (boolean hasAgents : List.of(true, false)) {
        String refs = in("UETR", "u" + ++way);
        String back = hasAgents ? parties : parties.replaceFirst("<RltdAgts>.*", "");
        List<String> both = paidAndReturned(way, refs, back);
        load(messages(both.get(0)), BY_IBANS);
        load(hasAgents ? messages(both.get(1)) : messages(both.get(0), both.get(1)), BY_IBANS);
        assertEquals(Map.of("x,b,NL91ABNA0417164300", new BigDecimal(way)), banks.pairs(0));
      }
    }
  }

  @Test
  void oneThatNamesNoBanksNeedsItsPayment() throws IOException {
    List<String> both =
        paidAndReturned(1, in("UETR", "u"), Y_TO_X.replaceFirst("<RltdAgts>.*", ""));
    load(messages(both.get(0)), BY_IBANS);
    assertRefused(messages(both.get(1)), BY_IBANS, "that payment's statement");
    load(messages(both.get(0), both.get(1)), BY_IBANS);
    assertEquals(Map.of("x,b,NL91ABNA0417164300", BigDecimal.ONE), banks.pairs(0));
  }

  private static List<String> paidAndReturned(int id, String refs, String back) {
    return Stream.of(
            entry(1, "P" + id, -3, detail(refs, X_TO_Y)),
            entry(2, "R" + id, 2, detail(refs, back, RETURN)))
        .map(entry -> entry.replace(in("Othr/Id", "x"), in("IBAN", IBAN)))
        .map(entry -> entry.replace(in("Othr/Id", "y"), in("IBAN", "NL91ABNA0417164300")))
        .map(entry -> camt(String.valueOf(entry.hashCode()), entry))
        .toList();
  }

  private Path paidFromIban(String number) throws IOException {
    String plain = entry(1, number + "-1", -1, detail("", X_TO_Y));
    String named = X_TO_Y.replace(in("Othr/Id", "x"), in("IBAN", IBAN));
    return messages(
        camt(number, plain, entry(1, number + "-2", -2, detail("", named)))
            .replace(in("Id", "x"), in("Id", number)));
  }

  @Test
  void everyTotalMustBeWhatItsContentMakes() throws IOException {
    String ten = entry(1, "E", -10, detail("", X_TO_Y));
    String five = in("TxDtls", money("Amt", 5), X_TO_Y);
    String page = in("StmtPgntn", in("PgNb", "%d"), in("LastPgInd", "%s"));
    List<IntFunction<List<String>>> inputs =
        List.of(
            off -> List.of(pacs(1, in("CtrlSum", 10 + off), transfer(UETR, 10))),
            off -> List.of(pacs(1, money("TtlIntrBkSttlmAmt", 10 + off), transfer(UETR, 10))),
            off -> List.of(camt("S", in("TxsSummry/TtlNtries/NbOfNtries", 1 + off), ten)),
            off -> List.of(camt("S", in("TxsSummry/TtlDbtNtries/Sum", 10 + off), ten)),
            off -> List.of(camt("S", in("TxsSummry/TtlCdtNtries/Sum", off), ten)),
            off ->
                List.of(camt("S", in("TxsSummry/TtlNtries/TtlNetNtry", Iso.signed(off - 10)), ten)),
            off -> List.of(camt("S", balance("OPBD", 4), balance("CLBD", off - 6), ten)),
            off -> List.of(camt("S", entry(1, "B", -10 - off, in("NtryDtls", five, five)))),
            off ->
                List.of(
                    camt(
                        "S",
                        entry(
                            1,
                            "B",
                            -12 - off,
                            in("Chrgs", money("Amt", 2)),
                            in("NtryDtls", five, five)))),
            off ->
                List.of(
                    camt(
                        "S",
                        entry(
                            1, "B", -10, in("NtryDtls", in("Btch/NbOfTxs", 2 - off), five, five)))),
            off ->
                List.of(
                    camt(
                        "S",
                        entry(
                            1,
                            "B",
                            -10,
                            in("NtryDtls", in("Btch", money("TtlAmt", 10 + off)), five, five)))),
            off ->
                List.of(
                    camt(
                        "S",
                        page.formatted(1, false),
                        in("TxsSummry/TtlNtries/Sum", 20 + off),
                        ten),
                    camt("S", page.formatted(2, true), ten)));
    for (IntFunction<List<String>> input : inputs) {
      assertRefused(messages(input.apply(1).toArray(String[]::new)), NAMES, "what it lists makes");
      load(messages(input.apply(0).toArray(String[]::new)), NAMES);
    }
    assertSaved(5, "40");
  }

  @Test
  void feesAndBouncedChequesWithNoPartyAreLeftOut() throws IOException {
    String paid = entry(1, "1", -700, detail(UETR, X_TO_Y));
    String quoted = in("AmtDtls/TxAmt", money("Amt", 700));
    String fee = entry(1, "2", -5, code("ICDT", "CHRG"), detail(UETR, quoted));
    String refund = entry(1, "3", 5, code("ICDT", "CHRG"), detail(UETR, RETURN));
    String bounced = entry(1, "4", -50, code("RCHQ", "UPCQ"));
    load(messages(camt("1", paid, fee, refund, bounced)), NAMES);
    assertSaved(1, "700");
  }

  @Test
  void aReceiptAtAVirtualIbanDoesNotRenameItsAccount() throws IOException {
    String virtual = Y_TO_X.replace(in("Othr/Id", "x"), in("IBAN", IBAN));
    String paid = entry(1, "1", -1, detail("", X_TO_Y));
    load(messages(camt("1", paid, entry(1, "2", 2, detail("", virtual)))), NAMES);
    assertEquals(BigDecimal.ONE, banks.pairs(0).get("x,b,y"));
  }

  @Test
  void aReversedReceiptDoesNotRestoreAnEqualReturnedPayment() throws IOException {
    String received = entry(1, "1", 7, detail("", Y_TO_X));
    String paid = entry(1, "2", -7, detail("", X_TO_Y));
    String returned = entry(1, "3", 7, detail("", X_TO_Y, RETURN));
    String reversed = entry(1, "4", -7, REVERSAL, code("RCDT", "ESCT"), detail("", Y_TO_X));
    load(messages(camt("1", received, paid, returned, reversed)), NAMES);
    assertSaved(2, "0");
  }
}
