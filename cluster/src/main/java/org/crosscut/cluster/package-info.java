/**
 * Makes a cluster's folder, and runs the cluster if it is local.
 *
 * <p>A {@link org.crosscut.cluster.Topology} places nodes on hosts and ports, from a {@link
 * org.crosscut.cluster.ClusterSpec} and a {@code PortBlock} on this machine, or from a {@link
 * org.crosscut.cluster.HostList}. {@link org.crosscut.cluster.ClusterFolder} writes its keys and
 * configuration, {@link org.crosscut.cluster.SiteKeys} exchanges and renews certificates, and
 * {@link org.crosscut.cluster.NewWorkers} and {@link org.crosscut.cluster.VoterChanges} add nodes.
 * {@link org.crosscut.cluster.LocalCluster} starts, stops and disturbs {@code Processes}: the
 * nodes, and the {@link org.crosscut.cluster.Link}, which enters through {@link
 * org.crosscut.cluster.LinkMain}.
 */
package org.crosscut.cluster;
