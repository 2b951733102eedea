/**
 * A node of a bank. {@link org.crosscut.bank.node.BankNode} puts it together, and {@link
 * org.crosscut.bank.node.BankRole} joins the ledger and the rounds in one log. Ranks read the cut
 * and store their labels by {@code VoterCalls}, which each voter's {@code VoterService} answers.
 * {@code Handover} stores the hub's outcome.
 *
 * <p>Between rounds the {@code Preparer} gives the engine each {@code Chore} that its {@code
 * Agenda} calls for, and keeps the {@code Districts}.
 *
 * <p>{@code TransferRoutes} takes batches, and {@code SourceRoutes} their sources' profiles. {@code
 * LedgerMarks} compares the ledger with what the hub has witnessed under a {@code WatermarkSeal}.
 *
 * <p>{@code Decisions} judges and logs what analysts decide. The {@code Desk} applies it, with the
 * notes in a {@code Notebook} and the evidence of cases in {@code Pins}.
 */
package org.crosscut.bank.node;
