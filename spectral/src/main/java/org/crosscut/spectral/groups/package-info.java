/**
 * Small groups of accounts, in a graph that fits one thread's heap. {@link
 * org.crosscut.spectral.groups.Grouping} runs the Louvain method, one {@code Tier} after another.
 */
package org.crosscut.spectral.groups;
