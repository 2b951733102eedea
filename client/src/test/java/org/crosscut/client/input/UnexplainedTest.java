package org.crosscut.client.input;

import static org.crosscut.client.input.Options.declaring;
import static org.crosscut.client.input.Reading.assertRefused;
import static org.crosscut.client.input.Reading.rows;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Values that change what a row means, where no declaration speaks of them. */
class UnexplainedTest {
  @TempDir Path folder;

  private Path file(String columns, String... rows) throws IOException {
    String text = PlainLines.HEADER + columns + "\n" + String.join("\n", rows) + "\n";
    return Reading.write(folder.resolve("a.csv"), text);
  }

  private static InputFile open(Path file) {
    return TransferInput.open(file, InputOptions.DEFAULT, Reading.BANKS).files().getFirst();
  }

  @Test
  void anAccountOfZerosIsAPlaceholder() throws IOException {
    Path file = file("", "a,5200310400,b,0000123456,1", "a,5200310400,a,0000000000,2");
    assertRefused(file, InputOptions.DEFAULT, "line 3");
    assertRefused(file, InputOptions.DEFAULT, "--skip placeholders");
    assertNull(open(file).readIfPlain((_, _, _, _, _, _) -> {}));
    assertEquals(1, rows(file, declaring("'skip': ['placeholders']")).size());
    assertEquals(2, rows(file, declaring("'literal_ids': true")).size());
  }

  @Test
  void unlessAccountsAreNumberedFromZero() throws IOException {
    Path file = file("", "a,00000000,b,00004410,1", "a,00000071,b,0,2", "a,x,b,000,3");
    assertEquals(3, rows(file, InputOptions.DEFAULT).size());
    assertNotNull(open(file).readIfPlain((_, _, _, _, _, _) -> {}));
  }

  @ParameterizedTest
  @CsvSource({"send,receive", "Paid out,Paid in", "debited,credited", "Ausgang,Eingang"})
  void aReceiptIsNoticedInAnyTense(String out, String in) throws IOException {
    Path file = file(",Type", "a,x,b,y,1," + out, "a,x,b,z,2," + in);
    assertRefused(file, InputOptions.DEFAULT, "direction=Type");
    assertEquals(
        List.of("a/x>b/y 1", "~b/z>a/x 2"),
        rows(file, declaring("'columns': {'direction': 'Type'}, 'credits': 'incoming'")));
  }

  @ParameterizedTest
  @CsvSource({"Info,booked,pending", "Info,Umsatz gebucht,Umsatz vorgemerkt", "Result,,DECLINED"})
  void aStatusIsNoticedUnderAnyHeading(String heading, String paid, String unpaid)
      throws IOException {
    String booked = paid == null ? "" : paid;
    Path file = file("," + heading, "a,x,b,y,1," + booked, "a,x,b,z,2," + unpaid);
    assertRefused(file, InputOptions.DEFAULT, "status=" + heading);
    String named = "'columns': {'status': '%s'}, 'statuses': {'%s': 'payment', '%s': 'none'}";
    assertEquals(
        List.of("a/x>b/y 1"), rows(file, declaring(named.formatted(heading, booked, unpaid))));
    assertEquals(2, rows(file, declaring("'columns': {'status': ''}")).size());
  }

  @ParameterizedTest
  @CsvSource({
    "memo,rent,order cancelled",
    "kyc_check,complete,pending",
    "stage,draft,pending",
    "description,Rent paid,Order cancelled",
    "beneficiary,The Void,The Void",
    "dispute,'',pending",
    "email_notification,sent,failed"
  })
  void aWordAmongOthersIsNone(String heading, String one, String other) throws IOException {
    Path file = file("," + heading, "a,x,b,y,1," + one, "a,x,b,z,2," + other);
    assertEquals(2, rows(file, InputOptions.DEFAULT).size());
  }
}
