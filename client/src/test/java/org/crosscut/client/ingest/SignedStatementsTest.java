package org.crosscut.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.crosscut.client.Failure;
import org.crosscut.client.input.Column;
import org.crosscut.client.input.InputOptions;
import org.crosscut.client.input.PlainLines;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A minus that means money out, and one that reverses a payment, where no column tells. */
class SignedStatementsTest extends SmallLoads {
  private static final String ADVICE = "--columns direction=.";

  SignedStatementsTest(@TempDir Path folder) {
    super(folder);
  }

  /** Each is of a pair of its own. */
  private static String payments(int from, int to, String more) {
    StringBuilder text = new StringBuilder();
    for (int row = from; row < to; row++) {
      text.append("a,payer%d,a,payee,%1$d.5%s\n".formatted(row, more));
    }
    return text.toString();
  }

  private static String negated(String rows) {
    return rows.replace("payee,", "payee,-");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "5; 0; ''; ''",
        "80; 20; ,day; ,2027-01-04",
        "30; 70; ''; ''",
        "30000; 30000; ''; ''"
      })
  void aStatementWhoseMinusMeansMoneyOutIsRefused(int out, int in, String columns, String more)
      throws IOException {
    load(write("1.csv", columns, payments(100_000, 100_020, more)));
    Path file =
        write("2.csv", columns, negated(payments(0, out, more)) + payments(out, out + in, more));
    refuseEvenIfResumed(file, ADVICE);
    assertThrows(Failure.class, () -> addAsNew(file));
    var asWritten =
        new InputOptions(
            Map.of(Column.DIRECTION, ""),
            null,
            Map.of(),
            null,
            Map.of(),
            Set.of(),
            UTF_8,
            false,
            null);
    banks.ingest(file, asWritten, "", Doubts.REFUSE);
    load(file);
    assertSaved(20 + out + in);
  }

  @Test
  void anotherFilesCreditsExplainNoMinus() throws IOException {
    Path own = write("a.csv", "", negated(payments(0, 20, "")));
    Path input = Files.createDirectory(own.resolveSibling("input"));
    Files.move(own, input.resolve("a.csv"));
    Files.move(write("b.csv", ",dc", "b,1,b,2,5,D\nb,1,a,3,7,C\n"), input.resolve("b.csv"));
    var incoming =
        new InputOptions(
            Map.of(),
            null,
            Map.of(),
            null,
            Map.of(),
            Set.of(),
            UTF_8,
            false,
            InputOptions.Credits.INCOMING);
    assertThrows(Failure.class, () -> banks.ingest(input, incoming, "", Doubts.REFUSE));
    assertSaved(0);
  }

  @Test
  void incomingRowsOfOtherPayersHideNoMinus() throws IOException {
    String incoming = payments(0, 500, "").replace("a,payer", "b,payer");
    refuseEvenIfResumed(write("a.csv", "", incoming + negated(payments(0, 20, ""))), ADVICE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileOfRefundsLoadsHoweverThePaymentsCame(boolean posted) throws IOException {
    String paid = payments(0, 15_000, "").replace(",a,payee", ",b,payee");
    if (posted) {
      banks.post(0, "feed", PlainLines.HEADER + "\n" + paid, null);
    } else {
      load(write("1.csv", "", paid));
    }
    load(write("2.csv", "", negated(paid).replace(".5\n", ".25\n")));
    assertEquals(15_000 * 0.25, banks.ownedAmount(0).doubleValue());
  }

  @Test
  void reversalsMayStandBeforeTheirPaymentsAndSomeMayHaveNone() throws IOException {
    load(write("1.csv", "", negated(payments(0, 120, "")) + payments(0, 100, "")));
    load(write("2.csv", "", negated(payments(200, 204, ""))));
    assertSaved(224);
  }

  @Test
  @KnownBug("a minus that means money out is a reversal where few rows have one")
  void aStatementWithLittleMoneyOutIsRefused() throws IOException {
    Path file = write("1.csv", "", negated(payments(0, 10, "")) + payments(10, 100, ""));
    assertThrows(Failure.class, () -> load(file));
  }

  @Test
  @KnownBug("credits under marks and a name that are both unknown pass for payments")
  void creditsInAnUnknownLanguageAreRefused() throws IOException {
    Path file = write("1.csv", ",suunta", payments(0, 10, ",otto") + payments(10, 20, ",pano"));
    assertThrows(Failure.class, () -> load(file));
  }

  @Test
  @KnownBug("two legs in two files count twice under different references")
  void theLegsOfTwoStatementsCountOnce() throws IOException {
    load(write("1.csv", ",day,ref", rows(0, 20, row -> ",2027-01-04,D" + row)));
    String others = rows(100, 160, row -> ",2027-01-04,D" + row);
    Path next = write("2.csv", ",day,ref", rows(0, 6, row -> ",2027-01-04,C" + row) + others);
    assertThrows(Failure.class, () -> load(next));
  }

  @Test
  @KnownBug("a minus that means money out is a reversal in a batch")
  void aPostedStatementIsRefused() {
    String batch = PlainLines.HEADER + "\n" + negated(payments(0, 20, ""));
    assertThrows(RuntimeException.class, () -> banks.post(0, "feed", batch, null));
  }
}
