package org.crosscut.client.input;

import static org.crosscut.client.input.Options.declaring;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.crosscut.client.Failure;
import org.crosscut.ledger.rows.Column;
import org.crosscut.ledger.rows.Currencies;
import org.crosscut.ledger.rows.Profile.Credits;
import org.crosscut.ledger.rows.Profile.Skip;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file is read as it was meant, or refused. */
class AsMeantTest {
  private static final List<String> BANKS = List.of("a", "b");
  private static final String HEADER = PlainLines.HEADER;
  private static final InputOptions NONE = InputOptions.DEFAULT;

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {"CHF 5.00", "-CHF 5.00", "(US$ 1'000.00)", "5.00 CHF", "EUR -1 234 567.00"})
  void noFormOfAmountHidesRows(String amount) throws IOException {
    String row = "a,1,b,2," + amount;
    assertEquals(1, amounts(NONE, HEADER, row).size());
    assertRefused("3 transfers", NONE, HEADER + ",memo", row + ",\"x", row + ",y", row + ",z\"");
    assertRefused("header is below", NONE, row, HEADER, row);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",2027-01-05,R1"})
  void aFileThatIsCutAnywhereGivesNoWrongAmount(String further) throws IOException {
    String row = "a,1,b,2,1250000.00" + further + "\n";
    String whole = HEADER + (further.isEmpty() ? "" : ",day,note") + "\n" + row.repeat(40);
    for (int length = whole.length() - row.length(); length <= whole.length(); length++) {
      InputFile file = open(Files.writeString(path(), whole.substring(0, length)), NONE);
      int[] plainLength = {row.length() - 1};
      if (file.readIfPlain((_, _, _, from, to, _) -> plainLength[0] = to - from) != null) {
        assertEquals(row.length() - 1, plainLength[0]);
      }
      List<String> read = new ArrayList<>();
      try {
        file.read(transfer -> read.add(transfer.amount()));
      } catch (Failure refused) {
        assertTrue(length < whole.length() - 1, refused.getMessage());
        continue;
      }
      assertEquals(Set.of("1250000.00"), Set.copyOf(read));
    }
  }

  @Test
  void anUnquotedSeparatorNeverMovesTheAmount() throws IOException {
    SplittableRandom random = new SplittableRandom(5);
    List<String> texts = List.of("", "", "rent", "17", "Bills 11, 12", "Doe, Jane", "1,2,3");
    int accepted = 0;
    for (int trial = 0; trial < 500; trial++) {
      int memoAt = random.nextInt(6);
      String end = random.nextInt(3) == 0 ? "," : "";
      List<String> lines = new ArrayList<>(List.of(with(HEADER, memoAt, "memo") + ",note"));
      List<Transfer> meant = new ArrayList<>();
      boolean split = false;
      for (int row = random.nextInt(1, 4); row > 0; row--) {
        String amount = random.nextInt(1, 9999) + ".50";
        String memo = texts.get(random.nextInt(texts.size()));
        split |= memo.contains(",");
        lines.add(
            with("a,41,b,42," + amount, memoAt, memo) + (random.nextBoolean() ? "," : ",x") + end);
        meant.add(new Transfer(0, "41", 1, "42", amount));
      }
      try {
        assertEquals(meant, read(write(lines.toArray(String[]::new)), NONE), lines.toString());
        accepted++;
      } catch (Failure refused) {
        assertTrue(split, lines + ": " + refused.getMessage());
      }
    }
    assertTrue(accepted > 100, "accepted " + accepted);
  }

  private static String with(String line, int at, String field) {
    List<String> fields = new ArrayList<>(List.of(line.split(",")));
    fields.add(at, field);
    return String.join(",", fields);
  }

  @Test
  void anEmptyBankIsNotTheFilesOwnUnlessTold() throws IOException {
    Path file = Files.writeString(folder.resolve("a.csv"), HEADER + "\n,7,a,1,900\na,1,b,2,5\n");
    String message =
        String.valueOf(assertThrows(Failure.class, () -> read(file, NONE)).getMessage());
    assertTrue(message.contains("from_bank is empty") && message.contains("=a"), message);
    assertEquals(1, read(file, skipping(Skip.INCOMPLETE)).size());
    var told = declaring("'bank_names': {'': 'a'}");
    assertEquals(new Transfer(0, "7", 0, "1", "900"), read(file, told).getFirst());
  }

  @Test
  void aSecondHeaderIsNoRowToSkip() throws IOException {
    InputOptions options = skipping(Skip.OUTSIDERS, Skip.INCOMPLETE);
    String first = HEADER + ",balance\na,1,b,2,5,90";
    assertRefused("second header", options, first, HEADER.replace("amount", "balance,amount"));
    assertRefused("not a number", options, first, "von,Konto,an,Konto,Saldo,Betrag");
  }

  @Test
  void anOptionForCreditsIsAppliedOrRefused() throws IOException {
    String[] lines = {HEADER + ",Buchung", "a,1,b,2,30,G", "a,1,b,3,40,G"};
    assertRefused("direction=NAME", credits(Credits.REVERSALS, Map.of()), lines);
    assertRefused("direction=NAME", skipping(Skip.CREDITS), lines);
    assertRefused("is no debit", credits(null, Map.of(Column.DIRECTION, "Buchung")), lines);
    assertEquals(2, amounts(credits(Credits.PAYMENTS, Map.of()), lines).size());
  }

  @Test
  void aMinusThatOnlyRepeatsTheMarkIsNoReversal() throws IOException {
    String header = HEADER + ",Debit/Credit";
    String[] signed = {header, "a,1,b,2,-500,D", "a,1,b,3,-70,D", "a,1,b,3,70,D", "a,1,b,5,80,C"};
    assertRefused("--credits signed", credits(Credits.INCOMING, Map.of()), signed);
    assertRefused("--credits signed", skipping(Skip.CREDITS), signed);
    InputOptions told = credits(Credits.SIGNED, Map.of());
    assertEquals(List.of("500", "70", "-70", "80"), amounts(told, signed));
    assertEquals(new Transfer(1, "5", 0, "1", "80"), read(path(), told).getLast());
    assertRefused("--credits incoming", told, header, "a,1,b,2,500,D");
    assertRefused(
        "--credits negative", credits(Credits.INCOMING, Map.of()), header, "a,1,b,2,-5,C");
  }

  @ParameterizedTest
  @CsvSource({"INCOMING,5,5.00", "SIGNED,-5,5", "NEGATIVE,5,-5"})
  void bothLegsOfATransferAreNotTwoTransfers(Credits meaning, String debit, String credit)
      throws IOException {
    String[] lines = {HEADER + ",dc", "a,1,a,2," + debit + ",D", "a,2,a,1," + credit + ",C"};
    assertRefused("--skip legs", credits(meaning, Map.of()), lines);
    var skipping = declaring("'skip': ['legs'], 'credits': '" + meaning + "'");
    assertEquals(List.of(new Transfer(0, "1", 0, "2", "5")), read(path(), skipping));
    lines[2] = "a,1,a,2," + credit + ",C";
    assertEquals(2, amounts(credits(meaning, Map.of()), lines).size());
  }

  @Test
  void norAreTheyInALedgerWhoseColumnsSayWhoPaid() throws IOException {
    InputOptions payments = credits(Credits.PAYMENTS, Map.of());
    assertRefused("--skip legs", payments, HEADER + ",dc", "a,1,a,2,5,D", "a,1,a,2,5,C");
  }

  @Test
  void aFeeDoesNotHideWithdrawalsAndDeposits() throws IOException {
    String rows = "a,1,b,2,5,Withdrawal\na,1,b,3,6,Deposit\n".repeat(10) + "a,1,b,4,1,Fee";
    assertRefused("as a credit", credits(null, Map.of()), HEADER + ",type", rows);
  }

  @Test
  void oneDebitIsTheOtherLegOfOneCredit() throws IOException {
    String credit = "a,2,a,1,5,C";
    String[] lines = {HEADER + ",dc", credit, credit, credit, "a,1,a,2,5,D"};
    assertRefused("and 1 in all", credits(Credits.INCOMING, Map.of()), lines);
  }

  @Test
  void incomingCreditsMayHaveTheMinus() throws IOException {
    String header = HEADER + ",Debit/Credit";
    String[] lines = {header, "a,1,b,2,9,D", "a,1,b,5,-80,C", "a,1,b,6,-7,C", "a,1,b,6,7,C"};
    assertRefused("--credits negative", credits(Credits.INCOMING, Map.of()), lines);
    InputOptions told = credits(Credits.NEGATIVE, Map.of());
    assertEquals(List.of("9", "80", "7", "-7"), amounts(told, lines));
    List<Transfer> read = read(path(), told);
    assertEquals(new Transfer(0, "1", 1, "2", "9"), read.getFirst());
    assertEquals(new Transfer(1, "5", 0, "1", "80"), read.get(1));
    assertRefused("--credits incoming", told, header, "a,1,b,2,9,D", "a,1,b,5,80,C");
    assertRefused("--credits signed", told, header, "a,1,b,2,-9,D", "a,1,b,5,80,C");
  }

  @Test
  void whereOnlyCreditsAreMarkedAnEmptyCellIsADebit() throws IOException {
    InputOptions told = credits(Credits.REVERSALS, Map.of());
    String header = HEADER + ",dc";
    assertEquals(List.of("10", "-5"), amounts(told, header, "a,1,b,2,10,", "a,1,b,2,5,CR"));
    assertRefused("neither a debit nor a credit", told, header, "a,1,b,2,10,", "a,1,b,2,5,D");
  }

  @Test
  void aSignedFolderHasNoFileWhoseMinusMayMeanEither() throws IOException {
    Path input = Files.createDirectory(folder.resolve("input"));
    Files.writeString(input.resolve("a.csv"), HEADER + ",dc\na,1,b,2,-5,D\n");
    Files.writeString(input.resolve("b.csv"), HEADER + "\nb,1,b,2,-5\n");
    InputFile unmarked =
        TransferInput.open(input, credits(Credits.SIGNED, Map.of())).files().getLast();
    assertNull(unmarked.readIfPlain((_, _, _, _, _, _) -> {}));
    Failure refusal = assertThrows(Failure.class, () -> unmarked.read(_ -> {}));
    assertTrue(String.valueOf(refusal.getMessage()).contains("no column marks its debits"));
  }

  @ParameterizedTest
  @CsvSource({
    "AmountUSD, USD",
    "amountUsd, USD",
    "USDAMOUNT, USD",
    "amount_try, TRY",
    "Amount RON, RON",
    "amount_all, ''"
  })
  void aHeadingNamesItsCurrencyHoweverItIsJoined(String heading, String currency) {
    assertEquals(currency, Currencies.inHeading(heading));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "unit | RON | RON | RON",
        "country | ESP | ESP | ''",
        "scheme | CUP | CUP | ''",
        "original_amount,original_currency | 8,USD | 7,USD | ''",
        "original_amount,original_currency | 8,USD | 7,EUR | EUR"
      })
  void aColumnNamesTheCurrencyByAllItsRows(
      String columns, String most, String last, String currency) throws IOException {
    String rows = ("a,1,b,2,7," + most + "\n").repeat(9) + "a,1,b,2,7," + last + "\n";
    Files.writeString(path(), HEADER + "," + columns + "\n" + rows);
    assertEquals(
        currency, TransferInput.open(path(), NONE).files().getFirst().read(_ -> {}).currency());
  }

  @Test
  void aFileNamedAfterOneOfItsBanksIsThatBanksOwnForEveryCommand() throws IOException {
    Path file = Files.writeString(folder.resolve("b.csv"), HEADER + "\na,1,b,2,5\nb,2,a,1,7\n");
    assertEquals(OptionalInt.of(1), TransferInput.open(file, NONE).files().getFirst().holder());
  }

  @ParameterizedTest
  @ValueSource(strings = {"\t", "|", ";"})
  void aPointMayGroupThousandsUnlessCommasSeparate(String separator) throws IOException {
    assertRefused("--decimal", NONE, (HEADER + "\na,1,b,2,1.500").replace(",", separator));
  }

  @Test
  void anAmountAndAColumnMustAgreeOnTheCurrency() throws IOException {
    var rates = Map.of("EUR", BigDecimal.ONE, "JPY", new BigDecimal("0.01"));
    var converting = Options.atRates(rates);
    for (InputOptions options : List.of(NONE, converting)) {
      assertRefused("a column says", options, HEADER + ",account_currency", "a,1,b,2,700 JPY,EUR");
    }
    for (String column : List.of(",currency", ",x")) {
      assertRefused("a column says", NONE, HEADER + column, "a,1,b,2,$7,EUR");
      Path file = write(HEADER + column, "a,1,b,2,$7,CAD");
      assertEquals("CAD", open(file, NONE).read(_ -> {}).currency());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {",currency", ",x"})
  void signsInAnotherEncodingAreNoCurrency(String column) throws IOException {
    String text = HEADER + column + "\na,1,b,2,5,€\na,1,b,3,7,£\n";
    Files.writeString(path(), text, Charset.forName("windows-1252"));
    Failure refusal = assertThrows(Failure.class, () -> read(path(), NONE));
    assertTrue(String.valueOf(refusal.getMessage()).contains("--encoding"), refusal.getMessage());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          original_amount,original_currency | 8,USD       | ''
          original_amount,original_currency | 7.00,USD    | USD
          amount_in_original_currency,original_currency | 8,USD | ''
          Amount in foreign currency,Foreign currency   | 8,USD | ''
          original_currency_amount,original_currency    | 7,USD | USD
          amountInBaseCcy,baseCcy           | 8,USD       | ''
          fee_currency                      | USD         | ''
          fee_currency,txn_currency         | USD,EUR     | EUR
          account,account_currency          | 12,EUR      | EUR
          currency_id                       | 12          | ''
          currency_cd                       | 978         | EUR
          """)
  void onlyTheAmountsOwnCurrencyIsTaken(String columns, String values, String currency)
      throws IOException {
    Path file = write(HEADER + "," + columns, "a,1,b,2,7," + values);
    assertEquals(currency, open(file, NONE).read(_ -> {}).currency());
  }

  @Test
  void convertedAmountsMayStandBesideTheirOriginalsInSeveralCurrencies() throws IOException {
    String header = HEADER + ",amount_in_original_currency,original_currency";
    Path file = write(header, "a,1,b,2,7,8,USD", "a,1,b,2,9,9,EUR", "a,1,b,2,5,4,GBP");
    assertEquals("EUR", open(file, NONE).read(_ -> {}).currency());
    InputOptions original = credits(null, Map.of(Column.AMOUNT, "amount_in_original_currency"));
    assertRefused("--rates", original, header, "a,1,b,2,7,8,USD", "a,1,b,2,5,4,GBP");
  }

  @Test
  void aPlainCurrencyMayNotBeThatOfAChosenAmount() throws IOException {
    InputOptions original = credits(null, Map.of(Column.AMOUNT, "original_amount"));
    String header = HEADER + ",currency,original_amount,original_currency";
    assertRefused("any of", original, header, "a,1,b,2,7,EUR,8,USD");
  }

  @Test
  void aFlagMayMarkCredits() throws IOException {
    Path file = write(HEADER + ",is_credit", "a,1,b,2,5,false", "a,1,b,2,7,TRUE");
    assertEquals(
        List.of(new Transfer(0, "1", 1, "2", "5"), new Transfer(1, "2", 0, "1", "7")),
        read(file, credits(Credits.INCOMING, Map.of())));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          12,50 kr    | 12.50    | KR
          1 250 kr.   | 1250     | KR
          Rs.12.50    | 12.50    | RS
          12,50 zł    | 12.50    | PLN
          -12,50 Kč   | -12.50   | CZK
          EUR.50      | 0.50     | EUR
          $(1,234.50) | -1234.50 | $
          (12,50) €   | -12.50   | EUR
          $ -         | 0        | $
          """)
  void readsSignsOfLettersAndTheFormatForAccounts(String written, String amount, String currency)
      throws IOException {
    assertEquals(List.of(amount), amounts(NONE, HEADER.replace(',', ';'), "a;1;b;2;" + written));
    assertEquals(currency, open(path(), NONE).read(_ -> {}).currency());
  }

  @ParameterizedTest
  @ValueSource(strings = {"12 Cr", "12 k", "5 mio", "3 pen", "-", "$(5", "($(5))", "-$(5)", "5)"})
  void otherWordsAndBracketsMakeNoAmount(String written) throws IOException {
    assertRefused("not a number", NONE, HEADER, "a,1,b,2," + written);
  }

  @Test
  void theAmountsHeadingMayNameTheCurrency() throws IOException {
    String euros = HEADER + " (€)";
    assertEquals("EUR", open(write(euros, "a,1,b,2,5"), NONE).read(_ -> {}).currency());
    assertRefused("a column says", NONE, euros, "a,1,b,2,5 JPY");
    assertRefused("second header", NONE, euros, "a,1,b,2,5", HEADER + " (¥)", "a,1,b,2,5");
    InputOptions renamed = credits(null, Map.of(Column.AMOUNT, "all_amount_usd"));
    Path file = write(HEADER.replace("amount", "all_amount_usd"), "a,1,b,2,5");
    assertEquals("USD", open(file, renamed).read(_ -> {}).currency());
  }

  @Test
  void anEncodingIsNotAppliedToAFileThatHasAnother() throws IOException {
    Charset windows = Charset.forName("windows-1252");
    var told = declaring("'encoding': 'windows-1252'");
    assertRefused("without --encoding", told, HEADER, "a,müller,b,2,5");
    Files.writeString(path(), HEADER + "\na,müller,b,2,5\n", windows);
    assertEquals("müller", read(path(), told).getFirst().fromAccount());
    assertEquals(
        "müller", read(write("\uFEFF" + HEADER, "a,müller,b,2,5"), told).getFirst().fromAccount());
  }

  @ParameterizedTest
  @ValueSource(strings = {"A", "a.", "ａ"})
  void anotherSpellingOfABankIsNoNewBank(String name) throws IOException {
    Path file = write(HEADER, "a,1,b,2,5", name + ",1,b,2,5");
    Failure refusal = assertThrows(Failure.class, () -> TransferInput.open(file, NONE));
    assertTrue(String.valueOf(refusal.getMessage()).contains("may be one"), refusal.getMessage());
  }

  private static InputOptions skipping(Skip... kinds) {
    return declaring("'skip': " + Arrays.stream(kinds).map(kind -> "'" + kind + "'").toList());
  }

  private static InputOptions credits(@Nullable Credits credits, Map<Column, String> columns) {
    String names =
        columns.entrySet().stream()
            .map(column -> "'%s': '%s'".formatted(column.getKey(), column.getValue()))
            .collect(Collectors.joining(","));
    return declaring(
        "'columns': {%s}%s"
            .formatted(names, credits == null ? "" : ", 'credits': '" + credits + "'"));
  }

  private Path path() {
    return folder.resolve("all.csv");
  }

  private Path write(String... lines) throws IOException {
    return Files.writeString(path(), String.join("\n", lines) + "\n");
  }

  private static InputFile open(Path file, InputOptions options) {
    return TransferInput.open(file, options, BANKS).files().getFirst();
  }

  private static List<Transfer> read(Path file, InputOptions options) {
    List<Transfer> transfers = new ArrayList<>();
    open(file, options).read(transfers::add);
    return transfers;
  }

  private List<String> amounts(InputOptions options, String... lines) throws IOException {
    return read(write(lines), options).stream().map(Transfer::amount).toList();
  }

  private void assertRefused(String cause, InputOptions options, String... lines)
      throws IOException {
    Path file = write(lines);
    Failure refusal =
        assertThrows(
            Failure.class, () -> open(file, options).read(_ -> {}).requireSomethingToReverse());
    assertTrue(String.valueOf(refusal.getMessage()).contains(cause), refusal.getMessage());
  }
}
