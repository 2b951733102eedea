package org.crosscut.client.input;

import static org.crosscut.client.input.Reading.assertRefused;
import static org.crosscut.client.input.Reading.rows;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** ISO 20022. The bank "a" is AAAADEFF, and its statements are of the account x. */
class MessagesTest {
  private static final InputOptions BICS =
      Options.declaring("'bank_names': {'AAAADEFF*': 'a', 'BBBBNL2A': 'b'}");
  private static final String X_PAYS = party("Dbtr", "x", "AAAADEFFXXX");
  private static final String TO_Y = party("Cdtr", "y", "BBBBNL2A");

  @TempDir Path folder;

  private Path write(String text) throws IOException {
    return Reading.write(folder.resolve("message.xml"), text);
  }

  /** Wraps the content in each tag of a path such as "A/B". */
  private static String in(String path, String... content) {
    String text = String.join("", content);
    for (String tag : List.of(path.split("/")).reversed()) {
      text = "<%s>%s</%1$s>".formatted(tag, text);
    }
    return text;
  }

  private static String money(String tag, String amount) {
    return "<%s Ccy=\"%s\">%s</%1$s>".formatted(tag, amount.substring(0, 3), amount.substring(4));
  }

  private static String party(String role, String account, String bic) {
    return in(role + "Acct/Id/Othr/Id", account) + in(role + "Agt/FinInstnId/BICFI", bic);
  }

  private static String related(String role, String account, String bic) {
    return in("RltdPties/" + role + "Acct/Id/Othr/Id", account)
        + in("RltdAgts/" + role + "Agt/FinInstnId/BIC", bic);
  }

  private static String pacs(int announced, String... transfers) {
    return "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08\">"
        + in(
            "FIToFICstmrCdtTrf",
            in(
                "GrpHdr",
                in("MsgId", "M"),
                in("NbOfTxs", "" + announced),
                in("IntrBkSttlmDt", "2027-03-01")),
            String.join("\n", transfers))
        + "</Document>";
  }

  private static String transfer(String ids, String amount, String more) {
    return in(
        "CdtTrfTxInf",
        in("PmtId", in("EndToEndId", "rent"), ids),
        money("IntrBkSttlmAmt", amount),
        more,
        X_PAYS,
        TO_Y);
  }

  private static String camt(String... entries) {
    return in(
        "Document/BkToCstmrStmt",
        in("GrpHdr/MsgId", "M"),
        in(
            "Stmt",
            in("Id", "S7"),
            in("Acct", in("Id/Othr/Id", "x"), in("Svcr/FinInstnId/BIC", "AAAADEFF500")),
            in("Bal", money("Amt", "EUR 999"), in("CdtDbtInd", "CRDT")),
            String.join("\n", entries)));
  }

  private static String entry(String id, String side, String amount, String... more) {
    return in(
        "Ntry",
        money("Amt", amount),
        in("CdtDbtInd", side),
        in("Sts", "BOOK"),
        in("BookgDt/Dt", "2027-03-01+01:00"),
        in("AcctSvcrRef", id),
        String.join("", more));
  }

  private static String detail(String... content) {
    return in("NtryDtls/TxDtls", content);
  }

  @Test
  void creditTransfersAreReadInAnyEnvelopeByTheirSettledAmountAndBestId() throws IOException {
    String message =
        pacs(
            3,
            transfer(in("TxId", "T1") + in("UETR", "u-1"), "EUR 1.234", money("InstdAmt", "USD 9")),
            transfer(in("TxId", "T&amp;2"), "EUR 5", in("IntrBkSttlmDt", "2027-03-02")),
            transfer(in("TxId", "NOTPROVIDED"), "EUR 5", ""));
    String prefixed = message.replaceAll("<(/?)", "<$1p:").replace("xmlns", "xmlns:p");
    for (String text :
        List.of(message, in("Envelope", in("AppHdr/MsgDefIdr", "pacs.008"), prefixed))) {
      assertEquals(
          List.of(
              "a/x>b/y 1.234 2027-03-01 u-1",
              "a/x>b/y 5 2027-03-02 T&2",
              "a/x>b/y 5 2027-03-01 M/3"),
          rows(write(text), BICS));
    }
    assertEquals(
        List.of("AAAADEFF", "BBBBNL2A"), TransferInput.open(folder, InputOptions.DEFAULT).banks());
  }

