package org.crosscut.client.input;

import static org.crosscut.client.input.Reading.assertRefused;
import static org.crosscut.client.input.Reading.rows;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import org.crosscut.client.Failure;
import org.crosscut.ledger.rows.Profile;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which bank a name, a BIC or an IBAN stands for. Each file is a's own. */
class BanksTest {
  private static final String FIVE = PlainLines.HEADER;
  private static final String NO_BANKS = "from_account,to_account,amount";
  private static final String OWN = "NL91ABNA0417164300";
  private static final String GERMAN = "DE89370400440532013000";
  private static final String BY_IBAN = "'iban_banks': {'NLABNA': 'a', 'DE37040044': 'b'}";

  @TempDir Path folder;

  private Path file(String... lines) throws IOException {
    return Reading.write(folder.resolve("a.csv"), String.join("\n", lines) + "\n");
  }

  private static InputOptions withOutsiders(String fields) {
    return Options.declaring("'outsiders': true, " + fields);
  }

  @Test
  void aBicIsKnownHoweverItIsSpelled() throws IOException {
    for (String declared : List.of("BBBBDEFF", "BBBBDEFFXXX", "BBBBDEFF*")) {
      for (String written : List.of("BBBBDEFF", "BBBBDEFFXXX", "bbbb de ff")) {
        assertEquals(
            List.of("a/x>b/y 1"),
            rows(
                file(FIVE, "a,x," + written + ",y,1"),
                withOutsiders("'bank_names': {'" + declared + "': 'b'}")));
      }
    }
  }

  @Test
  void aBranchCountsAsItsBankOnlyUnderAStar() throws IOException {
    var branch = file(FIVE, "a,x,BBBBDEFF500,y,1");
    assertEquals(
        List.of("a/x>b/y 1"), rows(branch, withOutsiders("'bank_names': {'BBBBDEFF*': 'b'}")));
    for (String declared : List.of("BBBBDEFF", "BBBBDEFFXXX")) {
      assertRefused(branch, withOutsiders("'bank_names': {'" + declared + "': 'b'}"), "BBBBDEFF*");
    }
  }

  @Test
  void aBankThatMayBeAMemberIsNoOutsiderUntilItIsDeclaredOne() throws IOException {
    assertRefused(file(FIVE, "a,x,B,y,1"), withOutsiders(BY_IBAN), "--bank-names B=outsider");
    assertEquals(
        List.of("~a/x>?/y 1"),
        rows(file(FIVE, "a,x,B,y,1"), withOutsiders("'bank_names': {'B': 'outsider'}")));
    Path head = file(FIVE, "a,x,BBBBDEFF,y,1");
    assertRefused(head, withOutsiders("'bank_names': {'BBBBDEFF500': 'b'}"), "may be b");
    assertRefused(head, withOutsiders("'bank_names': {'BBBBDEFF': 'bee'}"), "not a member");
    assertRefused(
        file(FIVE, "a,x,21000021,y,1"),
        withOutsiders("'bank_names': {'021000021': 'b'}"),
        "may be b");
  }

  @Test
  void aProfileMayGoOnNamingABankThatHasLeft() throws IOException {
    Receivers banks =
        new Receivers() {
          @Override
          public List<String> banks() {
            return Reading.BANKS;
          }

          @Override
          public List<String> formerBanks() {
            return List.of("c");
          }

          @Override
          public Profile storedAnywhere() {
            return withOutsiders("'bank_names': {'AAAANL2A': 'a', 'CCCCFRPP': 'c'}").profile();
          }

          @Override
          public Profile storedFor(InputFile file) {
            return storedAnywhere();
          }
        };
    Path path = Reading.write(folder.resolve("AAAANL2AXXX.csv"), FIVE + "\na,x,CCCCFRPP,y,1\n");
    InputFile file = TransferInput.open(path, InputOptions.DEFAULT, banks).files().getFirst();
    assertEquals(OptionalInt.of(0), file.holder());
    assertEquals(1, file.read(row -> assertTrue(row.isOutside())).rows());
  }

  @Test
  void anItalianBankIsDeclaredWithoutItsCheckLetter() throws IOException {
    String italian = "IT60X0542811101000000123456";
    for (String start : List.of("IT05428", "ITA05428")) {
      assertEquals(
          List.of("a/%s>b/%s 1".formatted(OWN, italian)),
          rows(
              file(NO_BANKS, OWN + "," + italian + ",1"),
              withOutsiders("'iban_banks': {'NLABNA': 'a', '" + start + "': 'b'}")));
    }
  }

  @Test
  void aMembersIbanOutweighsAPlaceholderOrAnUndeclaredName() throws IOException {
    for (String name : List.of("NOTPROVIDED", "NULL", "\\N", "Bank of B")) {
      assertEquals(
          List.of("a/x>b/" + GERMAN + " 1"),
          rows(file(FIVE, "a,x," + name + "," + GERMAN + ",1"), withOutsiders(BY_IBAN)));
    }
    assertRefused(file(FIVE, "a,x,NULL,y,1"), withOutsiders(BY_IBAN), "names no bank");
  }

