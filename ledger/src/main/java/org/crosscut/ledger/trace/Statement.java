package org.crosscut.ledger.trace;

import java.util.List;

/**
 * An account's payments, oldest first. What another account of the same bank paid it is only there
 * if it has a time of day, since sums are filed by their payers.
 *
 * @param allIn false if it has too many to list, and {@code allOut} likewise
 */
public record Statement(
    String account, List<Payment> in, List<Payment> out, boolean allIn, boolean allOut) {}
