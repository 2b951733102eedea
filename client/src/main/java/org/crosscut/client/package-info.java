/**
 * Everything that stands outside the nodes.
 *
 * <ul>
 *   <li>{@code input} reads transfer files, and {@code ingest} sends them.
 *   <li>{@code http} talks to a cluster's sites, with retries and failover.
 *   <li>{@code export} writes a clustering's files.
 *   <li>{@code cluster} makes a cluster's folder, for this machine or for real hosts, and runs the
 *       local kind.
 *   <li>{@code inprocess} runs a whole round in one process.
 * </ul>
 */
package org.crosscut.client;
