/**
 * Loads an INPUT: checks every row, asks each bank what it would do with them, and only then sends
 * them. The banks decide what is new, so nothing is kept here between runs.
 *
 * <p>{@link org.crosscut.client.ingest.Ingest} takes those steps. A {@code CheckedFile} has a
 * {@code Spool} of batches for each bank that it concerns. A {@code Share} is one attempt to load
 * one spool at its {@code Bank}. A {@code Verdict} judges all of a file's shares by the table in
 * {@code Overlap}, and by the {@code Past} that the banks' {@code LoadNote}s tell. {@code Advice}
 * words the refusals. {@link org.crosscut.client.ingest.Sources} reads and stores profiles.
 */
package org.crosscut.client.ingest;
