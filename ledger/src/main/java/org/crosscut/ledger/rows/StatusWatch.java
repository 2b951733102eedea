package org.crosscut.ledger.rows;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.crosscut.ledger.rows.Misread.Doubt;

/**
 * Watches a column that nobody has explained for the words of a status, in a text that has no other
 * status. It only ever refuses.
 */
final class StatusWatch {
  /** Such a status is not the payment's. */
  private static final Predicate<String> NAMES_ANOTHER_SUBJECT =
      Pattern.compile(
              "kyc|aml|sanction|screen|review|alert|case|sync|export|reconcil|account|acct|konto"
                  + "|card|customer|client|party|invoice|order|deliver|ship"
                  + "|fraud|risk|dispute|chargeback|notif|mail|sms")
          .asPredicate();

  private static final Set<String> PAID =
      words(Standing.PAID + " gebucht ausgeführt geboekt comptabilisé contabilizzato completado");
  private static final Set<String> UNPAID =
      words(
          Standing.UNPAID
              + " vorgemerkt abgelehnt storniert gereserveerd geweigerd attente annulé refusé"
              + " pendiente rechazado sospeso annullato");

  /** One of these must stand before a status. "Rent paid" and "Order cancelled" are memos. */
  private static final Set<String> OF_A_PAYMENT =
      words(
          "payment transaction transfer txn tx booking entry settlement status umsatz zahlung buchung"
              + " überweisung betaling transactie paiement virement opération pago operación"
              + " pagamento en in");

  /** As in "Payment is pending". Anything longer is a text. */
  private static final int MOST_WORDS = 3;

  /** A column with more kinds of value is something else. */
  private static final int MOST_VALUES = 16;

  private final String name;
  private final int field;
  private final Medium medium;
  private final Set<String> values = new HashSet<>();
  private boolean saysPaid;
  private boolean saysMore;
  private String unpaid = "";
  private long firstUnpaid;

  StatusWatch(String name, int field, Medium medium) {
    this.name = name;
    this.field = field;
    this.medium = medium;
  }

  private static Set<String> words(String all) {
    return Set.of(all.split(" "));
  }

  /** Takes a simple name. */
  static boolean mayBeUnder(String name) {
    return !NAMES_ANOTHER_SUBJECT.test(name);
  }

  /** Whether a row with this value may be refused, though it stands alone. */
  static boolean mayBeUnpaid(String value) {
    return UNPAID.contains(statusIn(value));
  }

  /** The word that would be the status, or "". */
  private static String statusIn(String value) {
    int from = Math.max(value.lastIndexOf(' '), value.lastIndexOf('_')) + 1;
    String last = value.substring(from).toLowerCase(Locale.ROOT);
    if (from == 0 || !(PAID.contains(last) || UNPAID.contains(last))) return last;
    List<String> words = List.of(value.toLowerCase(Locale.ROOT).split("[ _]+", -1));
    return words.size() <= MOST_WORDS && words.stream().anyMatch(OF_A_PAYMENT::contains)
        ? last
        : "";
  }

  /** Takes in a row, and says whether the column may still be a status. */
  boolean see(Row row) {
    String value = row.bare(field).strip();
    if (value.isEmpty() || !values.add(value)) return true;
    String last = statusIn(value);
    if (UNPAID.contains(last)) {
      if (firstUnpaid == 0) {
        firstUnpaid = row.line();
        unpaid = value;
      }
    } else if (PAID.contains(last)) {
      saysPaid = true;
    } else {
      saysMore = true;
    }
    return values.size() <= MOST_VALUES;
  }

  /** After the last row. A lone "cancelled" may be just a word in a memo. */
  void finish() {
    boolean isText = CreditWatch.NAMES_A_TEXT.test(Row.simplify(name));
    if (firstUnpaid == 0 || !(saysPaid || !(isText || saysMore))) return;
    throw new Misread(
        Doubt.SHAPE,
        firstUnpaid,
        ("column %s has %s, so this row may be no payment. If that is its status, add %s. If the"
                + " column says nothing of that, add %s")
            .formatted(
                Misread.show(name),
                Misread.show(unpaid),
                medium.declare("columns", Column.STATUS, name),
                medium.declare("columns", Column.STATUS, "")));
  }
}
