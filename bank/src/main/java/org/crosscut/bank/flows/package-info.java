/**
 * A bank's half of the search for flows, which {@link org.crosscut.bank.flows.FlowSearch} steers.
 * {@link org.crosscut.protocol.flows} has the terms.
 *
 * <p>Each step keeps fewer links, under {@code Quotas}. {@code Scan} reads the cut once, into the
 * accounts' {@code Habits} and a {@code Pool} of links. {@code PlainSums} and {@code Additions}
 * make that quick. {@code Rarity} scores this bank's ends of those. In the {@code Swap} the best
 * get their other halves from the peers, and are then {@code LiveLinks}. The {@code Relay} passes
 * scores along their {@code Joints}, and the best go to the hub as a {@code Submission}. What the
 * hub lists is stored as a {@link org.crosscut.bank.flows.FlowFile}.
 */
package org.crosscut.bank.flows;
