/**
 * Which payments a trace follows. Nothing here reads a ledger or a clock.
 *
 * <p>The {@link org.crosscut.ledger.trace.Rule} is given an account's {@link
 * org.crosscut.ledger.trace.Statement} and the {@link org.crosscut.ledger.trace.Payment}s by which
 * a trace reached it. Its {@link org.crosscut.ledger.trace.Outcome} has those to follow, and counts
 * each {@link org.crosscut.ledger.trace.Omission}.
 */
package org.crosscut.ledger.trace;
