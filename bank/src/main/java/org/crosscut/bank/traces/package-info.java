/**
 * A bank's part in traces, which follow stolen money from bank to bank (docs/traces.md).
 *
 * <ul>
 *   <li>{@link org.crosscut.bank.traces.TraceBook} is the replicated state: each {@code Trace} with
 *       a {@code Stop} for each account, and a {@code Link} with each other bank. It only applies
 *       {@code Fact}s and never reads the ledger, so the log's thread does no search, and the rule
 *       may change between releases.
 *   <li>The leader's {@code Tracer} finds those facts and logs them. Its {@code Tracker} reads the
 *       ledger and applies the rule. Its {@code Exchange} deals with the other banks, within the
 *       {@code Allowance}.
 *   <li>{@code Notices} makes the notice of a payment, and finds the mirror that one means.
 *   <li>{@link org.crosscut.bank.traces.TraceRoutes} serves a {@code TraceView} and the alerts, and
 *       has {@code Starts} judge and log a report.
 * </ul>
 */
package org.crosscut.bank.traces;
