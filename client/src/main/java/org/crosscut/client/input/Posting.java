package org.crosscut.client.input;

import org.crosscut.ledger.rows.Facts;

/**
 * One row of a file, before it is known whether another row repeats or corrects it.
 *
 * @param outsider the name of the bank that is no member, or ""
 * @param written what the amount is compared by: the number before any rate, in its shortest form
 * @param foreign the currency of that number if its rate is not 1, and otherwise ""
 */
record Posting(
    Transfer transfer, String outsider, String written, String foreign, Facts facts, int line) {
  boolean isNegative() {
    return written.startsWith("-");
  }
}
