/**
 * A generated graph of any size, streamed straight into a deployment and scored bank by bank.
 *
 * <p>A {@link org.crosscut.lab.feed.MadeUpGraph} is a rule, so each bank's machine can make its own
 * rows. The {@link org.crosscut.lab.feed.Feeder} sends them and keeps {@code Receipts}, and the
 * {@link org.crosscut.lab.feed.Scorer} holds a clustering against those and the planted clusters.
 * Their few small files lie in the folder {@code feed} beside {@code cluster.json}.
 */
package org.crosscut.lab.feed;
