/**
 * What the hub tells analysts beyond the labels, with no socket or disk. {@link
 * org.crosscut.hub.analysis.Shortlist} chooses and ranks ring candidates, {@link
 * org.crosscut.hub.analysis.Succession} gives them their lasting ids, and {@link
 * org.crosscut.hub.analysis.Descent} says what has become of each cluster.
 */
package org.crosscut.hub.analysis;