  @Test
  void anAccountWithNoBankIsTheHoldersOnlyIfItIsLikeTheHoldersOwn() throws IOException {
    String paid = OWN + "," + GERMAN + ",1";
    assertRefused(file("from_bank," + NO_BANKS, "a," + paid), InputOptions.DEFAULT, "DE37040044=");
    assertEquals(
        2,
        rows(file(NO_BANKS + ",to_bank", OWN + ",y,1,a", paid + ",b"), InputOptions.DEFAULT)
            .size());
    for (String payee : List.of("DE8937040044******3000", "DE00370400440532013000", "5551234")) {
      Path file = file(NO_BANKS, OWN + "," + payee + ",1");
      assertRefused(file, withOutsiders(BY_IBAN), "--bank-names =outsider");
      assertEquals(
          List.of("~a/%s>?/%s 1".formatted(OWN, payee)),
          rows(file, withOutsiders(BY_IBAN + ", 'bank_names': {'': 'outsider'}")));
    }
  }

  @Test
  void banksThatAreFoundInAFileHaveOneNameEach() throws IOException {
    Path all = folder.resolve("all.csv");
    Reading.write(all, FIVE + "\nAAAANL2A,x,BBBBDEFFXXX,y,1\nBBBBDEFF500,y,AAAANL2AXXX,x,1\n");
    assertThrows(Failure.class, () -> TransferInput.open(all, InputOptions.DEFAULT));
    TransferInput input =
        TransferInput.open(all, Options.declaring("'bank_names': {'BBBBDEFF*': 'BBBBDEFFXXX'}"));
    assertEquals(List.of("AAAANL2A", "BBBBDEFFXXX"), input.banks());
    assertEquals(2, input.files().getFirst().read(_ -> {}).rows());
  }

  @Test
  void aCooperativeBankIsNoBranchOfItsCentralBank() throws IOException {
    Path file = file(FIVE, "a,x,RLNWATWWGTD,y,1", "a,x,RLNWATWWXXX,y,2", "a,x,RLNWATWW,y,3");
    for (String head : List.of("RLNWATWW", "RLNWATWWXXX")) {
      String names = "'bank_names': {'" + head + "': 'b'";
      assertRefused(file, withOutsiders(names + "}"), "RLNWATWWGTD=outsider");
      assertEquals(
          List.of("~a/x>?/y 1", "a/x>b/y 2", "a/x>b/y 3"),
          rows(file, withOutsiders(names + ", 'RLNWATWW*': 'outsider'}")));
      assertEquals(
          "a/x>b/y 1", rows(file, withOutsiders(names + ", 'RLNWATWW*': 'b'}")).getFirst());
    }
    Path all = Reading.write(folder.resolve("all.csv"), FIVE + "\nRLNWATWWXXX,x,RLNWATWWGTD,y,1\n");
    assertThrows(Failure.class, () -> TransferInput.open(all, InputOptions.DEFAULT));
  }

  @Test
  void norIsASwissFrenchOrItalianOne() throws IOException {
    for (String bic : List.of("RAIFCH22005", "CMCIFRP1LYB", "ICRAITR1D1B")) {
      String names = "'bank_names': {'" + bic.substring(0, 8) + "': 'b'}";
      assertRefused(file(FIVE, "a,x," + bic + ",y,1"), withOutsiders(names), bic + "=outsider");
    }
  }

  @Test
  void norIsOneOfAnUnknownGroup() throws IOException {
    assertRefused(
        file(FIVE, "a,x,COOPDEFF500,y,1"),
        withOutsiders("'bank_names': {'COOPDEFF': 'b'}"),
        "COOPDEFF500=outsider");
  }

  @Test
  void aDeclaredBankCodeOutweighsABicThatOtherBanksMayHave() throws IOException {
    InputOptions options =
        withOutsiders(
            "'iban_banks': {'DE37040044': 'outsider'}, 'bank_names':"
                + " {'COOPDEFF': 'b', 'COOPDEFF*': 'b', 'POLUPLPR': 'b', 'GENODEF1S04': 'b'}");
    for (String bic : List.of("COOPDEFF500", "POLUPLPR", "POLUPLPRXXX")) {
      assertEquals(
          List.of("~a/x>?/" + GERMAN + " 1", "a/x>b/" + OWN + " 1"),
          rows(file(FIVE, "a,x,%s,%s,1\na,x,%1$s,%s,1".formatted(bic, GERMAN, OWN)), options));
    }
    for (String bic : List.of("COOPDEFFXXX", "GENODEF1S04")) {
      assertEquals(
          List.of("a/x>b/" + GERMAN + " 1"),
          rows(file(FIVE, "a,x,%s,%s,1".formatted(bic, GERMAN)), options));
    }
  }

  @Test
  void aBranchMayBeDeclaredAnOutsider() throws IOException {
    assertEquals(
        List.of("~a/x>?/y 1"),
        rows(
            file(FIVE, "a,x,RLNWATWWGTD,y,1"),
            withOutsiders("'bank_names': {'RLNWATWWXXX': 'b', 'RLNWATWWGTD': 'outsider'}")));
  }

  @Test
  @KnownBug("with no from_bank, a payer whose bank code pays only within the bank is refused")
  void aBankMayHaveTwoBankCodes() throws IOException {
    Path file = file(NO_BANKS + ",to_bank", GERMAN + ",DE02120300000000202051,1,a");
    assertEquals(1, assertDoesNotThrow(() -> rows(file, InputOptions.DEFAULT)).size());
  }

  @Test
  void aPayerOfAnotherBankCodeIsWhatItsSourceDeclares() throws IOException {
    String payee = "DE02120300000000202051";
    Path file = file(NO_BANKS + ",to_bank", GERMAN + "," + payee + ",1,a");
    String rest = GERMAN + ">a/" + payee + " 1";
    assertEquals(List.of("a/" + rest), rows(file, withOutsiders("'columns': {'from_bank': ''}")));
    assertEquals(List.of("~b/" + rest), rows(file, withOutsiders(BY_IBAN)));
  }
}
