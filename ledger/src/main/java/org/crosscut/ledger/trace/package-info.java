/**
 * Which payments a trace follows. Nothing here reads a ledger or a clock.
 *
 * <p>The {@link org.crosscut.ledger.trace.Rule} is given an account's {@link
 * org.crosscut.ledger.trace.Statement} and the {@link org.crosscut.ledger.trace.Payment}s by which
 * a trace reached it. Its {@link org.crosscut.ledger.trace.Outcome} has those to follow, and counts
 * each {@link org.crosscut.ledger.trace.Omission}. It weighs {@code Stories} of how the money left,
 * by what {@code Mules} do and by the account's own {@code Habits}.
 */
package org.crosscut.ledger.trace;
