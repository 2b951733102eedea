/**
 * Sends an INPUT to the banks, so that no transfer is lost or doubled however often it is run.
 *
 * <p>{@link org.crosscut.client.ingest.Ingest} reads everything twice. The first reading checks
 * every row and takes each bank's {@code Fingerprint}; the second cuts the same batches again with
 * a {@code Batcher} and gives them to each bank's {@code Sender}.
 */
package org.crosscut.client.ingest;
