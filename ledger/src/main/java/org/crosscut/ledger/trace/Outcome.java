package org.crosscut.ledger.trace;

import java.util.List;
import java.util.Map;

/**
 * What the {@link Rule} makes of an account, by the payments that are saved so far.
 *
 * @param followed oldest first
 * @param omitted how many later payments were not followed, for each reason that has any
 * @param armedUntil the last booking time, in seconds since 1970, of a payment that may be followed
 */
public record Outcome(List<Payment> followed, Map<Omission, Integer> omitted, long armedUntil) {}
