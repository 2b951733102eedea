package org.crosscut.client.ingest;

import java.time.LocalDate;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes ISO 20022 messages about payments from x at bank "a" to y at bank "b". */
final class Iso {
  static final String NAMES = "--bank a --bank-names AAAADEFF=a,BBBBNL2A=b";
  static final String REVERSAL = in("RvslInd", "true");
  static final String RETURN = in("RtrInf/Rsn/Cd", "AC04");
  static final String X_TO_Y = parties("Dbtr", "Cdtr");
  static final String Y_TO_X = parties("Cdtr", "Dbtr");

  private Iso() {}

  /** Wraps the content, if there is any, in each tag of a path such as "A/B". */
  static String in(String path, Object... content) {
    String text = Stream.of(content).map(Object::toString).collect(Collectors.joining());
    for (String tag : List.of(path.split("/")).reversed()) {
      text = text.isEmpty() ? "" : "<%s>%s</%1$s>".formatted(tag, text);
    }
    return text;
  }

  static String money(String tag, int amount) {
    return "<%s Ccy=\"EUR\">%d.00</%1$s>".formatted(tag, Math.abs(amount));
  }

  /** A debit has a minus here. */
  static String signed(int amount) {
    return money("Amt", amount) + in("CdtDbtInd", amount < 0 ? "DBIT" : "CRDT");
  }

  private static String parties(String x, String y) {
    return in("RltdPties", accounts(x, y)) + in("RltdAgts", agents(x, y));
  }

  private static String accounts(String x, String y) {
    return in(x + "Acct/Id/Othr/Id", "x") + in(y + "Acct/Id/Othr/Id", "y");
  }

  private static String agents(String x, String y) {
    return in(x + "Agt/FinInstnId/BICFI", "AAAADEFF") + in(y + "Agt/FinInstnId/BICFI", "BBBBNL2A");
  }

  static String code(String family, String subFamily) {
    return in("BkTxCd/Domn/Fmly", in("Cd", family), in("SubFmlyCd", subFamily));
  }

  static String detail(String refs, String... more) {
    return in("NtryDtls/TxDtls", in("Refs", refs), String.join("", more));
  }

  static String entry(int day, String reference, int amount, String... more) {
    return in(
        "Ntry",
        signed(amount),
        in("Sts", "BOOK"),
        in("BookgDt/Dt", LocalDate.of(2027, 3, day)),
        in("AcctSvcrRef", reference),
        String.join("", more));
  }

  static String balance(String code, int amount) {
    return in("Bal", in("Tp/CdOrPrtry/Cd", code), signed(amount));
  }

  static String camt(String id, String... content) {
    String account = in("Acct", in("Id/Othr/Id", "x"), in("Svcr/FinInstnId/BIC", "AAAADEFF"));
    return in("Document/BkToCstmrStmt/Stmt", in("Id", id), account, String.join("", content));
  }

  static String transfer(String refs, int amount) {
    return in(
        "CdtTrfTxInf",
        in("PmtId", refs),
        money("IntrBkSttlmAmt", amount),
        accounts("Dbtr", "Cdtr"),
        agents("Dbtr", "Cdtr"));
  }

  static String pacs(int day, String totals, String... transfers) {
    return in(
        "Document/FIToFICstmrCdtTrf",
        in("GrpHdr", totals, in("IntrBkSttlmDt", LocalDate.of(2027, 3, day))),
        String.join("", transfers));
  }
}
