package org.crosscut.client.input;

import org.crosscut.ledger.rows.Facts;
import org.jspecify.annotations.Nullable;

/**
 * One row of a file, before it is known whether another row repeats or corrects it.
 *
 * @param outsider the name of the bank that is no member, or ""
 * @param written what the amount is compared by: the number before any rate, in its shortest form
 * @param foreign the currency of that number if its rate is not 1, and otherwise ""
 * @param reference if it is of an ISO 20022 message
 */
record Posting(
    Transfer transfer,
    String outsider,
    String written,
    String foreign,
    Facts facts,
    int line,
    @Nullable Reference reference) {
  boolean isNegative() {
    return written.startsWith("-");
  }

  /** The same transfer under this id and day, with no version. */
  Posting as(String id, int day, boolean payment) {
    return new Posting(
        transfer,
        outsider,
        written,
        foreign,
        facts.as(id, day, Facts.NO_VERSION, payment),
        line,
        reference);
  }

  /** A row between the same accounts that is no payment. Its version has a bank keep its id. */
  Posting trace(String id, int day) {
    return new Posting(
        transfer.of("1"), outsider, "1", "", facts.as(id, day, 0, false), line, null);
  }

  Posting negated() {
    return new Posting(
        transfer.of(negated(transfer.amount())),
        outsider,
        negated(written),
        foreign,
        facts,
        line,
        reference);
  }

  static String negated(String amount) {
    return amount.startsWith("-") ? amount.substring(1) : "-" + amount;
  }
}