  @Test
  void aStatementIsItsBanksOwnAndCountsWhatItLeavesOut() throws IOException {
    String toY = detail(related("Cdtr", "y", "BBBBNL2A"));
    Path file =
        write(
            camt(
                entry("1", "DBIT", "EUR 10", toY).replace("BOOK", in("Cd", "PDNG")),
                entry("1", "DBIT", "EUR 11", toY).replace("BOOK", in("Cd", "BOOK")),
                entry(
                    "2",
                    "CRDT",
                    "EUR 12",
                    detail(
                        in("AmtDtls/InstdAmt", money("Amt", "USD 14")),
                        related("Dbtr", "y", "BBBBNL2A"))),
                entry("3", "CRDT", "EUR 13", detail(related("Dbtr", "z", "AAAADEFF"))),
                entry("NONREF", "DBIT", "EUR 14", detail(related("Cdtr", "z", "AAAADEFF"))),
                entry("5", "DBIT", "EUR 0.50"),
                entry("6", "DBIT", "EUR 900", in("NtryDtls/Btch/NbOfTxs", "30"))));
    assertEquals(
        List.of(
            "a/x>b/y 11 2027-03-01 1",
            "~b/y>a/x 12 2027-03-01 2",
            "a/x>a/z 14 2027-03-01 x/2027-03-01+01:00/S7//5"),
        rows(file, BICS));
    InputFile.Summary summary = summary(file);
    assertEquals("EUR", summary.currency());
    assertEquals(
        List.of("its rows are 7 worth 960.5: 3 worth 37 taken, and 4 worth 923.5 skipped."),
        summary.remarks());
    assertEquals(
        "1 worth 900", String.valueOf(summary.leftOut().get(Entry.NOT_ITEMIZED.leftOutAs)));
    assertEquals("1 worth 0.5", String.valueOf(summary.leftOut().get(Entry.NO_PARTY.leftOutAs)));
    assertEquals(
        Map.of(
            Entry.NOT_BOOKED.leftOutAs,
            1L,
            Entry.NO_PARTY.leftOutAs,
            1L,
            Entry.NOT_ITEMIZED.leftOutAs,
            1L,
            "receipts from within the bank, which count on the payer's statement",
            1L),
        summary.skipped());
  }

  private static InputFile.Summary summary(Path file) {
    return TransferInput.open(file, BICS, Reading.BANKS).files().getFirst().read(_ -> {});
  }

  @Test
  void aReversalOrAReturnIsItsPaymentWithAMinusAndNeedsNoOption() throws IOException {
    String reversal = in("RvslInd", "true");
    String returned = in("RtrInf/Rsn/Cd", "AC04");
    Path file =
        write(
            camt(
                entry("1", "CRDT", "EUR 1", reversal, detail(related("Cdtr", "y", "BBBBNL2A"))),
                entry("2", "DBIT", "EUR 2", reversal, detail(related("Dbtr", "y", "BBBBNL2A"))),
                entry("3", "CRDT", "EUR 3", detail(related("Cdtr", "y", "BBBBNL2A"), returned)),
                entry("4", "CRDT", "EUR 4", detail(related("Dbtr", "y", "BBBBNL2A"), returned))));
    assertEquals(
        List.of(
            "a/x>b/y -1 2027-03-01 1",
            "~b/y>a/x -2 2027-03-01 2",
            "a/x>b/y -3 2027-03-01 3",
            "a/x>b/y -4 2027-03-01 4"),
        rows(file, BICS));
    assertNull(summary(file).loneMinus());
  }

