/**
 * Makes a cluster's folder, and runs the cluster if it is local.
 *
 * <p>A {@link org.crosscut.client.cluster.Topology} places nodes on hosts and ports, from a {@link
 * org.crosscut.client.cluster.ClusterSpec} and a {@code PortBlock} on this machine, or from a
 * {@link org.crosscut.client.cluster.HostList}. {@link org.crosscut.client.cluster.ClusterFolder}
 * writes its keys and configuration. {@link org.crosscut.client.cluster.LocalCluster} starts, stops
 * and disturbs {@code Processes}, each of which enters through {@link
 * org.crosscut.client.cluster.ProcessMain} and begins its {@code Preparation} for rounds.
 */
package org.crosscut.client.cluster;
