/**
 * Sends an INPUT to the banks, so that no transfer is lost or doubled however often it is run.
 *
 * <p>{@link org.crosscut.client.ingest.Ingest} first checks every row, while a {@code Batcher} cuts
 * each bank's rows into its {@code Spool}. Only then does a {@code Sender} for each bank begin.
 */
package org.crosscut.client.ingest;
