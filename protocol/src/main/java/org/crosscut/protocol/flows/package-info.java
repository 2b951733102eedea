/**
 * What banks and the hub share in the search for flows (docs/flows.md).
 *
 * <p>A <em>link</em> is a payment, or those of three days, that is new between its two accounts. A
 * <em>joint</em> is two links that meet at an account. {@link org.crosscut.protocol.flows.FlowList}
 * has the constants by which both are scored. The messages are, in order, {@link
 * org.crosscut.protocol.flows.FlowPeers}, the banks' own, {@link
 * org.crosscut.protocol.flows.FlowLinks} and {@link org.crosscut.protocol.flows.FlowPictures}.
 */
package org.crosscut.protocol.flows;
