package org.crosscut.client.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.client.input.Options.atRates;
import static org.crosscut.client.input.Options.declaring;
import static org.crosscut.client.input.Options.ownedBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import blue.strategic.parquet.ParquetWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.apache.parquet.schema.MessageTypeParser;
import org.crosscut.client.Failure;
import org.crosscut.ledger.rows.Profile.Credits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class TransferInputTest {
  private static final List<String> BANKS = List.of("a", "b");
  private static final String HEADER = "from_bank,from_account,to_bank,to_account,amount\n";
  private static final String CLEAN = HEADER + "a,007,b,Zoë,1234.5\nb,x,a,007,-2\n";
  private static final List<Transfer> EXPECTED =
      List.of(new Transfer(0, "007", 1, "Zoë", "1234.5"), new Transfer(1, "x", 0, "007", "-2"));

  @TempDir Path folder;

  static Stream<String> savedOtherWays() {
    return Stream.of(
        CLEAN,
        "\uFEFF" + CLEAN.replace("\n", "\r\n"),
        CLEAN.replace('\n', '\r'),
        CLEAN.replace(',', '\t'),
        CLEAN.replace(',', '|'),
        "sep=;\n" + CLEAN.replace(',', ';').replace("1234.5", "1.234,5"),
        CLEAN.replaceAll("([^,\n]+)", "\"$1\""),
        CLEAN.replaceAll("([^,\n]+)", " \"$1\" "),
        CLEAN.replaceAll("([^,\n]+)", "\"$1\"  "),
        CLEAN.replaceAll("([^,\n]+)", "\"$1\" ").replace(",", "\t\t"),
        CLEAN.replace(",", " , "),
        "Transfers, amount in EUR\nMarch; 2026\n\n" + CLEAN.replace("\n", "\n,,,,\n\n"),
        CLEAN.replace("\nb,", "\n" + HEADER + "b,"),
        "\uFEFF" + CLEAN.replace("\nb,", "\n\uFEFF" + HEADER + "b,"),
        CLEAN.replace("\nb,", "\n\uFEFF\"From Bank\"" + HEADER.substring(9) + "b,"),
        "Payments\n" + CLEAN.replace("\nb,", "\nPayments\n" + HEADER + "b,"),
        CLEAN.strip(),
        CLEAN.replace("007", "\"=\"\"007\"\"\"").replace("-2", "(2)"),
        """
        Amount,Note,To Account,TO_BANK,fromAccount,From-Bank
        "1,234.5","two
        lines",Zoë,b,007,a
        2-,,007,a,x,b
        """);
  }

  @ParameterizedTest
  @MethodSource("savedOtherWays")
  void readsTheSameTransfersHoweverTheyWereSaved(String text) throws IOException {
    assertEquals(EXPECTED, read(write(text), InputOptions.DEFAULT));
  }

  @Test
  void readsGzipAndUtf16() throws IOException {
    Path packed = folder.resolve("all.csv.gz");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(packed))) {
      out.write(("\uFEFF" + CLEAN).getBytes(UTF_16LE));
    }
    assertEquals(EXPECTED, read(packed, InputOptions.DEFAULT));

    byte[] whole = Files.readAllBytes(packed);
    Files.write(packed, Arrays.copyOf(whole, whole.length - 6));
    assertRefused(packed, InputOptions.DEFAULT, "ends too early");
  }

  @Test
  void readsParquetAndScalesItsDecimals() throws IOException {
    Path file = folder.resolve("all.parquet");
    var schema =
        MessageTypeParser.parseMessageType(
            """
            message row {
              required int64 amount (DECIMAL(12,1));
              required binary from_bank (STRING); required binary from_account (STRING);
              required binary to_bank (STRING); required binary to_account (STRING);
              optional double unused;
            }\
            """);
    try (ParquetWriter<Transfer> writer =
        ParquetWriter.writeFile(
            schema,
            file.toFile(),
            (row, out) -> {
              out.write("amount", 12345L);
              out.write("from_bank", "a");
              out.write("from_account", row.fromAccount());
              out.write("to_bank", "b");
              out.write("to_account", row.toAccount());
            })) {
      writer.write(EXPECTED.getFirst());
    }
    assertEquals(EXPECTED.subList(0, 1), read(file, InputOptions.DEFAULT));

    Files.writeString(file, CLEAN);
    assertRefused(file, InputOptions.DEFAULT, "not a whole Parquet file");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a,1,b,2,"1,234"       | --decimal point
          a,1,b,2,1,234.50      | 6 fields
          a,1,b,2,n/a           | not a number
          a,1,b,2,1e40          | digits before the point
          a,1,c,2,5             | --outsiders
          a,1,b,,5              | to_account is empty
          Total,,,,5            | --skip incomplete
          a,1.23457E+11,b,2,5   | --literal-ids
          a,"1,b,2,5            | quotes
          """)
  void namesTheLineAndTheCause(String row, String cause) throws IOException {
    assertRefused(write(CLEAN + row + "\n"), InputOptions.DEFAULT, "line 4", cause);
  }

  @Test
  void refusesAnIdThatIsTooLongForABank() throws IOException {
    Path file = write(CLEAN + "a," + "9".repeat(200) + ",b,2,5");
    assertRefused(file, InputOptions.DEFAULT, "line 4", "longer than");
  }

  @Test
  void asksForTheEncodingInsteadOfMergingIds() throws IOException {
    Path file = Files.write(folder.resolve("all.csv"), CLEAN.getBytes(ISO_8859_1));
    assertRefused(file, InputOptions.DEFAULT, "line 2", "--encoding");
    var latin = declaring("'encoding': 'ISO-8859-1'");
    assertEquals(EXPECTED, read(file, latin));
  }

  @Test
  void convertsCurrenciesExactlyAndOnlyByGivenRates() throws IOException {
    Path file = write(HEADER.strip() + ",Currency\na,1,b,2,10,EUR\na,1,b,2,0.1,USD\n");
    assertRefused(file, InputOptions.DEFAULT, "line 3", "--rates");
    assertRefused(file, atRates(Map.of("EUR", BigDecimal.ONE)), "line 3", "no rate for \"USD\"");
    var both = atRates(Map.of("eur", BigDecimal.ONE, "usd", new BigDecimal("0.92")));
    assertEquals(List.of("10", "0.092"), read(file, both).stream().map(Transfer::amount).toList());
  }

  @Test
  void refusesFilesThatDifferInCurrency() throws IOException {
    Files.writeString(folder.resolve("a.csv"), HEADER + "a,1,a,2,€5\n");
    Files.writeString(folder.resolve("b.csv"), HEADER + "b,1,b,2,$5\n");
    TransferInput input = TransferInput.open(folder, InputOptions.DEFAULT);
    var summaries = input.files().stream().map(file -> file.read(_ -> {})).toList();
    assertThrows(Failure.class, () -> input.requireOneCurrency(summaries));
  }

  @Test
  void fillsInTheOwnBankOnlyOnceNoColumnCouldBeIt() throws IOException {
    Path file =
        write("\"account_id\";\"bank_to\";\"account_to\";\"amount\"\n1;\"b\";\"08\";24.00\n");
    String accounts = "'columns': {'from_account': 'account_id', 'to_account': 'account_to'}";
    assertRefused(file, ownedBy("a", accounts), "to_bank=NAME");

    String all = accounts.replace("}", ", 'to_bank': 'bank_to'}");
    assertRefused(file, declaring(all), "--bank NAME");
    assertEquals(List.of(new Transfer(0, "1", 1, "08", "24.00")), read(file, ownedBy("a", all)));
  }

  @Test
  void countsWhatItIsToldToSkip() throws IOException {
    Path file = write(CLEAN + "a,1,c,2,5\nc,1,d,2,5\nTotal,,,,9\n");
    var options = declaring("'skip': ['outsiders', 'incomplete']");
    var summary = TransferInput.open(file, options, BANKS).files().getFirst().read(_ -> {});
    assertEquals(3, summary.rows());
    assertEquals(Map.of("no member at either end", 1L, "incomplete", 1L), summary.skipped());
  }

  @Test
  void takesAFileNamedAfterAMemberAsThatMembersOwn() throws IOException {
    Path file = Files.writeString(folder.resolve("b.csv"), CLEAN);
    InputFile own = TransferInput.open(file, InputOptions.DEFAULT, BANKS).files().getFirst();
    assertEquals(List.of(false, true), EXPECTED.stream().map(own::owns).toList());
    assertEquals(
        List.of(true, false),
        EXPECTED.stream().map(row -> own.mirrors(row.fromBank(), row.toBank())).toList());

    Files.writeString(file, CLEAN + "a,1,a,2,5\n");
    assertRefused(file, InputOptions.DEFAULT, "line 4", "b's own file");
  }

  @Test
  void findsTheBanksOfOneFileAndOfAFolder() throws IOException {
    assertEquals(BANKS, TransferInput.open(write(CLEAN), InputOptions.DEFAULT).banks());
    Files.writeString(folder.resolve("README.md"), "not a bank");
    assertEquals(List.of("all"), TransferInput.open(folder, InputOptions.DEFAULT).banks());
    Files.writeString(folder.resolve("all.tsv"), CLEAN);
    assertThrows(Failure.class, () -> TransferInput.open(folder, InputOptions.DEFAULT));
  }

  @Test
  void refusesAGzipFileWhoseLastMemberIsCutAnywhere() throws IOException {
    ByteArrayOutputStream members = new ByteArrayOutputStream();
    int firstEnd = 0;
    for (String part : List.of(HEADER, CLEAN.substring(HEADER.length()))) {
      firstEnd = members.size();
      try (OutputStream out = new GZIPOutputStream(members)) {
        out.write(part.getBytes(UTF_8));
      }
    }
    Path file = Files.write(folder.resolve("all.csv.gz"), members.toByteArray());
    assertEquals(EXPECTED, read(file, InputOptions.DEFAULT));
    for (int length = firstEnd + 1; length < members.size(); length++) {
      Files.write(file, Arrays.copyOf(members.toByteArray(), length));
      assertRefused(file, InputOptions.DEFAULT, "cannot read");
    }
  }

  @Test
  void takesNoTransferForATitle() throws IOException {
    String wider = HEADER.strip() + ",currency\na,1,b,2,3,EUR\n";
    assertRefused(write(CLEAN + wider), InputOptions.DEFAULT, "line 4", "second header");
    assertRefused(write("a,1,b,2,3\n" + CLEAN), InputOptions.DEFAULT, "line 1", "header is below");
  }

  @ParameterizedTest
  @CsvSource({"b.txt", "B.xlsx", "b.csv.zip", "export_b_2026.dat"})
  void passesOverNothingThatIsNamedAfterAMember(String name) throws IOException {
    Files.writeString(folder.resolve("a.csv"), CLEAN);
    Files.writeString(folder.resolve("a.csv.sha256"), "");
    Files.writeString(folder.resolve("about.txt"), "");
    assertEquals(EXPECTED, read(folder, InputOptions.DEFAULT));
    Files.writeString(folder.resolve(name), CLEAN);
    assertRefused(folder, InputOptions.DEFAULT, name, "named after b");
  }

  @Test
  void readsACreditAsItIsTold() throws IOException {
    Path file = write(HEADER.strip() + ",Debit/Credit\na,1,b,2,5,D\na,1,b,3,4,C\n");
    assertRefused(file, InputOptions.DEFAULT, "line 3", "--credits");
    Map<Credits, Transfer> meanings =
        Map.of(
            Credits.INCOMING, new Transfer(1, "3", 0, "1", "4"),
            Credits.REVERSALS, new Transfer(0, "1", 1, "3", "-4"),
            Credits.PAYMENTS, new Transfer(0, "1", 1, "3", "4"));
    Transfer debit = new Transfer(0, "1", 1, "2", "5");
    meanings.forEach((credits, credit) -> {
      var told = declaring("'credits': '" + credits + "'");
      assertEquals(List.of(debit, credit), read(file, told));
    });
    assertEquals(List.of(debit), read(file, declaring("'skip': ['credits']")));
  }

  @Test
  void takesOrSkipsAPlaceholderOnlyWhenTold() throws IOException {
    Path file = write(CLEAN + "a,1,b,N/A,5\n");
    assertRefused(file, InputOptions.DEFAULT, "line 4", "--skip placeholders", "--literal-ids");
    assertEquals(EXPECTED, read(file, declaring("'skip': ['placeholders']")));
    var literal = declaring("'literal_ids': true");
    assertEquals("N/A", read(file, literal).getLast().toAccount());
  }

  @Test
  void givesAnIbanItsOneSpelling() throws IOException {
    Path file = write(HEADER + "a,1,b,gb82 west 1234 5698 7654 32,5\n");
    assertEquals("GB82WEST12345698765432", read(file, InputOptions.DEFAULT).getFirst().toAccount());
  }

  private Path write(String text) throws IOException {
    return Files.writeString(folder.resolve("all.csv"), text);
  }

  private static List<Transfer> read(Path file, InputOptions options) {
    List<Transfer> transfers = new ArrayList<>();
    TransferInput.open(file, options, BANKS).files().getFirst().read(transfers::add);
    return transfers;
  }

  private static void assertRefused(Path file, InputOptions options, String... parts) {
    String message =
        String.valueOf(assertThrows(Failure.class, () -> read(file, options)).getMessage());
    for (String part : parts) {
      assertTrue(message.contains(part), message);
    }
  }
}
