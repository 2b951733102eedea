/**
 * Sends an INPUT to the banks, so that no transfer is lost or doubled however often it is run.
 *
 * <p>{@link org.crosscut.client.ingest.Ingest} first checks every row. Each file's {@code Filling}
 * has a {@code Batcher} cut each bank's rows into its {@code Spool}, and takes a {@code
 * Fingerprint} of them. A {@code Planner} compares that {@code KnownFile} with the {@code Note}s of
 * the loads that banks know, each an {@code Earlier}. If it continues none, {@code Resemblance}
 * judges where banks have seen its {@code Sample}, and on which {@code Days}. Only then does a
 * {@code Sender} for each bank begin.
 */
package org.crosscut.client.ingest;
