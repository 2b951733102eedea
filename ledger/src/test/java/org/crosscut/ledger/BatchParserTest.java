package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.ledger.Replica.HEADER;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.math.BigDecimal;
import java.util.Optional;
import java.util.stream.Stream;
import org.crosscut.base.codec.ByteReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class BatchParserTest {
  private static final Members MEMBERS = new Members(Replica.BANKS, 0);

  private static Batch parse(String csv) {
    return parse(csv.getBytes(UTF_8), Terms.NONE);
  }

  private static Batch parse(byte[] csv, Terms terms) {
    return BatchParser.parse(MEMBERS, true, "key", csv, terms, Sources.Stored.NONE, null).batch();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\uFEFF" + HEADER + "a,007,b,Zoë,1.50\nc,x,a,y,2",
        "\uFEFF\"from_bank\",from_account,to_bank,to_account,amount\r\na,007,b,Zoë,1.50\r\nc,x,a,y,2\r\n",
        "\n" + HEADER + "\n\"a\",\"007\",b,\"Zoë\",\" 1.50\"\n,,,,\n  \nc,x,a,y,+2,\n\n",
        "Amount,note, TO_BANK,To_Account,from_bank,from_account,more\n1.50,\"two\nlines, quoted\",b,Zoë,a,007,\n2,,a,y,c,x\n"
      })
  void untidyCsvGivesTheSameRows(String csv) {
    Batch clean = parse(HEADER + "a,007,b,Zoë,1.50\nc,x,a,y,2\n");
    assertArrayEquals(clean.rows(), parse(csv).rows());
    assertEquals(2, clean.count());
  }

  static Stream<Arguments> badRows() {
    return Stream.of(
        arguments("b,x,c,y,1", "neither end"),
        arguments("a,x,z,y,1", "to_bank \"z\" is not one of the member banks"),
        arguments("A,x,a,y,1", "from_bank \"A\""),
        arguments("a,,a,y,1", "from_account is empty"),
        arguments("a,x,a," + "y".repeat(129) + ",1", "to_account is longer than 128 bytes"),
        arguments("a,x,a," + "é".repeat(65) + ",1", "to_account is longer than 128 bytes"),
        arguments("a,x,a,y", "4 fields"),
        arguments("a,x,a,y,1,234.50", "6 fields"),
        arguments("a,x,a,y,\"1,234\"", "not a number"),
        arguments("a,x,a,y,", "not a number"),
        arguments("a,x,a,y,-", "not a number"),
        arguments("a,x,a,y,NaN", "not a number"),
        arguments("a,x,a,y,1.2.3", "not a number"),
        arguments("a,x,a,y,1e999999999", "not a number"),
        arguments("a,x,a,y,1e30", "30 digits before the point"),
        arguments("a,x,a,y,1e-35", "34 decimal places"),
        arguments("a,x,a,y," + "1".repeat(81), "longer than 80"),
        arguments("a,x,a,y,1," + " ".repeat(70_000), "longer than 65536"),
        arguments("a,\"x,a,y,1", "not closed"),
        arguments("a,\"x\"z,a,y,1", "follows its closing quote"));
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource("badRows")
  void aBadRowIsNamedByLineAndCause(String row, String cause) {
    String csv = HEADER + "a,\"two\nlines\",a,y,1\n\n" + row + "\na,x,a,y,1\n";
    BadBatch bad = assertThrows(BadBatch.class, () -> parse(csv));
    String message = String.valueOf(bad.getMessage());
    assertEquals(5, bad.line());
    assertTrue(message.startsWith("line 5: ") && message.contains(cause), message);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "a,x,a,y,1\n", "from_bank,from_account,to_bank,to_account,amount,Amount\n"})
  void aBadHeaderIsRefused(String csv) {
    assertEquals(1, assertThrows(BadBatch.class, () -> parse(csv)).line());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",note"})
  void rowsThatHaveLostTheirLineEndsAreNoEmptyBatch(String column) {
    String header = HEADER.strip() + column;
    assertEquals(0, parse(header).count());
    BadBatch bad = assertThrows(BadBatch.class, () -> parse(header + "a,x,b,y,5,rent"));
    assertTrue(String.valueOf(bad.getMessage()).contains("--data-binary"), bad.getMessage());
  }

  @Test
  void aBatchOnOneLineIsRefusedThoughThatLineEnds() {
    String line = HEADER.strip() + ",memo a,x,b,y,5,rent a,x,b,z,6,rent";
    assertThrows(BadBatch.class, () -> parse(line + "\n"));
    assertThrows(BadBatch.class, () -> parse(line + "\r\n\r\n"));
  }

  @Test
  void theCurrencyThatASenderNamesMustBeOne() {
    byte[] csv = (HEADER + "a,x,a,y,1\n").getBytes(UTF_8);
    Terms terms = Replica.terms("Currency", "NL91ABNA0417164300");
    assertThrows(BadBatch.class, () -> parse(csv, terms));
  }

  @Test
  void textThatIsNotUtf8IsRefused() {
    byte[] csv = (HEADER + "a,x,a,y,1\na,Zoë,a,y,1\n").getBytes(ISO_8859_1);
    assertEquals(3, assertThrows(BadBatch.class, () -> parse(csv, Terms.NONE)).line());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-0.01",
        ".5",
        "5.",
        "0e99",
        "1E-34",
        "9.9e29",
        "1.2345678901234567e-18",
        "999999999999999999",
        "9223372036854775808",
        "-9223372036854775808",
        "1.0000000000000000000000000000000000000000"
      })
  void amountsAreReadExactly(String amount) {
    assertEquals(Optional.empty(), Intake.amountProblem(amount));
    byte[] rows = parse(HEADER + "a,x,a,y," + amount).rows();
    BigDecimal read = new Transfer().read(rows, new ByteReader(rows), 0).amount.toBigDecimal();
    assertEquals(0, new BigDecimal(amount).compareTo(read));
  }
}
