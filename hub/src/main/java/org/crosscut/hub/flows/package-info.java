/**
 * The hub's half of the search for flows, which {@link org.crosscut.hub.flows.FlowHub} steers.
 * {@link org.crosscut.protocol.flows} has the terms. For each list, the banks' uploads make a
 * {@code LinkGraph}, whose {@code Trees} are the {@code Group}s. The best are listed, under their
 * {@code Shapes}.
 */
package org.crosscut.hub.flows;
