package org.crosscut.client.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.crosscut.client.Failure;
import org.crosscut.client.input.InputOptions;
import org.crosscut.client.input.Options;
import org.crosscut.client.input.TransferInput;
import org.crosscut.ledger.rows.Profile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a file leaves open is refused, and is read as meant once the advice is followed. */
class DeclaredMeaningTest extends Loading {
  private static final String OURS = "NL91ABNA0417164300";
  private static final String THEIRS = "DE89370400440532013000";

  @ParameterizedTest
  @CsvSource({"--minus reversal, 100, 90", "--minus out, 100, 108"})
  void oneMinusWithNothingToReverseIsEnough(String advice, int transfers, String amount) {
    follow(file("", rows(0, 99) + "a,x,b,y,-9"), advice);
    assertSaved(transfers, amount);
  }

  @Test
  void inAStatementTheRowsWithNoMinusCameIn() {
    Path statement = file("", "a,1,b,2,-9", "a,1,b,3,40");
    assertRefused(statement, "--bank a", "--minus debit");
    assertEquals(1, load(statement, "--bank a --minus debit").mirrored());
    assertSaved(1, "9");
  }

  @Test
  void aReversalNeedsNoWordIfItsPaymentIsInTheFileOrAtTheBank() {
    load(file("", "a,1,b,2,-4", "a,1,b,2,9", "a,1,b,3,5"));
    Path later = file("", "a,1,b,3,-5");
    load(later);
    load(later);
    assertSaved(4, "5");
    assertRefused(file("", "a,1,b,2,-1", "b,2,a,1,-1"), "", "line 3", "no payment");
  }

  @Test
  void aDateWithTwoReadingsNeedsItsForm() {
    follow(file(",booking_date", "a,1,b,2,1,02/03/2027"), "--date-format dd/MM/yyyy");
    load(file(",booked_at", "a,1,b,2,1,2027-03-03T00:30:00+01:00"));
    load(file(",booking_date", "a,1,b,2,1,2.3.2027"));
    assertSaved(1);
  }

  @ParameterizedTest
  @CsvSource({"--statuses HELD=payment, 2", "--statuses HELD=none, 1", "--columns status=, 3"})
  void anUnknownStatusIsDeclared(String advice, int transfers) {
    follow(file(",status", "a,1,b,2,1,Paid", "a,1,b,3,1,HELD", "a,1,b,4,1,Failed"), advice);
    assertSaved(transfers);
  }

  @Test
  void paymentsWithNonMembersAreKeptApart() {
    Path file = file("", "a,1,b,2,1", "a,1,x,9,5", "a,1,y,9,5", "y,9,b,2,7");
    assertRefused(file, "", "--outsiders");
    assertEquals(2 + 3, load(file, "--outsiders").added());
    assertEquals(0, load(file, "--skip outsiders").added());
    assertSaved(1);
  }

  @Test
  void anIbanWithNoBankIsNotTakenToBeOurOwn() throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("export.csv"),
            "from_account,to_account,amount\n" + OURS + "," + THEIRS + ",1\n");
    assertRefused(file, "--bank a", "--iban-banks NLABNA=MEMBER");
    assertRefused(file, "--bank a --iban-banks NLABNA=a", "\"DE37040044\" is not a member");
    load(file, "--iban-banks NLABNA=a,DE37040044=b");
    assertSaved(1);
  }

  @Test
  void aBatchIsReadByTheSameDeclarations() {
    String profile =
        """
        {"columns": {"from_account": "Konto", "amount": "Betrag", "from_bank": "", "to_bank": ""},
         "iban_banks": {"DE37040044": "b"}, "decimal": "comma", "minus": "debit"}
        """;
    String rows = "1,%s,-1.234\n1,%1$s,\"-0,50\"\n1,%1$s,7\n".formatted(THEIRS);
    assertEquals(
        1,
        banks
            .post(0, "key", "Konto,to_account,Betrag\n" + rows, Map.of("Profile", profile))
            .mirrored());
    assertSaved(2, "1234.5");
  }

  @Test
  void aBicStandsForItsBranchesOnlyIfThatIsDeclared() {
    Path file = file("", "AAAANL2A,1,BBBBDEFF500,2,1");
    assertRefused(file, "--bank-names AAAANL2A=a,BBBBDEFF=b", "BBBBDEFF*");
    load(file, "--bank-names AAAANL2A=a,BBBBDEFF*=b");
    assertSaved(1);
  }

  @Test
  void aCreditIsLeftOutOnlyWhereItsDebitIsThereToo() {
    Path file = file(",dc", "a,1,a,2,5,D", "a,2,a,1,5,C", "a,2,a,7,3,C");
    assertRefused(file, "", "--credits incoming");
    assertRefused(file, "--credits incoming", "line 3", "--skip legs");
    load(file, "--credits incoming --skip legs");
    assertSaved(2, "8");
  }

  @Test
  void aFoldersPartsAreNoBanks() throws IOException {
    Path parts = Files.createDirectory(folder.resolve("parts"));
    for (String name : new String[] {"one.csv", "two.csv"}) {
      Files.writeString(parts.resolve(name), "from_account,to_account,amount\n1,2,3\n");
    }
    var refusal =
        assertThrows(Failure.class, () -> TransferInput.open(parts, InputOptions.DEFAULT));
    assertTrue(String.valueOf(refusal.getMessage()).contains("--columns from_bank=,to_bank="));
    var told = Options.declaring("'columns': {'from_bank': '', 'to_bank': ''}");
    assertEquals(2, TransferInput.open(parts, told).banks().size());
    assertEquals(
        List.of("one"), TransferInput.open(parts.resolve("one.csv"), InputOptions.DEFAULT).banks());
  }

  @Test
  void aDraftAsksAboutAllThatIsOpenAndIsTakenOnlyOnceAnswered() {
    Path file =
        file(",Ref,Datum,status", "a,1,b,2,-5,R1,2027-03-01,HELD", "a,1,b,2,-6,R2,2027-03-01,Paid");
    String draft = TransferInput.draft(file, InputOptions.DEFAULT, LocalBanks.NAMES);
    assertThrows(IllegalArgumentException.class, () -> Profile.parse(draft));
    Profile answered =
        Profile.parse(
            draft
                .replace("? Ref, or empty for none", "Ref")
                .replace("? Datum, or empty for none", "Datum")
                .replace("? payment or none", "none")
                .replace("? reversal, out or debit", "out"));
    banks.ingest(file, InputOptions.of(answered), "", Doubts.REFUSE, "core", _ -> {});
    assertSaved(1, "6");
  }
}
