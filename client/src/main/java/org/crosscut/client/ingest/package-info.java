/**
 * Sends an INPUT to the banks, so that no transfer is lost or doubled however often it is run.
 *
 * <p>{@link org.crosscut.client.ingest.Ingest} first checks every row. Each file's {@code Filling}
 * has a {@code Batcher} cut each bank's rows into its {@code Spool}, and takes a {@code
 * Fingerprint} of them. A {@code Planner} compares that {@code KnownFile} with the {@code Note} of
 * each {@code Earlier} load that banks know. An {@code Inquiry} asks them about a {@code Sample} of
 * the rows that are left, and {@code Resemblance} judges where, and on which {@code Days}, they
 * have seen those. Only then does a {@code Sender} for each bank begin.
 */
package org.crosscut.client.ingest;