  @Test
  void eachPaymentOfABatchCountsByItsOwnAmountEvenUnderOneReference() throws IOException {
    String toY = related("Cdtr", "y", "BBBBNL2A");
    String wage =
        detail(in("Refs/AcctSvcrRef", "B"), in("AmtDtls/TxAmt", money("Amt", "EUR 10")), toY);
    String refund =
        detail(money("Amt", "EUR 3"), in("CdtDbtInd", "CRDT"), related("Dbtr", "z", "BBBBNL2A"));
    assertEquals(
        List.of(
            "a/x>b/y 10 2027-03-01 B", "a/x>b/y 10 2027-03-01 B/2", "~b/z>a/x 3 2027-03-01 B/3"),
        rows(write(camt(entry("B", "DBIT", "EUR 17", wage, wage, refund))), BICS));
    assertRefused(
        write(camt(entry("B", "DBIT", "EUR 17", wage, detail(toY)))),
        BICS,
        "transaction 2: amount is empty");
  }

  @Test
  void whatIsAmbiguousOrAnotherMessageIsRefused() throws IOException {
    String one = transfer("", "EUR 1", "");
    assertRefused(write(pacs(2, one, transfer("", "USD 1", ""))), BICS, "--rates");
    assertRefused(write(pacs(2, one)), BICS, "announces 2 transactions, and has 1");
    assertRefused(write(in("File", pacs(1, one), in("Document/PmtRtr"))), BICS, "is a PmtRtr");
    assertRefused(write(in("html/body")), BICS, "no ISO 20022 message");
    String paid = entry("1", "DBIT", "EUR 1", detail(related("Cdtr", "y", "BBBBNL2A")));
    assertRefused(write(camt(paid.replace("BOOK", in("Prtry", "HELD")))), BICS, "--statuses HELD=");
    assertRefused(write(camt(paid).replaceFirst("<Svcr>.*</Svcr>", "")), BICS, "--bank");
    String noAgent = detail(in("RltdPties/CdtrAcct/Id/IBAN", "NL91ABNA0417164300"));
    assertRefused(write(camt(entry("1", "DBIT", "EUR 1", noAgent))), BICS, "--iban-banks");
  }

  @Test
  void anotherBanksStatementIsRefusedSinceItsReceiptsWouldCountAgain() throws IOException {
    Path file = write(camt(entry("2", "CRDT", "EUR 12", detail(related("Dbtr", "y", "BBBBNL2A")))));
    assertRefused(file, new InputOptions(BICS.profile(), "b", Map.of(), false), "a statement of a");
  }

  @Test
  void noEntityIsFetchedOrExpanded() throws IOException {
    Path other = Reading.write(folder.resolve("other.txt"), "T1");
    String message = pacs(1, transfer(in("TxId", "&e;"), "EUR 1", ""));
    for (String type :
        List.of(
            "[<!ENTITY e SYSTEM '%s'>]",
            "SYSTEM '%s'", "[<!ENTITY %% p SYSTEM '%s'> %%p;]", "[<!ENTITY e '%s'>]")) {
      assertRefused(
          write("<!DOCTYPE Document " + type.formatted(other.toUri()) + ">" + message),
          BICS,
          "has a DOCTYPE");
    }
  }

  @Test
  void aMessageThatIsCutAnywhereIsRefused() throws IOException {
    String whole = camt(entry("1", "DBIT", "EUR 1", detail(related("Cdtr", "y", "BBBBNL2A"))));
    for (int length = 0; length < whole.length(); length++) {
      assertRefused(
          write(whole.substring(0, length)),
          Options.ownedBy("a", "'outsiders': true, 'bank_names': {'AAAADEFF*': 'a'}"),
          "cut short");
    }
  }

  @Test
  void aFolderOfMessagesIsOneTableUnlessTheyAreNamedAfterBanks() throws IOException {
    String message = pacs(1, transfer(in("TxId", "T"), "EUR 1", ""));
    for (String name : List.of("own/a.xml", "own/b.xml", "many/a/1.xml", "many/b/1.xml")) {
      Reading.write(folder.resolve(name), message);
    }
    Reading.write(folder.resolve("many/manifest.xml"), in("files"));
    for (String input : List.of("own", "many")) {
      assertEquals(
          List.of("a/x>b/y 1 2027-03-01 T", "~a/x>b/y 1 2027-03-01 T"),
          rows(folder.resolve(input), BICS));
    }
  }
}
