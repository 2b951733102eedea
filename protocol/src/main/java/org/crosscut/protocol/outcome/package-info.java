/**
 * What every site keeps of a round. An {@link org.crosscut.protocol.outcome.Outcome} holds the
 * {@link org.crosscut.protocol.outcome.ClusterTable}, whose rows are {@link
 * org.crosscut.protocol.outcome.Cluster}s. It also has the ranked ring {@link
 * org.crosscut.protocol.outcome.Candidate}s with their {@link
 * org.crosscut.protocol.outcome.Trail}s, a {@link org.crosscut.protocol.outcome.Listing} of each
 * ring that it remembers without listing it, and each cluster's {@link
 * org.crosscut.protocol.outcome.Lineage}. Nothing here names an account.
 */
package org.crosscut.protocol.outcome;
