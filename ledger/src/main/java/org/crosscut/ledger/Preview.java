package org.crosscut.ledger;

import java.util.List;

/**
 * What a batch would do if it were sent now: the reply to a dry run.
 *
 * @param receipt with 0 for a position
 * @param days those of a file with no ids; otherwise none
 * @param unmatched if asked for, the lines of new reversals whose pair has no payment at the bank
 */
public record Preview(Receipt receipt, List<DayCount> days, List<Long> unmatched) {}
