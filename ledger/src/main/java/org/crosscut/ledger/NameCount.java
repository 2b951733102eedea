package org.crosscut.ledger;

import org.jspecify.annotations.Nullable;

/**
 * How far back a bank knows the names of rows: the reply to {@code GET /v1/names}.
 *
 * @param names how many it knows
 * @param limit beyond which it forgets the oldest days, once they are three days in the log
 * @param forgottenUpTo the latest booking day of which it may have forgotten any; null if none
 */
public record NameCount(long names, long limit, @Nullable String forgottenUpTo) {}
